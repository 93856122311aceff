package io.spongepool.client;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's sealed files that have had no reader yet. While a task opens them in the order of their creation, the
 * next ones get their readers in advance, so that a short file costs no round trip. Guarded by the memory's lock.
 */
final class UnreadFiles {
    private static final int MAX_PREPARED_BYTES = 4 << 20;
    private static final int MAX_PREPARED_FILES = 128;

    private final SpillSession session;
    private final NavigableMap<Long, SpillFile> files = new TreeMap<>();
    private final Map<SpillFile, ReadPipeline> preparedReaders = new HashMap<>();
    private @Nullable ReadPipeline lastReader;

    /** The id of the file whose opening prepares the next readers. */
    private long refillId;

    UnreadFiles(SpillSession session) {
        this.session = session;
    }

    int getCount() {
        return files.size();
    }

    void addFile(SpillFile file) {
        files.put(file.id, file);
    }

    void removeFile(SpillFile file) {
        files.remove(file.id);
        preparedReaders.remove(file);
    }

    /** Returns a reader at the start of {@code file}. May release the lock. */
    ReadPipeline openReader(SpillFile file) {
        ReadPipeline previous = lastReader;
        ReadPipeline reader = preparedReaders.get(file);
        boolean inOrder = previous != null && Long.valueOf(file.id).equals(files.higherKey(previous.file.id));
        // A task that has finished the previous file is not merging, so these readers need not leave room for others.
        boolean alone = previous == null || previous.holderIndex < 0;
        removeFile(file);
        if (reader == null) {
            reader = new ReadPipeline(file, false);
            refillId = 0;
        }
        lastReader = reader;
        if (inOrder && file.id >= refillId) {
            prepareReaders(file.id, alone);
        }
        return reader;
    }

    private void prepareReaders(long openedId, boolean alone) {
        long maxBytes = Math.min(MAX_PREPARED_BYTES, session.memory.limitBytes / 16);
        long bytes = 0;
        int count = 0;
        for (SpillFile file : files.tailMap(openedId, false).values()) {
            if (!preparedReaders.containsKey(file)) {
                preparedReaders.put(file, new ReadPipeline(file, alone));
            }
            bytes += file.endOffset.get();
            count++;
            if (count == 1 || ((!alone || bytes <= maxBytes / 2) && count <= MAX_PREPARED_FILES / 2)) {
                refillId = file.id;
            }
            if (count == MAX_PREPARED_FILES || (alone && bytes >= maxBytes)) {
                break;
            }
        }
        // The readers of a merge are filled at its first read, when their number is known.
        if (alone) {
            session.readAhead.submitReads();
            session.connection.sendNow();
        }
    }
}

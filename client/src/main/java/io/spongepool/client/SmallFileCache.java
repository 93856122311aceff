package io.spongepool.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The contents of small files whose close has not waited for the node. A file is pinned until the node has acknowledged
 * it, and for good if the node refuses it. Afterwards it serves reads until its memory is needed. The client's memory
 * lives as long as the session, so this is as durable as an acknowledgment. Guarded by the memory's lock.
 */
final class SmallFileCache {
    /** For a longer file, sending its start early gains more than the wait for its end costs. */
    static final int MAX_FILE_BYTES = 512 << 10;

    private final int limitBytes;
    private final Set<SpillFile> pinnedFiles = new HashSet<>();

    /** Oldest first. */
    private final Set<SpillFile> acknowledgedFiles = new LinkedHashSet<>();

    private int usedBytes;
    private long lastAdditionNanos;

    SmallFileCache(int limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Pins {@code contents} as those of {@code file}, and returns false if the cache is full of pinned files. */
    boolean addFile(SpillFile file, TransferBuffer contents) {
        while (usedBytes + contents.getCapacity() > limitBytes) {
            if (!evictFile()) {
                return false;
            }
        }
        file.cachedContents = contents.retain();
        usedBytes += contents.getCapacity();
        pinnedFiles.add(file);
        lastAdditionNanos = System.nanoTime();
        return true;
    }

    boolean isPinned(SpillFile file) {
        return pinnedFiles.contains(file);
    }

    void unpinFile(SpillFile file) {
        if (pinnedFiles.remove(file)) {
            acknowledgedFiles.add(file);
        }
    }

    /** Removes the oldest acknowledged file, and returns whether there was one. */
    boolean evictFile() {
        if (acknowledgedFiles.isEmpty()) {
            return false;
        }
        removeFile(acknowledgedFiles.iterator().next());
        return true;
    }

    /** Lets the segments of an idle task become empty. */
    void evictIdleFiles() {
        while (System.nanoTime() - lastAdditionNanos > TimeUnit.SECONDS.toNanos(2) && evictFile()) {
            // Each call evicts one.
        }
    }

    void removeFile(SpillFile file) {
        TransferBuffer contents = file.cachedContents;
        if (contents != null) {
            file.cachedContents = null;
            pinnedFiles.remove(file);
            acknowledgedFiles.remove(file);
            usedBytes -= contents.getCapacity();
            contents.release();
        }
    }

    void removeFiles(SpillSession session) {
        List<SpillFile> files = new ArrayList<>(pinnedFiles);
        files.addAll(acknowledgedFiles);
        for (SpillFile file : files) {
            if (file.session.equals(session)) {
                removeFile(file);
            }
        }
    }
}

package io.spongepool.core.owner;

import io.spongepool.core.api.Failure;
import io.spongepool.core.log.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A spill file: consecutive chunks of varying length, some of them members of stripes. */
final class OwnedFile {
    enum State {
        OPEN,

        SEALED,
        DELETED
    }

    final Session session;
    final long id;
    final List<Chunk> chunks = new ArrayList<>(1);

    /** The parity chunks of committed stripes, by their index. */
    final Map<Integer, Chunk> parityChunks = new TreeMap<>();

    /** Staged chunks that take no more bytes and are not being placed. */
    final Deque<Chunk> readyChunks = new ArrayDeque<>(1);

    /** The staged chunk that takes the next append. */
    @Nullable
    Chunk tail;

    /** The consecutive appends that are being copied to staging, oldest first. */
    final Deque<StagingWrite> writes = new ArrayDeque<>(1);

    State state = State.OPEN;
    long length;

    /** Chunks below this offset do not wait for a full stripe. */
    long flushOffset;

    OwnedFile(Session session, long id) {
        this.session = session;
        this.id = id;
    }

    boolean isSealed() {
        return state == State.SEALED;
    }

    boolean isDeleted() {
        return state == State.DELETED;
    }

    void closeTail() {
        if (tail != null) {
            readyChunks.add(tail);
            tail = null;
        }
    }

    /** Returns the chunk that contains {@code offset}. */
    Chunk findChunk(long offset) {
        int low = 0;
        int high = chunks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).offset <= offset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return chunks.get(low);
    }

    void forEachChunk(Consumer<Chunk> action) {
        chunks.forEach(action);
        parityChunks.values().forEach(action);
    }

    LogRecord toRecord(List<Chunk> changedChunks) {
        return new LogRecord.FileUpdated(session.number, id, Chunk.toStates(changedChunks), isSealed());
    }

    Failure createDeletedFailure() {
        return new Failure(Failure.Kind.UNKNOWN_FILE, "File " + id + " was deleted");
    }
}

package io.spongepool.core.owner.session;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.MetadataBudget;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A spill file: consecutive chunks of varying length, some of them members of stripes. A worker can have millions of files with one chunk, so those have no collections. */
public final class OwnedFile {
    public enum State {
        OPEN,

        SEALED,
        DELETED
    }

    /** What a sealed file of one placed chunk does not need. */
    private static final class Details {
        /** Null with under two chunks. */
        @Nullable
        List<Chunk> chunks;

        /** The parity chunks of committed stripes by their index, once there have been several. */
        @Nullable
        Map<Integer, Chunk> parityChunks;

        /** Staged chunks that take no more bytes and are not being placed. */
        final Deque<Chunk> readyChunks = new ArrayDeque<>(1);

        /** The staged chunk that takes the next append. */
        @Nullable
        Chunk tail;

        /** An append is being copied to staging. */
        boolean appending;

        /** Chunks below this offset do not wait for a full stripe. */
        long flushOffset;

        /** The number of leading chunks that are discarded. Later ones can be too. */
        int discardedChunkCount;

        /** The end of the last discarded chunk. No read may start below it. */
        long readableOffset;
    }

    private final Session session;
    private final long id;
    private @Nullable Chunk onlyChunk;
    private @Nullable Chunk onlyParity;
    private @Nullable Details details;
    private State state = State.OPEN;
    private long metadataBytes;

    /** When a chunk has last left staging in this process. */
    private long placementNanos = Durations.NEVER;

    public OwnedFile(Session session, long id) {
        this.session = session;
        this.id = id;
        chargeMetadata(MetadataBudget.FILE_BYTES);
    }

    public Session getSession() {
        return session;
    }

    public long getId() {
        return id;
    }

    /** The caller must not change the list, nor keep it while chunks are added. */
    public List<Chunk> getChunks() {
        if (details != null && details.chunks != null) {
            return details.chunks;
        }
        return onlyChunk == null ? List.of() : List.of(onlyChunk);
    }

    /** Returns the parity chunks of committed stripes. */
    public Collection<Chunk> getParityChunks() {
        if (details != null && details.parityChunks != null) {
            return details.parityChunks.values();
        }
        return onlyParity == null ? List.of() : List.of(onlyParity);
    }

    /** Replaces the parity that has the same index. */
    public void addParity(Chunk parity) {
        if (details != null && details.parityChunks != null) {
            details.parityChunks.put(parity.getIndex(), parity);
        } else if (onlyParity == null || onlyParity.getIndex() == parity.getIndex()) {
            onlyParity = parity;
        } else {
            getDetails().parityChunks =
                    new TreeMap<>(Map.of(onlyParity.getIndex(), onlyParity, parity.getIndex(), parity));
            onlyParity = null;
        }
    }

    public void removeParity(int index) {
        if (details != null && details.parityChunks != null) {
            details.parityChunks.remove(index);
        } else if (onlyParity != null && onlyParity.getIndex() == index) {
            onlyParity = null;
        }
    }

    /** For a replay. A negative {@code index} is that of a parity. */
    public Chunk getOrCreateChunk(int index) {
        if (index >= 0) {
            while (getChunks().size() <= index) {
                appendChunk();
            }
            return getChunks().get(index);
        }
        Chunk parity = details != null && details.parityChunks != null ? details.parityChunks.get(index) : onlyParity;
        if (parity == null || parity.getIndex() != index) {
            parity = new Chunk(this, index);
            addParity(parity);
        }
        return parity;
    }

    /** The caller must not keep the queue beyond its task. */
    public Deque<Chunk> getReadyChunks() {
        return getDetails().readyChunks;
    }

    public @Nullable Chunk getTail() {
        return details == null ? null : details.tail;
    }

    /** Adds a staged chunk, which becomes the tail. */
    public Chunk addChunk(int chunkLength, Location.Staged slot) {
        closeTail();
        long offset = getLength();
        Chunk chunk = appendChunk();
        chunk.setOffset(offset);
        chunk.update(chunkLength, slot);
        getDetails().tail = chunk;
        return chunk;
    }

    private Chunk appendChunk() {
        Chunk chunk = new Chunk(this, getChunks().size());
        if (details != null && details.chunks != null) {
            details.chunks.add(chunk);
        } else if (onlyChunk == null) {
            onlyChunk = chunk;
        } else {
            getDetails().chunks = new ArrayList<>(List.of(onlyChunk, chunk));
            onlyChunk = null;
        }
        return chunk;
    }

    /** Adds {@code byteCount} to the tail, and returns it. */
    public Chunk extendTail(int byteCount) {
        Chunk chunk = requireNonNull(getTail());
        chunk.update(chunk.getLength() + byteCount, chunk.getLocation());
        return chunk;
    }

    /** Removes the ready chunks, which must be the last ones, so that their bytes can be added again. */
    public void removeReadyTail() {
        Details current = getDetails();
        while (!current.readyChunks.isEmpty()) {
            Chunk chunk = current.readyChunks.removeLast();
            onlyChunk = null;
            if (current.chunks != null) {
                current.chunks.remove(chunk.getIndex());
            }
            chunk.update(0, chunk.getLocation());
            chargeMetadata(-chunk.getChargedBytes());
        }
    }

    /** Derives the offsets from the replayed chunks. */
    public void restoreOffsets() {
        long offset = 0;
        for (Chunk chunk : getChunks()) {
            chunk.setOffset(offset);
            offset += chunk.getLength();
            if (chunk.isDiscarded()) {
                getDetails().readableOffset = offset;
            }
        }
    }

    private Details getDetails() {
        if (details == null) {
            details = new Details();
            chargeMetadata(MetadataBudget.FILE_DETAIL_BYTES);
        }
        return details;
    }

    /** Frees the heap that a sealed file of one chunk needs only while that waits in staging. */
    public void releaseIdleState() {
        if (details != null
                && isSealed()
                && details.chunks == null
                && details.parityChunks == null
                && details.readyChunks.isEmpty()
                && details.tail == null
                && !details.appending
                && details.readableOffset == 0) {
            details = null;
            chargeMetadata(-MetadataBudget.FILE_DETAIL_BYTES);
        }
    }

    public long getPlacementNanos() {
        return placementNanos;
    }

    public void recordPlacement(long nowNanos) {
        placementNanos = nowNanos;
        releaseIdleState();
    }

    public long getReadableOffset() {
        return details == null ? 0 : details.readableOffset;
    }

    /** Returns the index of the first chunk that is not discarded, or the number of chunks. */
    public int findFirstRetainedIndex() {
        if (details == null) {
            return 0;
        }
        List<Chunk> chunks = getChunks();
        while (details.discardedChunkCount < chunks.size()
                && chunks.get(details.discardedChunkCount).isDiscarded()) {
            details.discardedChunkCount++;
        }
        return details.discardedChunkCount;
    }

    /** Call it when {@code chunk} is discarded. */
    public void recordDiscard(Chunk chunk) {
        if (chunk.isParity()) {
            removeParity(chunk.getIndex());
        } else {
            getDetails().readableOffset = Math.max(getReadableOffset(), chunk.getEndOffset());
        }
    }

    /** Counts heap that is released with this file. */
    public void chargeMetadata(int bytes) {
        if (!isDeleted()) {
            metadataBytes += bytes;
            session.chargeMetadata(bytes);
        }
    }

    long getMetadataBytes() {
        return metadataBytes;
    }

    public void discardReadyChunks() {
        getDetails().readyChunks.clear();
        getDetails().tail = null;
    }

    public boolean isAppending() {
        return details != null && details.appending;
    }

    public void setAppending(boolean appending) {
        getDetails().appending = appending;
        releaseIdleState();
    }

    public void setState(State state) {
        this.state = state;
    }

    public long getLength() {
        if (details != null && details.chunks != null && !details.chunks.isEmpty()) {
            return details.chunks.get(details.chunks.size() - 1).getEndOffset();
        }
        return onlyChunk == null ? 0 : onlyChunk.getEndOffset();
    }

    public long getFlushOffset() {
        return details == null ? 0 : details.flushOffset;
    }

    public void setFlushOffset(long flushOffset) {
        getDetails().flushOffset = flushOffset;
    }

    public boolean isSealed() {
        return state == State.SEALED;
    }

    public boolean isDeleted() {
        return state == State.DELETED;
    }

    public void closeTail() {
        if (details != null && details.tail != null) {
            details.readyChunks.add(details.tail);
            details.tail = null;
        }
    }

    /** Returns the chunk that contains {@code offset}. */
    public Chunk findChunk(long offset) {
        List<Chunk> chunks = getChunks();
        int low = 0;
        int high = chunks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).getOffset() <= offset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return chunks.get(low);
    }

    public void forEachChunk(Consumer<Chunk> action) {
        getChunks().forEach(action);
        getParityChunks().forEach(action);
    }

    public LogRecord toRecord(List<Chunk> changedChunks) {
        return new LogRecord.FileUpdated(session.getNumber(), id, Chunk.toStates(changedChunks), isSealed());
    }

    public Failure createDeletedFailure() {
        return new Failure(Failure.Kind.UNKNOWN_FILE, "File " + id + " was deleted");
    }

    public Failure createDiscardedFailure() {
        return new Failure(
                Failure.Kind.INVALID_REQUEST,
                "The task has discarded the bytes of file " + id + " below offset " + getReadableOffset());
    }
}

package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.ProtocolLimits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's bounded memory for appends or for reads. A buffer is in shared memory if that covers its offset, and
 * otherwise in a private segment that is allocated on first use. Guarded by the session's lock, which is also held
 * for each access to a buffer, so that no thread can touch memory that has been unmapped.
 */
final class BufferPool {
    private static final int SEGMENT_BYTES = ProtocolLimits.MAX_TRANSFER_BYTES;
    private static final int UNIT_BYTES = BlockFormat.BLOCK_BYTES;

    /** A stream that holds buffers between calls. */
    interface Holder {
        /** Gives up the buffers, now or when their requests complete. Returns false if that must be tried later. */
        boolean evictBuffers();
    }

    private final int capacity;
    private final @Nullable ByteBuffer[] segments;
    private final BitSet usedUnits = new BitSet();
    private final Set<TransferBuffer> buffers = new HashSet<>();

    /** Least recently used first. */
    private final Set<Holder> holders = new LinkedHashSet<>();

    private @Nullable ByteBuffer sharedArea;
    private @Nullable Holder lastHolder;
    private int lastShareBytes;

    BufferPool(int capacity) {
        this.capacity = capacity;
        this.segments = new ByteBuffer[capacity / SEGMENT_BYTES];
    }

    /**
     * Marks {@code holder} as most recently used, and returns its share: half of the pool, divided among the holders or
     * {@code minStreamCount} streams, whichever are more. The share doubles with each call while the others are idle.
     */
    int registerHolder(Holder holder, int minStreamCount) {
        holders.remove(holder);
        holders.add(holder);
        int fairBytes = capacity / 2 / Math.max(minStreamCount, holders.size());
        lastShareBytes = holder.equals(lastHolder)
                ? Math.max(fairBytes, Math.min(SEGMENT_BYTES, 2 * lastShareBytes))
                : fairBytes;
        lastHolder = holder;
        return lastShareBytes;
    }

    void removeHolder(Holder holder) {
        holders.remove(holder);
    }

    /** Evicts the least recently used holder other than {@code requester}, and returns whether there was one. */
    boolean evictHolder(Holder requester) {
        for (Holder holder : holders) {
            if (!holder.equals(requester)) {
                return holder.evictBuffers();
            }
        }
        return false;
    }

    /** Returns the lowest free aligned range of {@code size} bytes, a power of two, or null if there is none. */
    @Nullable
    TransferBuffer allocateBuffer(int size) {
        int unitCount = size / UNIT_BYTES;
        int startUnit = 0;
        while (true) {
            startUnit = (usedUnits.nextClearBit(startUnit) + unitCount - 1) & -unitCount;
            int nextUsedUnit = usedUnits.nextSetBit(startUnit);
            if (nextUsedUnit < 0 || nextUsedUnit >= startUnit + unitCount) {
                break;
            }
            startUnit = nextUsedUnit;
        }
        int offset = startUnit * UNIT_BYTES;
        if (offset + size > capacity) {
            return null;
        }
        TransferBuffer buffer = sharedArea != null && offset + size <= sharedArea.capacity()
                ? new TransferBuffer(this, offset, Buffers.sliceRange(sharedArea, offset, size), true)
                : new TransferBuffer(this, offset, slicePrivateMemory(offset, size), false);
        usedUnits.set(startUnit, startUnit + unitCount);
        buffers.add(buffer);
        return buffer;
    }

    void releaseBuffer(TransferBuffer buffer) {
        if (!buffers.remove(buffer)) {
            throw new IllegalStateException("The buffer at offset " + buffer.poolOffset + " was already released");
        }
        buffer.bytes = Request.EMPTY_BODY;
        usedUnits.clear(buffer.poolOffset / UNIT_BYTES, (buffer.poolOffset + buffer.capacity) / UNIT_BYTES);
    }

    /** Takes ownership of a mapping, which later buffers use. */
    void setSharedArea(ByteBuffer area) {
        sharedArea = area;
    }

    void moveToPrivateMemory(TransferBuffer buffer) {
        if (buffer.shared) {
            ByteBuffer target = slicePrivateMemory(buffer.poolOffset, buffer.capacity);
            target.put(Buffers.sliceRange(buffer.bytes, 0, buffer.accessibleBytes))
                    .clear();
            buffer.bytes = target;
            buffer.shared = false;
        }
    }

    /** Unmaps the shared memory. Buffers keep their contents. */
    void unmapSharedArea() {
        ByteBuffer area = sharedArea;
        if (area != null) {
            for (TransferBuffer buffer : buffers) {
                moveToPrivateMemory(buffer);
            }
            sharedArea = null;
            DirectMemory.freeBuffer(area);
        }
    }

    /** Frees all memory. Remaining buffers become empty. */
    void freeMemory() {
        for (TransferBuffer buffer : buffers) {
            buffer.bytes = Request.EMPTY_BODY;
            buffer.shared = false;
        }
        holders.clear();
        unmapSharedArea();
        for (ByteBuffer segment : segments) {
            if (segment != null) {
                DirectMemory.recycleSegment(segment);
            }
        }
        Arrays.fill(segments, null);
    }

    private ByteBuffer slicePrivateMemory(int offset, int size) {
        ByteBuffer segment = segments[offset / SEGMENT_BYTES];
        if (segment == null) {
            segment = DirectMemory.allocateSegment();
            segments[offset / SEGMENT_BYTES] = segment;
        }
        return Buffers.sliceRange(segment, offset % SEGMENT_BYTES, size);
    }
}

package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.ProtocolLimits;
import java.nio.ByteBuffer;

/**
 * Consecutive pages of a {@link Segment}, which stays mapped while they have a reference. The counts are guarded by the
 * memory's lock; the holder of a reference may access the bytes without it.
 */
final class TransferBuffer {
    final Segment segment;
    private final int startPage;
    private int pageCount;
    private int referenceCount = 1;

    TransferBuffer(Segment segment, int startPage, int pageCount) {
        this.segment = segment;
        this.startPage = startPage;
        this.pageCount = pageCount;
    }

    static int countPages(long bytes) {
        return (int) ((bytes + Segment.PAGE_BYTES - 1) / Segment.PAGE_BYTES);
    }

    int getCapacity() {
        return pageCount * Segment.PAGE_BYTES;
    }

    int getSharedOffset() {
        return segment.sharedIndex * ProtocolLimits.SEGMENT_BYTES + startPage * Segment.PAGE_BYTES;
    }

    /** Returns a new view of the first {@code length} bytes. */
    ByteBuffer createView(int length) {
        return Buffers.sliceRange(segment.bytes, startPage * Segment.PAGE_BYTES, length);
    }

    /** Releases the pages after the first {@code length} bytes, which must be positive. */
    void trimCapacity(int length) {
        int keptCount = countPages(length);
        if (keptCount < pageCount) {
            segment.releasePages(startPage + keptCount, pageCount - keptCount);
            pageCount = keptCount;
        }
    }

    TransferBuffer retain() {
        referenceCount++;
        return this;
    }

    void release() {
        if (referenceCount == 0) {
            throw new IllegalStateException("The buffer at page " + startPage + " was already released");
        }
        if (--referenceCount == 0) {
            segment.releasePages(startPage, pageCount);
        }
    }
}

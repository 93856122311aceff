package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.ProtocolLimits;
import java.nio.ByteBuffer;

/**
 * Consecutive pages of a {@link Segment}, which stays mapped until they are released. Guarded by the
 * memory's lock; the owner may access the bytes without it.
 */
final class TransferBuffer {
    final Segment segment;
    private final NodeSession session;
    private final int startPage;
    private int pageCount;

    TransferBuffer(NodeSession session, Segment segment, int startPage, int pageCount) {
        this.segment = segment;
        this.startPage = startPage;
        this.pageCount = pageCount;
        this.session = session;
        chargePages(pageCount);
    }

    static int countPages(long bytes) {
        return (int) ((bytes + Segment.PAGE_BYTES - 1) / Segment.PAGE_BYTES);
    }

    int getCapacity() {
        return pageCount * Segment.PAGE_BYTES;
    }

    int getSharedOffset() {
        return segment.sharedIndex * ProtocolLimits.SEGMENT_BYTES + getSegmentOffset();
    }

    /** Returns a new view of the first {@code length} bytes. */
    ByteBuffer createView(int length) {
        return Buffers.sliceRange(segment.bytes, getSegmentOffset(), length);
    }

    /** Returns where the buffer starts in the segment. */
    int getSegmentOffset() {
        return startPage * Segment.PAGE_BYTES;
    }

    /** Releases the pages after the first {@code length} bytes. */
    void trimCapacity(int length) {
        int keptCount = countPages(length);
        if (keptCount < pageCount) {
            segment.releasePages(startPage + keptCount, pageCount - keptCount);
            chargePages(keptCount - pageCount);
            pageCount = keptCount;
        }
    }

    void release() {
        if (pageCount == 0) {
            throw new IllegalStateException("The buffer at page " + startPage + " was already released");
        }
        trimCapacity(0);
    }

    private void chargePages(int count) {
        if (segment.sharedIndex < 0) {
            session.privateBytes += count * Segment.PAGE_BYTES;
            session.memory.privateBytes += count * Segment.PAGE_BYTES;
        }
    }
}

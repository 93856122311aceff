package io.spongepool.client;

/** Consecutive pages of a segment that hold consecutive bytes of a spill file. */
final class LocalExtent {
    final LocalSegment segment;
    final int startPage;

    /** The position of the first byte in the spill file. */
    final long position;

    int pageCount;

    LocalExtent(LocalSegment segment, int startPage, int pageCount, long position) {
        this.segment = segment;
        this.startPage = startPage;
        this.pageCount = pageCount;
        this.position = position;
    }

    long getEndPosition() {
        return position + (long) pageCount * LocalSegment.PAGE_BYTES;
    }

    /** Returns where the byte at {@code filePosition} is in the segment. */
    long getSegmentOffset(long filePosition) {
        return (long) startPage * LocalSegment.PAGE_BYTES + filePosition - position;
    }
}

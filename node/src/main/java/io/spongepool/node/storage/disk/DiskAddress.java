package io.spongepool.node.storage.disk;

import io.spongepool.node.os.NativeFile;

/** The layout of a disk address: 37 bits of segment id, 16 of offset in blocks, and 10 of length in blocks less one. */
record DiskAddress(long segmentId, int offset, int length) {
    private static final int LENGTH_BITS = 10;
    private static final int OFFSET_BITS = 16;

    static final long SEGMENT_ID_BOUND = 1L << (Long.SIZE - 1 - OFFSET_BITS - LENGTH_BITS);
    static final int MAX_SEGMENT_BYTES = NativeFile.BLOCK_BYTES << OFFSET_BITS;

    static DiskAddress decode(long address) {
        return new DiskAddress(
                address >>> (OFFSET_BITS + LENGTH_BITS),
                (int) ((address >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1)) * NativeFile.BLOCK_BYTES,
                ((int) (address & ((1 << LENGTH_BITS) - 1)) + 1) * NativeFile.BLOCK_BYTES);
    }

    long encode() {
        return (((segmentId << OFFSET_BITS) | (offset / NativeFile.BLOCK_BYTES)) << LENGTH_BITS)
                | (length / NativeFile.BLOCK_BYTES - 1);
    }
}

package io.spongepool.node.peer;

import io.netty.buffer.ByteBufAllocator;

/**
 * Compresses one connection's payloads only in time that it would otherwise spend waiting for the link: waits earn
 * credit and compression spends it. Incompressible payloads cause exponential back-off. See journal/wire-compression.md.
 */
final class AdaptiveCompressor {
    /** A shorter wait means that the link drains about as fast as LZ4 compresses. */
    private static final long MIN_WAIT_NANOS = 2_000_000;

    private static final long MAX_CREDIT_NANOS = 100_000_000;
    private static final int MIN_PAYLOAD_BYTES = 4096;
    private static final int MAX_BACKOFF_FRAME_COUNT = 64;

    private final ByteBufAllocator allocator;
    private long creditNanos;
    private int backoffFrameCount;
    private int skipFrameCount;

    AdaptiveCompressor(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    void recordLinkWait(long waitNanos) {
        if (waitNanos >= MIN_WAIT_NANOS) {
            creditNanos = Math.min(MAX_CREDIT_NANOS, Math.max(0, creditNanos) + waitNanos);
        }
    }

    /** Takes ownership of {@code frame} and returns it or its compressed replacement. */
    Frame compressIfProfitable(Frame frame) {
        int length = frame.payload().readableBytes();
        if (creditNanos <= 0 || length < MIN_PAYLOAD_BYTES) {
            return frame;
        }
        if (skipFrameCount > 0) {
            skipFrameCount--;
            return frame;
        }
        long startNanos = System.nanoTime();
        Frame compressed = Lz4Codec.compressFrame(frame, allocator);
        creditNanos -= System.nanoTime() - startNanos;
        if (compressed.payload().readableBytes() > length - length / 8) {
            backoffFrameCount = Math.min(MAX_BACKOFF_FRAME_COUNT, 2 * backoffFrameCount + 1);
            // One failure skips nothing: parity chunks are incompressible among compressible data chunks.
            skipFrameCount = backoffFrameCount - 1;
            compressed.release();
            return frame;
        }
        backoffFrameCount = 0;
        frame.release();
        return compressed;
    }
}

package io.spongepool.node.peer;

/** A token bucket shared by all connections. A caller transfers first and then waits out the debt. Thread-safe. */
final class RateLimiter {
    private static final long BURST_NANOS = 20_000_000;
    private static final int MIN_TRANSFER_BYTES = 16 << 10;

    /** Amortizes a system call, while plaintext and ciphertext still fit the L2 cache. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final long bytesPerSecond;
    private long debtEndNanos = System.nanoTime();

    /** A {@code bytesPerSecond} of 0 means no cap. */
    RateLimiter(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the size of a read or write: about 1 ms of the rate, so that each connection gets frequent turns. */
    int getTransferBytes() {
        return bytesPerSecond == 0
                ? MAX_TRANSFER_BYTES
                : (int) Math.max(MIN_TRANSFER_BYTES, Math.min(MAX_TRANSFER_BYTES, bytesPerSecond / 1000));
    }

    /** The same for bytes that are not copied, which only a cap divides. */
    int getUncopiedTransferBytes() {
        return bytesPerSecond == 0 ? Integer.MAX_VALUE : getTransferBytes();
    }

    /** Records a transfer and returns the nanoseconds to wait before the next one. */
    long consumeBytes(int byteCount) {
        if (bytesPerSecond == 0) {
            return 0;
        }
        synchronized (this) {
            long nowNanos = System.nanoTime();
            long debtNanos =
                    Math.max(debtEndNanos - nowNanos, -BURST_NANOS) + byteCount * 1_000_000_000L / bytesPerSecond;
            debtEndNanos = nowNanos + debtNanos;
            return Math.max(0, debtNanos);
        }
    }
}

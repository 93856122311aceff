package io.spongepool.adapter;

import java.util.concurrent.atomic.AtomicLong;

/** Limits the heap that one attempt's small files use, and that of all attempts in the JVM. Thread-safe. */
final class HeapBudget {
    /** Spark's reader of a single spill file allocates 3 MiB. */
    static final int ATTEMPT_LIMIT_BYTES = 4 << 20;

    private static final AtomicLong JVM_FREE_BYTES =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 64);

    private long reservedBytes;
    private boolean isClosed;

    synchronized boolean tryReserve(long bytes) {
        if (isClosed || reservedBytes + bytes > ATTEMPT_LIMIT_BYTES) {
            return false;
        }
        if (JVM_FREE_BYTES.addAndGet(-bytes) < 0) {
            JVM_FREE_BYTES.addAndGet(bytes);
            return false;
        }
        reservedBytes += bytes;
        return true;
    }

    synchronized void release(long bytes) {
        if (!isClosed) {
            reservedBytes -= bytes;
            JVM_FREE_BYTES.addAndGet(bytes);
        }
    }

    /** Releases the bytes of the files that the engine has not deleted. */
    synchronized void close() {
        release(reservedBytes);
        isClosed = true;
    }
}

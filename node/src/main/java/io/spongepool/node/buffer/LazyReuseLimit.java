package io.spongepool.node.buffer;

import java.util.concurrent.TimeUnit;

/**
 * Decides for how long lazily freed pages are reused. A page keeps its position in the kernel's LRU list from its first
 * {@code MADV_FREE}, however often it is written again, so the kernel takes the contents of old pages first. New pages cost
 * page faults. Thread-safe. See journal/design/get-batches.md.
 */
final class LazyReuseLimit {
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_AGE_AFTER_LOSS_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Outlasts most merges, so that memory pressure costs one merge only one such loss. */
    private static final long LOSS_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(5);

    private volatile long lossNanos;

    LazyReuseLimit(long nowNanos) {
        lossNanos = nowNanos - LOSS_EXPIRY_NANOS;
    }

    /** Records that the kernel has taken pages whose contents were still needed. */
    void recordLoss(long nowNanos) {
        lossNanos = nowNanos;
    }

    /** Returns whether pages that were first freed lazily at {@code freedNanos} need replacing before their next use. */
    boolean isExpired(long freedNanos, long nowNanos) {
        return nowNanos - freedNanos
                > (nowNanos - lossNanos < LOSS_EXPIRY_NANOS ? MAX_AGE_AFTER_LOSS_NANOS : MAX_AGE_NANOS);
    }
}

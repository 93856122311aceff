package io.spongepool.core.holder;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.status.Metric;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Verifies long-held copies in memory and on disk, at most one per tick, so that silent corruption is repaired before a
 * rebuild needs the copy. Most spills are deleted before their first pass. See journal/storage-faults.md.
 */
final class PeriodicScrubber {
    private static final long MIN_PASS_INTERVAL_NANOS = 600 * Durations.SECOND;

    /** Keeps a node that is always busy from never verifying a copy. */
    private static final long BUSY_READ_INTERVAL_NANOS = 2 * Durations.SECOND;

    /** Limits the reads to 5% of the disk's time. */
    private static final int DELAY_TO_READ_TIME_RATIO = 19;

    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private Queue<HeldCopy> queue = new ArrayDeque<>();
    private boolean reading;
    private long nextPassNanos;
    private long nextReadNanos;
    private long previousTrafficBytes;

    PeriodicScrubber(NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
    }

    void onTick() {
        long nowNanos = context.getNanos();
        if (queue.isEmpty() && nowNanos >= nextPassNanos) {
            nextPassNanos = nowNanos + MIN_PASS_INTERVAL_NANOS;
            queue = selectLongHeldCopies();
        }
        while (!queue.isEmpty() && queue.element().state == HeldCopy.State.FREED) {
            queue.remove();
        }
        if (queue.isEmpty()) {
            return;
        }
        long trafficBytes = getTrafficBytes();
        boolean busy = trafficBytes != previousTrafficBytes
                || (queue.element().isOnlyOnDisk()
                        && (capacity.isDiskBusy() || context.environment.disk().isContended()));
        previousTrafficBytes = trafficBytes;
        if (!reading && nowNanos >= nextReadNanos + (busy ? BUSY_READ_INTERVAL_NANOS : 0)) {
            verifyCopy(queue.remove(), nowNanos);
        }
    }

    /** Returns the copies that the previous call has seen too. */
    private Queue<HeldCopy> selectLongHeldCopies() {
        Queue<HeldCopy> copies = new ArrayDeque<>();
        for (Lease lease : leases.getLeases()) {
            for (HeldCopy copy : lease.copies.values()) {
                if (copy.seenByScrubber) {
                    copies.add(copy);
                }
                copy.seenByScrubber = true;
            }
        }
        return copies;
    }

    private long getTrafficBytes() {
        return store.servedBytes
                + context.metrics.get(Metric.ADMITTED_BYTES_TOTAL)
                + context.metrics.get(Metric.EVICTED_BYTES_TOTAL)
                + context.metrics.get(Metric.APPENDED_BYTES_TOTAL)
                + context.metrics.get(Metric.READ_BYTES_TOTAL);
    }

    /** The store frees a corrupt copy, and a read error starts {@link DiskScrubber}. */
    private void verifyCopy(HeldCopy copy, long startNanos) {
        reading = true;
        Runnable finishRead = () -> {
            reading = false;
            long delayNanos = DELAY_TO_READ_TIME_RATIO * (context.getNanos() - startNanos);
            nextReadNanos = context.getNanos() + Math.min(delayNanos, MIN_PASS_INTERVAL_NANOS);
        };
        store.readVerified(
                copy,
                Callback.of(
                        data -> {
                            data.release();
                            finishRead.run();
                        },
                        failure -> finishRead.run()));
    }
}

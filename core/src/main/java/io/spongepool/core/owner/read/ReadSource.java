package io.spongepool.core.owner.read;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.status.Metric;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The window and the measured latency of reads from one holder or from the local disks. */
final class ReadSource {
    /** A read that has been started. */
    final class Transfer {
        private final long startNanos = context.getNanos();
        private final Runnable releaseWindows;

        private Transfer(Runnable releaseWindows) {
            this.releaseWindows = releaseWindows;
        }

        /** Call exactly once, after a failure too. */
        void finish() {
            transfers.remove(this);
            lastProgressNanos = context.getNanos();
            long latencyNanos = lastProgressNanos - startNanos;
            meanLatencyNanos += (latencyNanos - meanLatencyNanos) / 4;
            peakLatencyNanos = Math.max(latencyNanos, peakLatencyNanos - peakLatencyNanos / 16);
            releaseWindows.run();
        }
    }

    private final NodeContext context;
    private final FairQueue window;

    /** Oldest first. */
    private final Set<Transfer> transfers = new LinkedHashSet<>();

    private long meanLatencyNanos;
    private long peakLatencyNanos;
    private long lastProgressNanos;

    ReadSource(NodeContext context, LongSupplier windowBytes) {
        this.context = context;
        this.window = new FairQueue("read window", windowBytes);
        this.lastProgressNanos = context.getNanos();
    }

    /**
     * Runs {@code read} once the window has room, unless {@code tryCancel} succeeds at that time.
     *
     * @param sharedQueue a further window that several sources share, or null
     */
    void enqueueRead(
            StoredRange range, @Nullable FairQueue sharedQueue, BooleanSupplier tryCancel, Consumer<Transfer> read) {
        Session session = range.chunk().getFile().getSession();
        int length = range.length();
        Runnable releaseWindows = () -> {
            if (sharedQueue != null) {
                sharedQueue.releaseBytes(length);
            }
            window.releaseBytes(length);
        };
        Runnable start = () -> {
            if (tryCancel.getAsBoolean()) {
                releaseWindows.run();
                return;
            }
            Transfer transfer = new Transfer(releaseWindows);
            transfers.add(transfer);
            context.metrics.add(Metric.FETCHED_BYTES_TOTAL, length);
            read.accept(transfer);
        };
        window.acquireBytes(
                session, length, sharedQueue == null ? start : () -> sharedQueue.acquireBytes(session, length, start));
    }

    long getPendingBytes() {
        return window.getAcquiredBytes();
    }

    boolean isIdle() {
        return getPendingBytes() == 0;
    }

    /** Returns the time since a read last finished. */
    long getProgressAgeNanos() {
        return context.getNanos() - lastProgressNanos;
    }

    long getExpectedLatencyNanos() {
        return Math.max(meanLatencyNanos, getOldestAgeNanos());
    }

    /** Returns about the highest latency among the last 16 reads, which outlast a read-ahead, and the pending ones. */
    long getPeakLatencyNanos() {
        return Math.max(peakLatencyNanos, getOldestAgeNanos());
    }

    private long getOldestAgeNanos() {
        return transfers.isEmpty()
                ? 0
                : context.getNanos() - transfers.iterator().next().startNanos;
    }
}

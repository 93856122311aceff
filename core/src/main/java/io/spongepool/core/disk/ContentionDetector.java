package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import java.util.ArrayDeque;
import java.util.Deque;

/** Detects other jobs' I/O on a device as the kernel's counters less the node's own bytes. */
final class ContentionDetector {
    private static final long WINDOW_NANOS = 1400 * Durations.MILLISECOND;

    /** The shares of the device above which it becomes contended, and below which it ceases to be. */
    private static final double ENTRY_SHARE = 0.25;

    private static final double EXIT_SHARE = 0.1;

    /**
     * Cumulative counters.
     *
     * @param deviceBytes the bytes that all processes read and wrote
     * @param busyMillis the time for which the device had requests in flight
     */
    record Sample(long nanos, long deviceBytes, long busyMillis, long ownStartedBytes, long ownCompletedBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private boolean contended;

    /** Adds {@code sample}, and returns whether the device is contended. */
    boolean addSample(Sample sample, long deviceBytesPerSecond) {
        samples.add(sample);
        Sample first = samples.element();
        while (sample.nanos() - samples.element().nanos() > WINDOW_NANOS) {
            first = samples.remove();
        }
        double seconds = (sample.nanos() - first.nanos()) / 1e9;
        long deviceBytes = sample.deviceBytes() - first.deviceBytes();
        // Every own request that overlaps the window is subtracted, so the node never contends with itself.
        long foreignBytes = deviceBytes - (sample.ownStartedBytes() - first.ownCompletedBytes());
        double share = 0;
        if (foreignBytes > 0 && seconds > 0) {
            double utilization = (sample.busyMillis() - first.busyMillis()) / 1e3 / seconds;
            // Seeks show only in the busy time, and a blkio throttle shows only in the bytes.
            share = Math.max(utilization * foreignBytes / deviceBytes, foreignBytes / seconds / deviceBytesPerSecond);
        }
        contended = share > (contended ? EXIT_SHARE : ENTRY_SHARE);
        return contended;
    }
}

package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles.Counters;
import io.spongepool.core.port.ChunkFiles.ProbeResult;
import org.jspecify.annotations.Nullable;

/** Derives the rate that a device gives the node, and what other jobs do on it, from the kernel's counters. */
final class DeviceMonitor {
    /** Applies until the first sample, which normally arrives within a second. */
    static final long INITIAL_BYTES_PER_SECOND = 32 << 20;

    private static final long MIN_INTERVAL_NANOS = 200 * Durations.MILLISECOND;
    private static final long RATE_WINDOW_NANOS = Durations.SECOND;
    private static final long MAX_RATE_AGE_NANOS = 600 * Durations.SECOND;
    private static final int SMOOTHING_SAMPLE_COUNT = 5;

    /** An estimate below this fraction of {@link #confirmedBytesPerSecond} may be the result of busy cores. */
    private static final double CONFIRMED_FRACTION = 0.75;

    private static final long MIN_PROBE_INTERVAL_NANOS = 15 * Durations.SECOND;
    private static final long MIN_IDLE_NANOS = 2 * Durations.SECOND;

    /** Shorter turns measure the device's latency and not its bandwidth. */
    private static final long MIN_MEAN_TURN_BYTES = 512 << 10;

    /** The share of the rate above which the node's pieces compete with transfers that it did not submit. */
    private static final double SHARED_FRACTION = 0.1;

    /** The file system's own commits cause fewer cache flushes than this. */
    private static final double MIN_FOREIGN_FLUSHES_PER_SECOND = 5;

    /** Paced writes say nothing about the rate, so pacing pauses for a new sample after this time. */
    private static final long MAX_PACING_NANOS = 10 * Durations.SECOND;

    /** A throttled request waits for one of each other reader: beside 64 readers of a hard disk, for about 1 s. */
    private static final long MAX_WRITE_GAP_NANOS = 5 * Durations.SECOND;

    /** Cumulative counts of the node's own transfers. */
    private static final class Totals {
        long nanos = Durations.NEVER;
        long busyNanos;
        long turnCount;
        long writtenBytes;
        long readBytes;
        long deviceBytes;

        void copyFrom(Totals other) {
            nanos = other.nanos;
            busyNanos = other.busyNanos;
            turnCount = other.turnCount;
            writtenBytes = other.writtenBytes;
            readBytes = other.readBytes;
            deviceBytes = other.deviceBytes;
        }
    }

    private final ContentionDetector contentionDetector = new ContentionDetector();
    private final Totals totals = new Totals();
    private final Totals rateWindowStart = new Totals();
    private @Nullable Counters lastCounters;

    // Since the last sample.
    private long completedWriteBytes;
    private long completedReadBytes;
    private long releasedBytes;
    private boolean probed;
    private boolean delayed;

    private long submittedReadBytes;
    private long totalCompletedReadBytes;
    /** The part of the unwritten bytes that the kernel has presumably written. */
    private long flushedBytes;

    private long taskBytes;
    /** The part of {@link #taskBytes} to which no write of this device has been attributed. */
    private long unattributedTaskBytes;

    private boolean busy;
    private long busyChangeNanos;
    private long sampledBusyNanos;
    private double unsubmittedBytesPerSecond;
    private double foreignWriteBytesPerSecond;
    private long lastForeignWriteNanos = Durations.NEVER;
    private long lastDeviceWriteNanos = Durations.NEVER;
    private double flushesPerSecond;
    private double lastSampleBytesPerSecond;
    private boolean shared;
    private boolean contended;
    private long bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    /** The estimate after the last sample without contention, or 0. */
    private long idleBytesPerSecond;

    private boolean sampledUnderContention;
    private long totalBytesPerSecond;
    private int rateSampleCount;
    private long lastRateNanos;
    /** The estimate after the last probe, if that probe was steady or did not raise it substantially. */
    private long confirmedBytesPerSecond = Long.MAX_VALUE;

    private long lastProbeNanos;
    private long lastUseNanos;

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns whether other jobs have started since the last rate sample, so that the estimate is too high. */
    boolean isRateOutdated() {
        return contended && !sampledUnderContention;
    }

    /** Returns whether other jobs use the device, and it has completed some write in the last seconds. */
    boolean isWritingUnderContention(long nowNanos) {
        return contended && nowNanos - lastDeviceWriteNanos < MAX_WRITE_GAP_NANOS;
    }

    /** Returns the rate of all jobs together when the device was last saturated, or 0. */
    long getTotalBytesPerSecond() {
        return totalBytesPerSecond;
    }

    /** Returns whether other jobs use a substantial part of the device. */
    boolean isContended() {
        return contended;
    }

    /** Returns whether other jobs or the kernel's own write-back make long transfers. */
    boolean isShared() {
        return shared;
    }

    /** Returns whether another job is syncing files. */
    boolean hasForeignSyncs() {
        return flushesPerSecond >= MIN_FOREIGN_FLUSHES_PER_SECOND;
    }

    /**
     * Returns a rate just below the device's while another job syncs files, and otherwise 0. A device that meters its
     * rate makes each request wait for the next period once the node has used up this one.
     */
    long getPacingBytesPerSecond(long nowNanos) {
        return hasForeignSyncs() && nowNanos - lastRateNanos < MAX_PACING_NANOS
                ? (long) (0.9 * lastSampleBytesPerSecond)
                : 0;
    }

    /** Returns when another job last synced files or wrote at a substantial part of the device's rate. */
    long getLastForeignWriteNanos() {
        return lastForeignWriteNanos;
    }

    /** Sets the size of tasks' own files. The release budget already counts them, so their write-back is not another job's. */
    void setTaskBytes(long bytes) {
        unattributedTaskBytes = Math.min(bytes, unattributedTaskBytes + Math.max(0, bytes - taskBytes));
        taskBytes = bytes;
    }

    void recordPacingDelay() {
        delayed = true;
    }

    /**
     * A disk with a low estimate is avoided, so only a probe can correct it. Busy cores lower any measurement, so an
     * unconfirmed estimate is checked once the device is idle. See journal/design/disk-scheduler.md.
     */
    boolean needsProbe(long nowNanos) {
        return isRateStale(nowNanos)
                || (bytesPerSecond < CONFIRMED_FRACTION * confirmedBytesPerSecond
                        && nowNanos - lastProbeNanos >= MIN_PROBE_INTERVAL_NANOS
                        && nowNanos - lastUseNanos >= MIN_IDLE_NANOS);
    }

    /** {@code result} is null after a failure. It replaces a recent estimate only if it is higher. */
    void addProbeResult(long nowNanos, @Nullable ProbeResult result) {
        lastProbeNanos = nowNanos;
        if (result == null) {
            return;
        }
        long probeBytesPerSecond = result.bytesPerSecond();
        boolean confirmed =
                result.steady() || (rateSampleCount > 0 && bytesPerSecond >= CONFIRMED_FRACTION * probeBytesPerSecond);
        if (!isRateStale(nowNanos) && probeBytesPerSecond > bytesPerSecond) {
            discardSamples();
        }
        if (isRateStale(nowNanos)) {
            addRateSample(nowNanos, (double) probeBytesPerSecond);
        }
        confirmedBytesPerSecond = confirmed ? bytesPerSecond : Long.MAX_VALUE;
    }

    private boolean isRateStale(long nowNanos) {
        return rateSampleCount == 0 || nowNanos - lastRateNanos > MAX_RATE_AGE_NANOS;
    }

    /** Makes the next rate sample replace the estimate. */
    void discardSamples() {
        rateSampleCount = 0;
    }

    void recordProbe() {
        probed = true;
    }

    void recordTurn() {
        totals.turnCount++;
    }

    void recordSubmission(boolean write, int bytes) {
        submittedReadBytes += write ? 0 : bytes;
    }

    void recordCompletion(boolean write, int bytes) {
        completedWriteBytes += write ? bytes : 0;
        completedReadBytes += write ? 0 : bytes;
    }

    /** Records a completed write outside the turns. Its rate is not that of write-back, so the window gives no sample. */
    void recordUrgentWrite(int bytes) {
        completedWriteBytes += bytes;
        delayed = true;
    }

    /** Records bytes that the flusher has written, or that a hole or an unlink has removed, possibly after a write. */
    void recordKernelRelease(int bytes) {
        releasedBytes += bytes;
    }

    void setBusy(long nowNanos, boolean newBusy) {
        totals.busyNanos += busy ? nowNanos - busyChangeNanos : 0;
        busyChangeNanos = nowNanos;
        busy = newBusy;
    }

    void addSample(long nowNanos, @Nullable Counters counters, long unwrittenBytes, long assumedBytesPerSecond) {
        long intervalNanos = nowNanos - totals.nanos;
        if (intervalNanos < MIN_INTERVAL_NANOS) {
            return;
        }
        setBusy(nowNanos, busy);
        totals.nanos = nowNanos;
        long previousBytes = totals.writtenBytes + totals.readBytes;
        totalCompletedReadBytes += completedReadBytes;
        if (counters != null && lastCounters != null) {
            attributeTransfers(counters, lastCounters, unwrittenBytes, intervalNanos);
        } else {
            totals.writtenBytes += completedWriteBytes;
            totals.readBytes += completedReadBytes;
        }
        if (hasForeignSyncs() || foreignWriteBytesPerSecond > assumedBytesPerSecond / 3.0) {
            lastForeignWriteNanos = nowNanos;
        }
        shared = counters != null && unsubmittedBytesPerSecond > SHARED_FRACTION * assumedBytesPerSecond;
        contended = counters != null
                && contentionDetector.addSample(
                        new ContentionDetector.Sample(
                                nowNanos,
                                counters.readBytes() + counters.writtenBytes(),
                                counters.busyMillis(),
                                totals.writtenBytes + submittedReadBytes,
                                totals.writtenBytes + totalCompletedReadBytes),
                        assumedBytesPerSecond);
        if (!contended && sampledUnderContention) {
            // A low estimate makes owners avoid the disk, which then gives no sample that would correct it.
            bytesPerSecond = Math.max(bytesPerSecond, idleBytesPerSecond);
            sampledUnderContention = false;
        }
        if (unwrittenBytes + completedWriteBytes + completedReadBytes > 0 || shared || contended || hasForeignSyncs()) {
            lastUseNanos = nowNanos;
        }
        updateRate(
                !probed && !delayed && totals.busyNanos - sampledBusyNanos >= intervalNanos / 10 * 9,
                totals.writtenBytes + totals.readBytes > previousBytes);
        sampledBusyNanos = totals.busyNanos;
        lastCounters = counters;
        completedWriteBytes = 0;
        completedReadBytes = 0;
        releasedBytes = 0;
        probed = false;
        delayed = false;
    }

    private void addRateSample(long nowNanos, double sampleBytesPerSecond) {
        rateSampleCount = Math.min(rateSampleCount + 1, isRateStale(nowNanos) ? 2 : SMOOTHING_SAMPLE_COUNT);
        lastRateNanos = nowNanos;
        lastSampleBytesPerSecond = sampleBytesPerSecond;
        // Unlike an arithmetic mean, a geometric one soon corrects an estimate that is many times too high.
        double factor = StrictMath.pow(sampleBytesPerSecond / bytesPerSecond, 1.0 / rateSampleCount);
        bytesPerSecond = Math.max(1, Math.round(bytesPerSecond * factor));
        sampledUnderContention = contended;
        idleBytesPerSecond = contended ? idleBytesPerSecond : bytesPerSecond;
    }

    /** The kernel writes the node's dirty pages too. Those writes count as the node's, each byte once. */
    private void attributeTransfers(Counters counters, Counters previous, long unwrittenBytes, long intervalNanos) {
        long deviceWrittenBytes = Math.max(0, counters.writtenBytes() - previous.writtenBytes());
        long deviceReadBytes = Math.max(0, counters.readBytes() - previous.readBytes());
        long pendingBytes = completedWriteBytes + releasedBytes + unwrittenBytes;
        flushedBytes = Math.min(flushedBytes, pendingBytes);
        long ownBytes = Math.min(deviceWrittenBytes, pendingBytes - flushedBytes);
        flushedBytes =
                probed ? flushedBytes : Math.max(0, flushedBytes + ownBytes - completedWriteBytes - releasedBytes);
        totals.writtenBytes += probed ? deviceWrittenBytes : ownBytes;
        totals.readBytes += Math.min(deviceReadBytes, completedReadBytes);
        lastDeviceWriteNanos = deviceWrittenBytes > 0 ? totals.nanos : lastDeviceWriteNanos;
        totals.deviceBytes += deviceWrittenBytes + deviceReadBytes;
        long unsubmittedBytes =
                probed ? 0 : deviceWrittenBytes + deviceReadBytes - completedWriteBytes - completedReadBytes;
        unsubmittedBytesPerSecond = smoothRate(unsubmittedBytesPerSecond, unsubmittedBytes, intervalNanos);
        long otherBytes = probed ? 0 : deviceWrittenBytes - ownBytes;
        long taskWrittenBytes = Math.min(otherBytes, unattributedTaskBytes);
        unattributedTaskBytes -= taskWrittenBytes;
        foreignWriteBytesPerSecond =
                smoothRate(foreignWriteBytesPerSecond, otherBytes - taskWrittenBytes, intervalNanos);
        flushesPerSecond = smoothRate(flushesPerSecond, counters.flushCount() - previous.flushCount(), intervalNanos);
    }

    /** The mean over about a second cancels the pieces that were partly done at a sample. */
    private static double smoothRate(double previousRate, long count, long intervalNanos) {
        double weight = Math.min(0.5, (double) intervalNanos / Durations.SECOND);
        return Math.max(0, (1 - weight) * previousRate + weight * 1e9 * (double) count / (double) intervalNanos);
    }

    /** A throttle's burst allowance and a drive's cache distort all but long periods of saturation. */
    private void updateRate(boolean saturated, boolean progressed) {
        long nanos = totals.nanos - rateWindowStart.nanos;
        // A window ends just after a request, or a slow device would seem to alternate between zero and a high rate.
        if (saturated && (nanos < RATE_WINDOW_NANOS || !progressed)) {
            return;
        }
        long writtenBytes = totals.writtenBytes - rateWindowStart.writtenBytes;
        long bytes = writtenBytes + totals.readBytes - rateWindowStart.readBytes;
        if (saturated
                && writtenBytes > bytes / 2
                && bytes
                        >= Math.min(MIN_MEAN_TURN_BYTES, bytesPerSecond / 10)
                                * (totals.turnCount - rateWindowStart.turnCount)) {
            addRateSample(totals.nanos, bytes * 1e9 / nanos);
            totalBytesPerSecond = (long) ((totals.deviceBytes - rateWindowStart.deviceBytes) * 1e9 / nanos);
        }
        rateWindowStart.copyFrom(totals);
    }
}

package io.spongepool.node.storage.disk;

import java.util.concurrent.TimeUnit;

/** The sustained write rate of one device, from probes and from periods of saturation. Thread-safe. */
final class WriteRateEstimator {
    /** Applies until the first sample, which normally arrives within a second. */
    private static final long INITIAL_BYTES_PER_SECOND = 32 << 20;

    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_WINDOW_IDLE_NANOS = WINDOW_NANOS / 50;
    private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Smaller writes measure the device's latency and not its bandwidth. */
    private static final int MIN_MEAN_WRITE_BYTES = 256 << 10;

    private static final int SMOOTHING_SAMPLE_COUNT = 5;

    private volatile long bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private int sampleCount;
    private long lastSampleNanos;
    private int pendingWriteCount;
    private long lastCompletionNanos;
    private boolean windowOpen;
    private long windowStartNanos;
    private long windowIdleNanos;
    private long windowWrittenBytes;
    private long windowReadBytes;
    private long windowWriteCount;

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** A disk that was once slow is avoided, so only another probe would notice its recovery. */
    synchronized boolean needsProbe(long nowNanos) {
        return sampleCount == 0 || nowNanos - lastSampleNanos > MAX_SAMPLE_AGE_NANOS;
    }

    /** Makes the next sample replace the estimate. */
    synchronized void discardSamples() {
        sampleCount = 0;
    }

    synchronized void recordWriteStart(long nowNanos) {
        if (pendingWriteCount++ == 0) {
            windowIdleNanos += nowNanos - lastCompletionNanos;
            windowOpen &= windowIdleNanos <= MAX_WINDOW_IDLE_NANOS;
        }
    }

    /** {@code writtenBytes} is 0 after a failure. */
    synchronized void recordWriteEnd(long writtenBytes, long nowNanos) {
        pendingWriteCount--;
        lastCompletionNanos = nowNanos;
        windowWrittenBytes += writtenBytes;
        windowWriteCount++;
        if (windowOpen && writtenBytes > 0) {
            if (nowNanos - windowStartNanos < WINDOW_NANOS) {
                return;
            }
            // The node's own reads are not other jobs, so a window that they slowed says nothing.
            if (windowWrittenBytes / windowWriteCount >= MIN_MEAN_WRITE_BYTES
                    && windowReadBytes < windowWrittenBytes / 8) {
                addSample(windowWrittenBytes, nowNanos - windowStartNanos, nowNanos);
            }
        }
        windowOpen = true;
        windowStartNanos = nowNanos;
        windowIdleNanos = 0;
        windowWrittenBytes = 0;
        windowReadBytes = 0;
        windowWriteCount = 0;
    }

    synchronized void recordRead(long bytes) {
        windowReadBytes += bytes;
    }

    synchronized void addSample(long bytes, long durationNanos, long nowNanos) {
        sampleCount = Math.min(sampleCount + 1, needsProbe(nowNanos) ? 2 : SMOOTHING_SAMPLE_COUNT);
        lastSampleNanos = nowNanos;
        double sample = bytes * 1e9 / Math.max(1, durationNanos);
        long previous = bytesPerSecond;
        // Unlike an arithmetic mean, a geometric one soon corrects an estimate that is many times too high.
        bytesPerSecond = Math.max(1, Math.round(previous * Math.pow(sample / previous, 1.0 / sampleCount)));
    }
}

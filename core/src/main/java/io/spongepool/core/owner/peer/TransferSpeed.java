package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;

/** The latency of one holder's puts and gets without its disks' share, and the period for which it counts as slow. */
final class TransferSpeed {
    private static final long SAMPLE_EXPIRY_NANOS = 2 * Durations.SECOND;
    private static final long MIN_PENALTY_NANOS = 4 * Durations.SECOND;
    private static final long MAX_PENALTY_NANOS = 32 * Durations.SECOND;

    /** A pause of the holder ends in one burst of late replies, which must not count as a slow link. */
    private static final long MIN_LATE_NANOS = 200 * Durations.MILLISECOND;

    /** Each pause is one long gap between replies, whereas a slow link has one before every reply. */
    private static final int MIN_LONG_GAP_COUNT = 3;

    /** This many transfers since the last penalty show that the holder had recovered. */
    private static final int RECOVERY_SAMPLE_COUNT = 64;

    private static final int SERVICE_SAMPLE_COUNT = 8;

    private long latencyNanos;
    /** The mean time that a transfer adds to the period in which the holder has any in flight. */
    private long serviceNanos;

    private int sampleCount;
    private long lastSampleNanos = Durations.NEVER;
    private long lateSinceNanos = Durations.NEVER;
    private long latencyLimitNanos = Long.MAX_VALUE;
    private long gapLimitNanos = Long.MAX_VALUE;

    /** The gaps above {@link #gapLimitNanos} since the last transfer that was within {@link #latencyLimitNanos}. */
    private int longGapCount;

    private long penaltyNanos;
    private long penaltyEndNanos = Durations.NEVER;

    void recordTransfer(long nanos, long nowNanos) {
        if (!isSlow(nowNanos)) {
            latencyNanos += (nanos - latencyNanos) / 2;
            sampleCount = Math.min(sampleCount + 1, RECOVERY_SAMPLE_COUNT);
            long gapNanos = Math.min(nanos, nowNanos - lastSampleNanos);
            serviceNanos += (gapNanos - serviceNanos) / Math.min(sampleCount, SERVICE_SAMPLE_COUNT);
            longGapCount = nanos <= latencyLimitNanos ? 0 : longGapCount + (gapNanos > gapLimitNanos ? 1 : 0);
            lastSampleNanos = nowNanos;
        }
    }

    boolean hasRecentSample(long nowNanos) {
        return nowNanos - lastSampleNanos < SAMPLE_EXPIRY_NANOS;
    }

    /** Returns whether this holder has a sample from the period in which {@code lateSpeed} has been late. */
    boolean isConcurrentWith(TransferSpeed lateSpeed) {
        return lastSampleNanos >= lateSpeed.lateSinceNanos;
    }

    long getServiceNanos() {
        return serviceNanos;
    }

    long getLatencyNanos() {
        return latencyNanos;
    }

    /** Returns whether the latency has exceeded the limits of this and earlier calls for {@link #MIN_LATE_NANOS}. */
    boolean checkLatency(long limitNanos, long gapLimitNanos) {
        this.latencyLimitNanos = limitNanos;
        this.gapLimitNanos = gapLimitNanos;
        if (latencyNanos <= limitNanos) {
            lateSinceNanos = Durations.NEVER;
            return false;
        }
        if (lateSinceNanos == Durations.NEVER) {
            lateSinceNanos = lastSampleNanos;
        }
        return lastSampleNanos - lateSinceNanos >= MIN_LATE_NANOS && longGapCount >= MIN_LONG_GAP_COUNT;
    }

    /** Tasks pay for each new measurement of a slow holder, so the penalty doubles until the holder recovers. */
    void startPenalty(long nowNanos) {
        penaltyNanos = sampleCount < RECOVERY_SAMPLE_COUNT
                ? Math.max(MIN_PENALTY_NANOS, Math.min(MAX_PENALTY_NANOS, 2 * penaltyNanos))
                : MIN_PENALTY_NANOS;
        penaltyEndNanos = nowNanos + penaltyNanos;
        latencyNanos = 0;
        lateSinceNanos = Durations.NEVER;
        sampleCount = 0;
        longGapCount = 0;
        lastSampleNanos = Durations.NEVER;
    }

    boolean isSlow(long nowNanos) {
        return nowNanos < penaltyEndNanos;
    }
}

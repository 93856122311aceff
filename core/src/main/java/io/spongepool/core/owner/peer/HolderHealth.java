package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;

/** Whether a holder answers, and how promptly. A running time is on the clock that excludes this process's pauses. */
final class HolderHealth {
    private static final long MAX_SLOW_PENALTY_NANOS = 3 * Durations.SECOND;

    /**
     * A busy host pauses a process for tens to hundreds of milliseconds. The prefetch covers that, whereas an unplanned rebuild
     * fetches a whole stripe and reads a disk. See journal/design/slow-holders.md.
     */
    private static final long MAX_TOLERATED_PAUSE_NANOS = 400 * Durations.MILLISECOND;

    private final PayloadHealth payloadHealth = new PayloadHealth();
    private final TransferSpeed transferSpeed = new TransferSpeed();
    /** The start of the overdue probe, if nothing has arrived since. */
    private long silentSinceNanos = Durations.NEVER;

    private long lastReplyRunningNanos = Durations.NEVER;
    private long failureRunningNanos = Durations.NEVER;
    private long probeStartNanos = Durations.NEVER;
    private long lastProbeNanos = Durations.NEVER;
    private long slowUntilNanos = Durations.NEVER;

    boolean isUnreachable() {
        return failureRunningNanos != Durations.NEVER;
    }

    /** Unlike {@link #isUnreachable}, this includes a holder whose short replies arrive and whose payloads do not. */
    boolean isUnreachableFor(long nanos, long runningNanos) {
        return (isUnreachable() && runningNanos - failureRunningNanos >= nanos)
                || payloadHealth.isFailingFor(nanos, runningNanos);
    }

    TransferSpeed getTransferSpeed() {
        return transferSpeed;
    }

    PayloadHealth getPayloadHealth() {
        return payloadHealth;
    }

    /** Returns whether a probe is overdue, and nothing has arrived since. */
    boolean isSilent() {
        return silentSinceNanos != Durations.NEVER;
    }

    boolean isSuspect(long nowNanos) {
        return isSilent() || nowNanos < slowUntilNanos || isSlowToRead(nowNanos);
    }

    /** Unlike {@link #isSuspect}, this excludes a pause that has ended or is likely to end soon. */
    boolean isSlowToRead(long nowNanos) {
        return (isSilent() && nowNanos - silentSinceNanos >= MAX_TOLERATED_PAUSE_NANOS)
                || isUnreachable()
                || payloadHealth.isFailing()
                || transferSpeed.isSlow(nowNanos);
    }

    long getReplyAgeNanos(long runningNanos) {
        return runningNanos - lastReplyRunningNanos;
    }

    void recordReply(long runningNanos) {
        silentSinceNanos = Durations.NEVER;
        failureRunningNanos = Durations.NEVER;
        lastReplyRunningNanos = runningNanos;
    }

    void markUnreachable(long runningNanos) {
        failureRunningNanos = runningNanos;
        payloadHealth.requestProbe();
    }

    /** Returns false if a probe is in flight or was sent within {@code minIntervalNanos}. */
    boolean tryStartProbe(long nowNanos, long minIntervalNanos) {
        if (probeStartNanos != Durations.NEVER || nowNanos - lastProbeNanos < minIntervalNanos) {
            return false;
        }
        probeStartNanos = nowNanos;
        lastProbeNanos = nowNanos;
        return true;
    }

    /** Ends the probe. A positive {@code excessNanos}, by which it was late, makes the holder suspect for a while. */
    void finishProbe(long nowNanos, long excessNanos) {
        probeStartNanos = Durations.NEVER;
        if (excessNanos > 0) {
            slowUntilNanos = nowNanos + Math.min(4 * excessNanos, MAX_SLOW_PENALTY_NANOS);
        }
    }

    void markSilentIfProbeOverdue(long nowNanos, long timeoutNanos) {
        if (!isSilent() && probeStartNanos != Durations.NEVER && nowNanos - probeStartNanos >= timeoutNanos) {
            silentSinceNanos = probeStartNanos;
        }
    }
}

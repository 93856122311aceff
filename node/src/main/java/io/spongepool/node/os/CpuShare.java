package io.spongepool.node.os;

import java.util.concurrent.TimeUnit;

/** The share of runnable time that was spent on a core. Old samples decay, so the last minute dominates. */
final class CpuShare {
    private static final double DECAY_NANOS = (double) TimeUnit.MINUTES.toNanos(1);

    /** Counts as running time, so that the few wake-ups of an idle node do not lower the share. */
    private static final double PRIOR_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(200);

    private double runningNanos;
    private double waitingNanos;

    /** Adds the running and the waiting time of an interval of {@code elapsedNanos}. */
    void addSample(long elapsedNanos, long addedRunningNanos, long addedWaitingNanos) {
        double weight = Math.exp((double) -elapsedNanos / DECAY_NANOS);
        // A long interval ends an idle period, and most of its times are old.
        double sampleWeight = Math.min(1, DECAY_NANOS / (double) elapsedNanos);
        runningNanos = runningNanos * weight + (double) Math.max(0, addedRunningNanos) * sampleWeight;
        waitingNanos = waitingNanos * weight + (double) Math.max(0, addedWaitingNanos) * sampleWeight;
    }

    double get() {
        return (runningNanos + PRIOR_NANOS) / (runningNanos + PRIOR_NANOS + waitingNanos);
    }
}

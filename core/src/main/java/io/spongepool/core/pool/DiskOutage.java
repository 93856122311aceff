package io.spongepool.core.pool;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;

/** Delays refusals while a fault that usually ends within seconds hides this node's space, as a removed directory does. */
public final class DiskOutage {
    private static final long DIRECTORY_RECOVERY_NANOS = 10 * Durations.SECOND;

    /** A store that keeps failing must not block appends for ever. */
    private static final long MAX_DURATION_NANOS = 20 * Durations.SECOND;

    /** A fault after this time without one starts a new outage. Exceeds the backoff after a failed write. */
    private static final long MIN_GAP_NANOS = 5 * Durations.SECOND;

    private final NodeContext context;
    private final Capacity capacity;

    private int failedDirectoryCount;
    private long directoryFailureNanos = Durations.NEVER;
    private long startNanos = Durations.NEVER;
    private long lastFaultNanos = Durations.NEVER;

    public DiskOutage(NodeContext context, Capacity capacity) {
        this.context = context;
        this.capacity = capacity;
    }

    public void onTick() {
        long now = context.getRunningNanos();
        int count = context.environment.disk().countFailedDirectories();
        if (count > failedDirectoryCount) {
            directoryFailureNanos = now;
        }
        failedDirectoryCount = count;
        if (hasFault()) {
            startNanos = getStartNanos();
            lastFaultNanos = now;
        }
    }

    /** Also covers a fault that has occurred since the last tick. */
    public boolean isRecoveryExpected() {
        return hasFault() && context.getRunningNanos() - getStartNanos() < MAX_DURATION_NANOS;
    }

    private long getStartNanos() {
        return context.getRunningNanos() - lastFaultNanos > MIN_GAP_NANOS ? context.getRunningNanos() : startNanos;
    }

    private boolean hasFault() {
        int count = context.environment.disk().countFailedDirectories();
        return count > failedDirectoryCount
                || context.getRunningNanos() - directoryFailureNanos < DIRECTORY_RECOVERY_NANOS
                || (capacity.isFailing()
                        && context.environment.disk().getAvailableBytes() >= context.settings.getChunkBytes());
    }
}

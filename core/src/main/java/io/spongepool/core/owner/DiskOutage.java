package io.spongepool.core.owner;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;

/** Delays refusals after a disk directory has failed, because one that was only removed is recreated in seconds. */
final class DiskOutage {
    private static final long GRACE_NANOS = 10 * Durations.SECOND;

    /** A directory that keeps failing must not block appends for ever. */
    private static final long MIN_INTERVAL_NANOS = 60 * Durations.SECOND;

    private final NodeContext context;
    private int failedDirectoryCount;
    private long startNanos = Durations.NEVER;

    DiskOutage(NodeContext context) {
        this.context = context;
    }

    void updateState() {
        int count = context.environment.disk().countFailedDirectories();
        if (count > failedDirectoryCount && context.getNanos() - startNanos >= MIN_INTERVAL_NANOS) {
            startNanos = context.getNanos();
        }
        failedDirectoryCount = count;
    }

    /** Stays true after a recovery, since placement avoids the disks for 3 s after a failed write. */
    boolean isRecoveryExpected() {
        return context.getNanos() - startNanos < GRACE_NANOS;
    }
}

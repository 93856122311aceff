package io.spongepool.node.storage.disk;

import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.storage.disk.DiskVolume.State;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of a disk directory, why it is in that state, and when to test it again. Thread-safe. */
final class VolumeHealth {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeHealth.class);

    /** Also applies once to a failure, because a directory that was only removed is repaired by recreating it. */
    private static final Duration SHORT_RETRY_DELAY = Duration.ofMillis(500);

    private static final Duration FAILED_RETRY_DELAY = Duration.ofSeconds(5);

    /** A failure within this time of the previous one gets the long delay. */
    private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(1);

    private final Path path;
    private volatile State state = State.HEALTHY;
    private volatile String reason = "";
    private long retryNanos;
    private long lastFailureNanos = System.nanoTime() - REPEAT_INTERVAL.toNanos();

    VolumeHealth(Path path) {
        this.path = path;
    }

    State getState() {
        return state;
    }

    String getReason() {
        return reason;
    }

    synchronized void recordFailure(IOException failure) {
        State newState = ErrnoException.isOutOfSpace(failure) ? State.FULL : State.FAILED;
        long nowNanos = System.nanoTime();
        if (state == newState && !isRetryDue()) {
            return;
        }
        boolean repeated = newState == State.FAILED && nowNanos - lastFailureNanos < REPEAT_INTERVAL.toNanos();
        retryNanos = nowNanos + (repeated ? FAILED_RETRY_DELAY : SHORT_RETRY_DELAY).toNanos();
        lastFailureNanos = newState == State.FAILED ? nowNanos : lastFailureNanos;
        reason = failure.getClass() == IOException.class || failure instanceof ErrnoException
                ? String.valueOf(failure.getMessage())
                : failure.toString();
        if (state != newState) {
            state = newState;
            LOG.warn("Skipping disk directory {} until it is writable: {}", path, reason);
        }
    }

    synchronized boolean isRetryDue() {
        return state != State.HEALTHY && System.nanoTime() - retryNanos >= 0;
    }

    synchronized void recordRecovery() {
        state = State.HEALTHY;
        LOG.info("Disk directory {} is writable again", path);
    }
}

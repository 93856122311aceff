package io.spongepool.node.storage.disk;

import io.spongepool.node.storage.ThreadPools;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Times out all pending operations once none has completed for a given time. Thread-safe. A blocked system call cannot
 * be cancelled, so its thread keeps its buffers and extents until the call returns. See journal/storage-faults.md.
 */
final class IoWatchdog {
    /** The timeout is counted in checks, so a pause of the process counts as one interval. */
    static final int TIMEOUT_CHECK_COUNT = 30;

    private static final Executor CHECK_POOL = ThreadPools.createPool("disk-watchdog", 1);

    /** A queued or running operation. Either {@link #complete} returns true or the timeout handler runs. */
    final class Operation {
        private final Runnable onTimeout;

        private Operation(Runnable onTimeout) {
            this.onTimeout = onTimeout;
        }

        boolean isPending() {
            synchronized (IoWatchdog.this) {
                return pendingOperations.contains(this);
            }
        }

        /** Records progress, and returns false if this operation has timed out. */
        boolean complete() {
            synchronized (IoWatchdog.this) {
                checksWithoutProgress = 0;
                stalled = false;
                return pendingOperations.remove(this);
            }
        }
    }

    private final Executor checkScheduler;
    private final Runnable onStall;
    private final Set<Operation> pendingOperations = new LinkedHashSet<>();
    private boolean checkScheduled;
    private int checksWithoutProgress;
    private volatile boolean stalled;

    /** {@code onStall} runs before the timeout handlers of the operations. */
    IoWatchdog(Duration timeout, Runnable onStall) {
        this(check -> ThreadPools.scheduleTask(CHECK_POOL, timeout.dividedBy(TIMEOUT_CHECK_COUNT), check), onStall);
    }

    /** {@code checkScheduler} runs each task after one check interval. */
    IoWatchdog(Executor checkScheduler, Runnable onStall) {
        this.checkScheduler = checkScheduler;
        this.onStall = onStall;
    }

    synchronized Operation startOperation(Runnable onTimeout) {
        Operation operation = new Operation(onTimeout);
        pendingOperations.add(operation);
        scheduleCheck();
        return operation;
    }

    /** Returns whether operations have timed out and none has completed since. */
    boolean isStalled() {
        return stalled;
    }

    private void scheduleCheck() {
        if (!checkScheduled) {
            checkScheduled = true;
            checkScheduler.execute(this::checkProgress);
        }
    }

    private void checkProgress() {
        List<Operation> expiredOperations;
        synchronized (this) {
            checkScheduled = false;
            if (pendingOperations.isEmpty()) {
                return;
            }
            if (++checksWithoutProgress <= TIMEOUT_CHECK_COUNT) {
                scheduleCheck();
                return;
            }
            expiredOperations = List.copyOf(pendingOperations);
            pendingOperations.clear();
            checksWithoutProgress = 0;
            stalled = true;
        }
        onStall.run();
        expiredOperations.forEach(operation -> operation.onTimeout.run());
    }
}

package io.spongepool.core.port;

/** The monotonic clock and the timers of the core executor, which runs one task at a time. */
public interface Scheduler {
    /** Returns the non-negative time since an arbitrary origin. */
    long getNanos();

    /** Runs {@code task} on the core executor after the current task, and no earlier than {@code delayNanos} from now. */
    void schedule(long delayNanos, Runnable task);
}

package io.spongepool.node.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Thread pools that have no threads while they are idle. */
public final class ThreadPools {
    private static final long KEEP_ALIVE_SECONDS = 10;
    private static final long STOP_TIMEOUT_SECONDS = 5;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    static {
        // Starts the JDK's timer thread, which never ends, before the thread limit can be reached.
        scheduleTask(Runnable::run, Duration.ZERO, () -> {});
    }

    private ThreadPools() {}

    /**
     * Creates a pool that discards tasks once it is stopped. The core's byte budgets bound its queue. At the process's
     * thread limit, tasks wait in the queue for a thread.
     */
    public static ExecutorService createPool(String name, int maxThreadCount) {
        return createPool(new DefaultThreadFactory(name, true), maxThreadCount);
    }

    static ExecutorService createPool(ThreadFactory threadFactory, int maxThreadCount) {
        return new RetryingPool(threadFactory, maxThreadCount);
    }

    /** A plain pool throws an error to the submitter if it cannot start a thread, and that would end the node. */
    private static final class RetryingPool extends ThreadPoolExecutor {
        private final AtomicBoolean retryScheduled = new AtomicBoolean();

        RetryingPool(ThreadFactory threadFactory, int maxThreadCount) {
            super(
                    maxThreadCount,
                    maxThreadCount,
                    KEEP_ALIVE_SECONDS,
                    TimeUnit.SECONDS,
                    new LinkedBlockingQueue<>(),
                    threadFactory);
            allowCoreThreadTimeOut(true);
        }

        @Override
        public void execute(Runnable task) {
            if (!isShutdown()) {
                getQueue().add(task);
                startThread();
            }
        }

        private void startThread() {
            try {
                // The JVM logs each failed start, so the attempts are RETRY_DELAY apart.
                if (!retryScheduled.get()) {
                    prestartCoreThread();
                }
            } catch (OutOfMemoryError e) {
                if (retryScheduled.compareAndSet(false, true)) {
                    scheduleTask(Runnable::run, RETRY_DELAY, this::retryStart);
                }
            }
        }

        private void retryStart() {
            retryScheduled.set(false);
            for (int count = Math.min(getQueue().size(), getCorePoolSize()); count > 0; count--) {
                startThread();
            }
        }
    }

    /** Runs {@code task} on {@code pool} after {@code delay}. All pools share the JDK's timer thread. */
    public static void scheduleTask(Executor pool, Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> {
                    try {
                        pool.execute(task);
                    } catch (OutOfMemoryError e) {
                        // The pool cannot start a thread. The timer would discard the error, and the task with it.
                        scheduleTask(pool, RETRY_DELAY, task);
                    }
                });
    }

    /** Stops {@code pool}, and returns whether its tasks finished before the timeout. */
    public static boolean stopPool(ExecutorService pool) {
        pool.shutdown();
        try {
            return pool.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}

package io.spongepool.node.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Thread pools that have no threads while they are idle. */
public final class ThreadPools {
    private static final long KEEP_ALIVE_SECONDS = 10;
    private static final long STOP_TIMEOUT_SECONDS = 5;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private ThreadPools() {}

    /** Creates a pool that discards tasks once it is stopped. The core's byte budgets bound its queue. */
    public static ExecutorService createPool(String name, int maxThreadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                maxThreadCount,
                maxThreadCount,
                KEEP_ALIVE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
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

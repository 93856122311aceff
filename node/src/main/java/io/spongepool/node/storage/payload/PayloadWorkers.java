package io.spongepool.node.storage.payload;

import io.spongepool.node.storage.ThreadPools;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;

/** The threads that copy, encode, checksum and XOR payloads. They start on demand and end when idle. */
public final class PayloadWorkers implements Executor, AutoCloseable {
    /** Up to this length, processing a payload is cheaper than waking a worker. */
    static final int MAX_INLINE_BYTES = 64 << 10;

    static final int MAX_THREAD_COUNT = 8;

    private final ExecutorService pool = ThreadPools.createPool(
            "payload", Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors() + 1));

    /** Runs {@code task} on {@code workers}, or in the caller if {@code inputBytes} is small. */
    public static void runTask(Executor workers, long inputBytes, Runnable task) {
        if (inputBytes <= MAX_INLINE_BYTES) {
            task.run();
        } else {
            workers.execute(task);
        }
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(task);
    }

    @Override
    public void close() {
        ThreadPools.stopPool(pool);
    }
}

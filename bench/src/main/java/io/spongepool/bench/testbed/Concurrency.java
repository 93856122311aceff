package io.spongepool.bench.testbed;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking steps on their own threads. */
public final class Concurrency {
    /** A step that can fail. */
    public interface Step<T> {
        void run(T input) throws IOException, InterruptedException;
    }

    private Concurrency() {}

    /** Runs {@code step} for each input on its own thread, waits for all, and throws the first failure. */
    public static <T> void runConcurrently(Collection<T> inputs, Step<T> step)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<T> future : executor.invokeAll(inputs.stream()
                    .<Callable<T>>map(input -> () -> {
                        step.run(input);
                        return input;
                    })
                    .toList())) {
                future.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            executor.shutdownNow();
        }
    }
}

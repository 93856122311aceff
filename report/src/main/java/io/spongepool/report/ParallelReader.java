package io.spongepool.report;

import io.spongepool.node.config.Units;
import io.spongepool.report.log.JobLog;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Passes each log to a reader on a thread pool, and prints a line of progress every two seconds. */
record ParallelReader(int threadCount, PrintWriter progressOutput) {
    private static final long PROGRESS_INTERVAL_SECONDS = 2;

    void readLogs(Collection<JobLog> logs, String description, Consumer<JobLog> reader) throws InterruptedException {
        long totalBytes = logs.stream().mapToLong(JobLog::sizeBytes).sum();
        AtomicInteger finishedCount = new AtomicInteger();
        AtomicLong finishedBytes = new AtomicLong();
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            // The largest logs start first, so that the threads finish together.
            CompletableFuture<?>[] results = logs.stream()
                    .sorted(Comparator.comparingLong(JobLog::sizeBytes).reversed())
                    .map(log -> CompletableFuture.runAsync(
                            () -> {
                                reader.accept(log);
                                finishedCount.incrementAndGet();
                                finishedBytes.addAndGet(log.sizeBytes());
                            },
                            executor))
                    .toArray(CompletableFuture<?>[]::new);
            executor.shutdown();
            while (!executor.awaitTermination(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                progressOutput.printf(
                        Locale.ROOT,
                        "Read %s of %s in %,d of %,d %s%n",
                        Units.formatSize(finishedBytes.get()),
                        Units.formatSize(totalBytes),
                        finishedCount.get(),
                        logs.size(),
                        description);
                progressOutput.flush();
            }
            CompletableFuture.allOf(results).join();
        } finally {
            executor.shutdownNow();
        }
    }
}

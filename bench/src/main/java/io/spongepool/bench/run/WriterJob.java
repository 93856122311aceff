package io.spongepool.bench.run;

import io.spongepool.bench.testbed.EmulatedDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Another job on a disk, which in turn syncs small appends to a log and writes a short-lived file. */
final class WriterJob {
    private static final int SYNCS_PER_ROUND = 20;
    private static final long SYNC_PAUSE_MILLIS = 20;
    private static final int IDLE_ROUND_COUNT = 5;

    private final Path directory;
    private final byte[] block = new byte[64 << 10];
    private final long fileBytes;
    private final double idleWriteSeconds;
    private final List<Double> syncSeconds = new ArrayList<>();
    private final List<Double> writeSeconds = new ArrayList<>();
    private CompletableFuture<Void> rounds = CompletableFuture.completedFuture(null);
    private volatile boolean stopped;

    /** Times the file on the idle disk. It has what the disk writes in a tenth of {@code writebackDelay}. */
    WriterJob(EmulatedDisk disk, Duration writebackDelay) throws IOException {
        directory = disk.getDirectory();
        fileBytes = disk.getSpec().bytesPerSecond() * writebackDelay.toMillis() / 10_000;
        List<Double> seconds = new ArrayList<>();
        for (int round = 0; round < IDLE_ROUND_COUNT; round++) {
            seconds.add(measureFileWrite());
        }
        idleWriteSeconds = computeMedian(seconds);
    }

    void startRounds() {
        rounds = CompletableFuture.runAsync(this::runRounds, task -> {
            Thread thread = new Thread(task, "writer-job");
            thread.setDaemon(true);
            thread.start();
        });
    }

    void requestStop() {
        stopped = true;
    }

    /** Waits for the end of the current round. */
    void recordResults(RunRecorder recorder) {
        rounds.join();
        recorder.recordMaximum("writer_job_fsync_seconds", computeMedian(syncSeconds));
        recorder.recordMaximum("writer_job_write_time_ratio", computeMedian(writeSeconds) / idleWriteSeconds);
    }

    private void runRounds() {
        try (RandomAccessFile log =
                new RandomAccessFile(directory.resolve("writer-log").toFile(), "rw")) {
            do {
                for (int count = 0; count < SYNCS_PER_ROUND; count++) {
                    long startNanos = System.nanoTime();
                    log.write(block, 0, 4096);
                    log.getFD().sync();
                    syncSeconds.add((double) (System.nanoTime() - startNanos) / 1e9);
                    Thread.sleep(SYNC_PAUSE_MILLIS);
                }
                writeSeconds.add(measureFileWrite());
            } while (!stopped);
        } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    private double measureFileWrite() throws IOException {
        Path path = directory.resolve("writer-file");
        long startNanos = System.nanoTime();
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            for (long offset = 0; offset < fileBytes; offset += block.length) {
                file.write(block);
            }
        }
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        Files.delete(path);
        return seconds;
    }

    private static double computeMedian(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }
}

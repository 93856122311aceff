package io.spongepool.bench.task;

import com.google.gson.Gson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * A lender's own task: one thread that hashes and updates random blocks of a working set, whose size in bytes is the
 * argument. It answers each input byte with a {@link Progress} line.
 */
public final class OwnTaskMain {
    private static final int BLOCK_WORDS = 512;
    private static final int BLOCKS_PER_POLL = 1000;

    /** Cumulative counts. {@code runQueueNanos} is the time for which the thread was runnable but had no core. */
    public record Progress(long blockCount, long elapsedNanos, long runQueueNanos) {
        public Progress subtract(Progress earlier) {
            return new Progress(
                    blockCount - earlier.blockCount,
                    elapsedNanos - earlier.elapsedNanos,
                    runQueueNanos - earlier.runQueueNanos);
        }

        public double getRate() {
            return (double) blockCount / elapsedNanos;
        }

        /** Returns the rate that the task would have on a core of its own. Stalls and cache misses still lower it. */
        public double getRateWithoutRunQueue() {
            return (double) blockCount / (elapsedNanos - runQueueNanos);
        }
    }

    private OwnTaskMain() {}

    public static void main(String[] arguments) throws IOException {
        long[] words = new long[Math.toIntExact(Long.parseLong(arguments[0]) / Long.BYTES + BLOCK_WORDS)];
        SplittableRandom random = new SplittableRandom(0);
        Gson json = new Gson();
        long startNanos = System.nanoTime();
        ProcessHandle coordinator = ProcessHandle.current().parent().orElseThrow();
        var unused = coordinator.onExit().thenRun(() -> Runtime.getRuntime().halt(0));
        for (long blockCount = 1; ; blockCount++) {
            hashBlock(words, random.nextInt(words.length / BLOCK_WORDS) * BLOCK_WORDS, blockCount);
            if (blockCount % BLOCKS_PER_POLL == 0 && System.in.available() > 0) {
                System.in.read();
                System.out.println(
                        json.toJson(new Progress(blockCount, System.nanoTime() - startNanos, readRunQueueNanos())));
            }
        }
    }

    private static void hashBlock(long[] words, int firstIndex, long seed) {
        long hash = seed;
        for (int index = firstIndex; index < firstIndex + BLOCK_WORDS; index++) {
            hash = Long.rotateLeft((hash ^ words[index]) * 0x9E3779B97F4A7C15L, 31);
            words[index] = hash;
        }
    }

    private static long readRunQueueNanos() throws IOException {
        return Long.parseLong(
                Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ", -1)[1]);
    }
}

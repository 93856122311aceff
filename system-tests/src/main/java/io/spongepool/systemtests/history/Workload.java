package io.spongepool.systemtests.history;

import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** The phases of one task's recorded calls. */
interface Workload {
    /** The rate limit charges each call at least this much, which bounds the size of the history. */
    int MIN_CHARGED_BYTES = 64 << 10;

    /** Writes, at full speed, the files that stay until the task ends. */
    void writeRetainedFiles(CountDownLatch stopSignal);

    void runMixedCalls(long bytesPerSecond, IntSupplier writePercent, CountDownLatch stopSignal)
            throws InterruptedException;

    void readAllFiles();

    /** Returns 1 to {@code maxBytes}: uniform in half of the calls, and log-uniform in the others. */
    static long chooseSize(SplittableRandom random, long maxBytes) {
        return random.nextBoolean()
                ? random.nextLong(maxBytes) + 1
                : (long) Math.pow((double) maxBytes, random.nextDouble());
    }

    static long computeDelayNanos(long byteCount, long bytesPerSecond) {
        return TimeUnit.SECONDS.toNanos(Math.max(byteCount, MIN_CHARGED_BYTES)) / bytesPerSecond;
    }
}

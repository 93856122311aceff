package io.spongepool.bench.task;

import java.util.Arrays;
import java.util.SplittableRandom;

/** New incompressible content for every file, as windows into random bytes, so that it costs no time to produce. */
final class TaskData {
    static final int BLOCK_BYTES = 1 << 20;
    private static final int POOL_BYTES = 4 << 20;

    final byte[] pool = new byte[POOL_BYTES + BLOCK_BYTES];

    TaskData(SplittableRandom random) {
        random.nextBytes(pool);
    }

    /** Returns how many of {@code length} bytes at {@code offset} are contiguous in the pool. */
    static int clipLength(long offset, long length) {
        return (int) Math.min(length, BLOCK_BYTES - offset % BLOCK_BYTES);
    }

    static int getPoolIndex(int fileId, long offset) {
        return new SplittableRandom(((long) fileId << 32) + offset / BLOCK_BYTES).nextInt(POOL_BYTES)
                + (int) (offset % BLOCK_BYTES);
    }

    boolean matches(int fileId, long offset, byte[] actual, int length) {
        int index = getPoolIndex(fileId, offset);
        return Arrays.equals(pool, index, index + length, actual, 0, length);
    }
}

package io.spongepool.bench.task;

import io.spongepool.bench.scenario.TaskSpec;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** New content for every file, as windows into a pool of bytes, so that it costs no time to produce. */
final class TaskData {
    static final int BLOCK_BYTES = 1 << 20;
    private static final int POOL_BYTES = 4 << 20;
    private static final List<String> CATEGORIES = List.of("books", "garden", "kitchen", "music", "sports", "toys");

    final byte[] pool = new byte[POOL_BYTES + BLOCK_BYTES];

    TaskData(SplittableRandom random, TaskSpec.Content content) {
        if (content == TaskSpec.Content.RANDOM) {
            random.nextBytes(pool);
        } else {
            fillWithRows(random);
        }
    }

    /** Rows with a random key, a timestamp, and fields from small vocabularies, as in a log of page views. */
    private void fillWithRows(SplittableRandom random) {
        for (int offset = 0; offset < pool.length; ) {
            byte[] row = (Long.toHexString(random.nextLong()) + "\t" + random.nextLong(1_700_000_000L, 1_700_086_400L)
                            + "\thttps://shop.example/catalog/" + CATEGORIES.get(random.nextInt(CATEGORIES.size()))
                            + "/item?id=" + random.nextInt(100_000_000) + "\t" + random.nextInt(100_000) + "\n")
                    .getBytes(StandardCharsets.US_ASCII);
            System.arraycopy(row, 0, pool, offset, Math.min(row.length, pool.length - offset));
            offset += row.length;
        }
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

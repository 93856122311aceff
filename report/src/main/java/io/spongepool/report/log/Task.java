package io.spongepool.report.log;

import java.time.Instant;

/**
 * A task attempt that has ended. The constructor rejects values that only a corrupt log contains.
 *
 * @param stage the tasks of a job that run the same code: a Spark stage, or the maps or the reducers
 * @param partition what all attempts of one task have in common, unique within the job
 * @param inputBytes the data size from which skew is computed
 */
public record Task(
        String id,
        String stage,
        String partition,
        String host,
        long startMillis,
        long endMillis,
        boolean succeeded,
        long inputBytes,
        Spill spill) {
    private static final long MAX_COUNTER_VALUE = 1L << 50;
    private static final long MIN_TIME_MILLIS =
            Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
    private static final long MAX_TIME_MILLIS =
            Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

    public Task {
        checkTime(startMillis);
        // The end is 0 for some killed tasks, and a clock can be set back.
        endMillis = checkTime(Math.max(startMillis, endMillis));
        checkCounter("input size", inputBytes);
        checkCounter("spill size", spill.spilledBytes());
    }

    public long getDurationMillis() {
        return endMillis - startMillis;
    }

    static long checkTime(long millis) {
        if (millis < MIN_TIME_MILLIS || millis > MAX_TIME_MILLIS) {
            throw new IllegalArgumentException(
                    "timestamp " + millis + " is not in milliseconds between the years 2000 and 2200");
        }
        return millis;
    }

    static void checkCounter(String name, long value) {
        if (value < 0 || value > MAX_COUNTER_VALUE) {
            throw new IllegalArgumentException(name + " " + value + " is out of range");
        }
    }
}

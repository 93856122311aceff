package io.spongepool.report.summary;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.spongepool.report.log.Task;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The spill load over time, with a resolution of one second. Logs do not say when a task spilled, so its bytes are spread
 * evenly over its run time. Memory grows with the seconds in which the load changes, not with the number of tasks.
 */
public final class Timeline {
    private static final long HOUR_SECONDS = 3600;
    private static final int MAX_BUCKET_COUNT = 240;
    private static final int MAX_COARSE_BUCKET_COUNT = 24;
    private static final long[] ROUND_BUCKET_SECONDS = {1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600};

    /**
     * The load in one time interval.
     *
     * @param peakTasks the most spilling tasks that ran at once
     * @param peakBytes the maximum of the final spill sizes of the running tasks, summed
     */
    public record Interval(
            Instant start, Instant end, long spilledBytes, long spongepoolBytes, long peakTasks, long peakBytes) {}

    /** {@code worstHour} is shorter than an hour if {@code whole} is. {@code coarseBuckets} suit a table. */
    public record Summary(
            Interval whole,
            Interval worstHour,
            List<Interval> buckets,
            @JsonIgnore List<Interval> coarseBuckets) {}

    /** A load, or a change of it. */
    private static final class Load {
        long bytesPerSecond;
        long poolBytesPerSecond;
        long taskCount;
        long taskBytes;

        void add(Load other) {
            add(other.bytesPerSecond, other.poolBytesPerSecond, other.taskCount, other.taskBytes);
        }

        void add(long rate, long poolRate, long count, long bytes) {
            bytesPerSecond += rate;
            poolBytesPerSecond += poolRate;
            taskCount += count;
            taskBytes += bytes;
        }
    }

    private final Map<Long, Load> changesBySecond = new HashMap<>();

    void addTask(Task task) {
        // Both ends are rounded down, so that consecutive tasks do not overlap.
        long startSecond = task.startMillis() / 1000;
        long secondCount = Math.max(1, task.endMillis() / 1000 - startSecond);
        long bytes = task.spill().spilledBytes();
        long poolBytes = task.spill().getPoolBytes();
        addLoad(startSecond, secondCount, bytes / secondCount, poolBytes / secondCount, 1, bytes);
        // The remainders go to the first second, so that the timeline's sum is exact.
        addLoad(startSecond, 1, bytes % secondCount, poolBytes % secondCount, 0, 0);
    }

    void addAll(Timeline other) {
        other.changesBySecond.forEach((second, change) -> getChange(second).add(change));
    }

    /** Returns null if no task was added. */
    @Nullable
    Summary summarize() {
        return changesBySecond.isEmpty() ? null : new Steps(changesBySecond).summarize();
    }

    private void addLoad(long startSecond, long secondCount, long rate, long poolRate, long count, long bytes) {
        getChange(startSecond).add(rate, poolRate, count, bytes);
        getChange(startSecond + secondCount).add(-rate, -poolRate, -count, -bytes);
    }

    private Load getChange(long second) {
        return changesBySecond.computeIfAbsent(second, key -> new Load());
    }

    /** The load as a step function: {@code loads[i]} holds from {@code seconds[i]} until {@code seconds[i + 1]}. */
    private static final class Steps {
        private final long[] seconds;
        private final Load[] loads;
        private final long[] cumulativeBytes;

        Steps(Map<Long, Load> changesBySecond) {
            seconds = changesBySecond.keySet().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray();
            loads = changesBySecond.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .map(change -> {
                        Load copy = new Load();
                        copy.add(change.getValue());
                        return copy;
                    })
                    .toArray(Load[]::new);
            cumulativeBytes = new long[seconds.length];
            for (int index = 1; index < seconds.length; index++) {
                loads[index].add(loads[index - 1]);
                cumulativeBytes[index] = cumulativeBytes[index - 1]
                        + loads[index - 1].bytesPerSecond * (seconds[index] - seconds[index - 1]);
            }
        }

        Summary summarize() {
            long first = seconds[0];
            long last = seconds[seconds.length - 1];
            return new Summary(
                    measureInterval(first, last),
                    findWorstHour(first, last),
                    measureBuckets(first, last, MAX_BUCKET_COUNT),
                    measureBuckets(first, last, MAX_COARSE_BUCKET_COUNT));
        }

        /** Buckets are aligned to their width, which can add one to {@code maxCount}. */
        private List<Interval> measureBuckets(long first, long last, int maxCount) {
            long bucketSeconds = Arrays.stream(ROUND_BUCKET_SECONDS)
                    .filter(width -> width * maxCount >= last - first)
                    .findFirst()
                    .orElse(((last - first) / maxCount / HOUR_SECONDS + 1) * HOUR_SECONDS);
            List<Interval> buckets = new ArrayList<>();
            for (long start = first - first % bucketSeconds; start < last; start += bucketSeconds) {
                buckets.add(measureInterval(start, start + bucketSeconds));
            }
            return buckets;
        }

        /** The bytes in a sliding window are piecewise linear, so at their maximum one of its ends is at a step. */
        private Interval findWorstHour(long first, long last) {
            long length = Math.min(HOUR_SECONDS, last - first);
            long start = Arrays.stream(seconds)
                    .flatMap(second -> LongStream.of(second - length, second))
                    .filter(second -> second >= first && second + length <= last)
                    .boxed()
                    .max(Comparator.comparingLong(
                                    (Long second) -> sumBytesBefore(second + length) - sumBytesBefore(second))
                            .thenComparing(Comparator.reverseOrder()))
                    .orElseThrow();
            return measureInterval(start, start + length);
        }

        private long sumBytesBefore(long second) {
            int index = findStep(second);
            return cumulativeBytes[index] + loads[index].bytesPerSecond * (second - seconds[index]);
        }

        private Interval measureInterval(long start, long end) {
            long bytes = 0;
            long poolBytes = 0;
            long peakTasks = 0;
            long peakBytes = 0;
            for (int index = findStep(start); index < seconds.length - 1 && seconds[index] < end; index++) {
                long secondCount = Math.min(end, seconds[index + 1]) - Math.max(start, seconds[index]);
                bytes += loads[index].bytesPerSecond * secondCount;
                poolBytes += loads[index].poolBytesPerSecond * secondCount;
                peakTasks = Math.max(peakTasks, loads[index].taskCount);
                peakBytes = Math.max(peakBytes, loads[index].taskBytes);
            }
            return new Interval(
                    Instant.ofEpochSecond(start), Instant.ofEpochSecond(end), bytes, poolBytes, peakTasks, peakBytes);
        }

        /** Returns the index of the last step at or before {@code second}, or else 0. */
        private int findStep(long second) {
            int index = Arrays.binarySearch(seconds, second);
            return index >= 0 ? index : Math.max(0, -index - 2);
        }
    }
}

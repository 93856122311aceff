package io.spongepool.report.scenario;

import io.spongepool.node.config.Units;
import io.spongepool.report.log.Task;
import io.spongepool.report.scenario.WorkerLoad.JobTask;
import io.spongepool.report.summary.GainModel;
import io.spongepool.report.summary.Timeline.Interval;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Turns the worst hour into a scenario for {@code spongepool bench} that fits one machine. It samples workers, not
 * tasks, which preserves the load on each worker's disk and memory. Thread-safe.
 */
public final class ScenarioBuilder {
    private static final int MAX_WORKER_COUNT = 16;
    /** A full stripe and one more machine. */
    private static final int MIN_WORKER_COUNT = 10;

    // The divisors of the built-in scenario "scaled". Rates are divided by their quotient.
    private static final int SIZE_DIVISOR = 100;
    private static final int TIME_DIVISOR = 10;

    private final Interval hour;
    private final long startMillis;
    private final long lengthMillis;
    private final int taskLimit;
    private final GainModel hardware;
    private final Map<String, WorkerLoad> workersByHost = new HashMap<>();

    /** The scenario has the {@code taskLimit} largest tasks, and on each worker one that stands for the others. */
    public ScenarioBuilder(Interval hour, int taskLimit, GainModel hardware) {
        this.hardware = hardware;
        this.hour = hour;
        this.startMillis = hour.start().toEpochMilli();
        this.lengthMillis = hour.end().toEpochMilli() - startMillis;
        this.taskLimit = taskLimit;
    }

    public synchronized void addTask(String jobId, Task task) {
        // The hour's bounds are rounded down to seconds, so it may end up to a second before its last task.
        long overlapMillis = Math.min(task.endMillis(), startMillis + lengthMillis + 999)
                - Math.max(task.startMillis(), startMillis);
        if (overlapMillis < 0) {
            return;
        }
        WorkerLoad worker = workersByHost.computeIfAbsent(task.host(), host -> new WorkerLoad(host, taskLimit));
        // A task counts whole or not at all, because its size determines the tiers that it reaches.
        if (task.spill().spilledBytes() > 0 && 2 * overlapMillis >= getReplayMillis(task)) {
            worker.addTask(new JobTask(jobId, task));
        }
    }

    public synchronized String formatScenario() {
        List<WorkerLoad> workers = workersByHost.values().stream()
                .sorted(Comparator.comparingLong((WorkerLoad worker) -> -worker.getSpilledBytes())
                        .thenComparing(WorkerLoad::getHost))
                .toList();
        int sampleSize = Math.min(MAX_WORKER_COUNT, workers.size());
        List<WorkerLoad> sample = IntStream.range(0, sampleSize)
                .mapToObj(index -> workers.get(index * workers.size() / sampleSize))
                .toList();
        List<JobTask> largestTasks = sample.stream()
                .flatMap(worker -> worker.getLargestTasks().stream())
                .sorted(WorkerLoad.LARGEST_FIRST)
                .limit(taskLimit)
                .toList();
        long originMillis = largestTasks.stream()
                .mapToLong(entry -> getReplayStartMillis(entry.task()))
                .reduce(startMillis, Math::min);
        StringBuilder text = new StringBuilder(formatHeader(sample, workers));
        for (int index = 0; index < sampleSize; index++) {
            WorkerLoad worker = sample.get(index);
            List<JobTask> tasks = largestTasks.stream()
                    .filter(entry -> entry.task().host().equals(worker.getHost()))
                    .toList();
            appendWorker(text, String.format(Locale.ROOT, "worker-%02d", index + 1), worker, tasks, originMillis);
        }
        if (sampleSize < MIN_WORKER_COUNT) {
            text.append("\n# The logs name too few workers to lend to each other, so these idle ones are assumed.\n")
                    .append("nodes.idle-workers.count = " + (MIN_WORKER_COUNT - sampleSize) + "\n");
        }
        if (!hasMeasurableSpill()) {
            text.append(
                    "\n# Every spill fits in the page cache, so a ratio of spill times would be noise.\nheadline = false\n");
        }
        return text.toString();
    }

    public synchronized boolean hasMeasurableSpill() {
        return workersByHost.values().stream()
                .flatMap(worker -> worker.getLargestTasks().stream())
                .anyMatch(task -> task.getBytes() > hardware.cacheBytes());
    }

    private String formatHeader(List<WorkerLoad> sample, List<WorkerLoad> workers) {
        return String.format(
                Locale.ROOT,
                """
            # The worst hour of spills, %s to %s, for 'spongepool bench'.
            # Sizes are divided by 100, and rates and times by 10.
            #
            # The load is an estimate: %,d of the %,d workers that ran tasks, at even steps from the most spills to the fewest.
            # They spill %s each; the mean of all is %s. Each task writes its bytes and reads them back once, at an even pace.
            extends = scaled

            # Logs do not describe the workers, so these are assumptions. Replace them with your own values, scaled.
            # 10 GiB of idle memory, and the rates of --disk-rate and --link-rate:
            nodes.memory = 102 MiB
            nodes.disks = 1
            nodes.disk-rate = %d B/s
            nodes.link-rate = %d B/s
            """,
                hour.start(),
                hour.end(),
                sample.size(),
                workers.size(),
                formatMeanBytes(sample),
                formatMeanBytes(workers),
                Math.max(1, hardware.diskRate() * TIME_DIVISOR / SIZE_DIVISOR),
                Math.max(1, hardware.linkRate() * TIME_DIVISOR / SIZE_DIVISOR));
    }

    private void appendWorker(
            StringBuilder text, String group, WorkerLoad worker, List<JobTask> tasks, long originMillis) {
        text.append("\n# " + sanitizeComment(worker.getHost()) + "\nnodes." + group + ".count = 1\n");
        long otherBytes = worker.getSpilledBytes();
        for (int index = 0; index < tasks.size(); index++) {
            JobTask entry = tasks.get(index);
            text.append(
                    "# " + sanitizeComment(entry.jobId() + " " + entry.task().id()) + ": "
                            + Units.formatSize(entry.getBytes()) + "\n");
            appendTask(
                    text,
                    "tasks." + group + "-task-" + (index + 1),
                    group,
                    entry.getBytes(),
                    getReplayStartMillis(entry.task()) - originMillis,
                    getReplayMillis(entry.task()));
            otherBytes -= entry.getBytes();
        }
        long otherCount = worker.getTaskCount() - tasks.size();
        if (otherCount > 0) {
            String prefix = "tasks." + group + "-others";
            text.append("# Smaller tasks: " + otherCount + " with " + Units.formatSize(otherBytes)
                    + " in all, as one of their mean size that repeats\n");
            appendTask(
                    text,
                    prefix,
                    group,
                    otherBytes / otherCount,
                    startMillis - originMillis,
                    lengthMillis / otherCount);
            // A repetition that has started is completed, so the limit lies within the last one.
            text.append(
                    prefix + ".repeat-for = " + (lengthMillis - lengthMillis / otherCount / 2) / TIME_DIVISOR + "ms\n");
        }
    }

    private static void appendTask(
            StringBuilder text, String prefix, String group, long bytes, long offsetMillis, long durationMillis) {
        long scaledBytes = Math.max(1, bytes / SIZE_DIVISOR);
        // The rate applies to the writes and to the reads, which together take the task's run time.
        long bytesPerSecond = (long) Math.ceil(2000.0 * scaledBytes * TIME_DIVISOR / Math.max(1, durationMillis));
        text.append(prefix + ".nodes = " + group + "\n")
                .append(prefix + ".size = " + scaledBytes + "\n")
                .append(prefix + ".run-size = 20 MiB\n")
                .append(prefix + ".start = " + offsetMillis / TIME_DIVISOR + "ms\n")
                .append(prefix + ".compute-rate = " + bytesPerSecond + " B/s\n");
    }

    /** A task that ran for longer than the hour is compressed to it, which bounds the benchmark's duration. */
    private long getReplayMillis(Task task) {
        return Math.min(task.getDurationMillis(), lengthMillis);
    }

    private long getReplayStartMillis(Task task) {
        return Math.max(task.startMillis(), Math.min(startMillis, task.endMillis() - lengthMillis));
    }

    private static String formatMeanBytes(List<WorkerLoad> workers) {
        return Units.formatSize(
                workers.stream().mapToLong(WorkerLoad::getSpilledBytes).sum() / Math.max(1, workers.size()));
    }

    /** Text from a log must not add a key, because the benchmark runs the value of {@code job.command} as root. */
    private static String sanitizeComment(String text) {
        return text.replaceAll("[^\\w .:-]", "?");
    }
}

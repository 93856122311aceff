package io.spongepool.report.summary;

import io.spongepool.report.log.Job;
import io.spongepool.report.log.JobLog;
import io.spongepool.report.log.Spill;
import io.spongepool.report.log.Task;
import io.spongepool.report.summary.Report.JobRow;
import io.spongepool.report.summary.Report.TaskRow;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Accumulates the tasks of one job, and retains only those that spilled most. */
final class JobSummary {
    /** Also the skew of a task that has all of its stage's input. */
    private static final double MAX_SKEW = 1000;

    /** Sums over a stage's successful attempts. */
    private record Stage(long taskCount, long inputBytes, long durationMillis) {
        static final Stage EMPTY = new Stage(0, 0, 0);

        Stage plus(Task task, int sign) {
            return new Stage(
                    taskCount + sign,
                    inputBytes + sign * task.inputBytes(),
                    durationMillis + sign * task.getDurationMillis());
        }
    }

    private final Map<String, Stage> stages = new HashMap<>();
    private final GainModel gainModel;
    private final Map<String, StageDuration> durationsByStage = new HashMap<>();
    private final Set<String> hosts = new TreeSet<>();
    private final Timeline timeline = new Timeline();
    private final TopList<Task> largestTasks;
    private Spill spill = Spill.NONE;
    private long taskCount;
    private long spillingTaskCount;

    JobSummary(int taskLimit, GainModel gainModel) {
        this.gainModel = gainModel;
        largestTasks = new TopList<>(
                taskLimit,
                Comparator.comparingLong((Task task) -> -task.spill().spilledBytes())
                        .thenComparing(Task::id));
    }

    void addTask(Task task) {
        taskCount++;
        spill = spill.plus(task.spill());
        if (task.succeeded()) {
            stages.put(
                    task.stage(), stages.getOrDefault(task.stage(), Stage.EMPTY).plus(task, 1));
            durationsByStage
                    .computeIfAbsent(task.stage(), stage -> new StageDuration())
                    .addTask(task, gainModel);
        }
        if (task.spill().spilledBytes() > 0) {
            spillingTaskCount++;
            hosts.add(task.host().intern());
            timeline.addTask(task);
            largestTasks.add(task);
        }
    }

    Timeline getTimeline() {
        return timeline;
    }

    List<TaskRow> createTaskRows(Job job) {
        List<Task> tasks = largestTasks.toSortedList();
        Map<String, Task> successfulAttempts = tasks.stream()
                .filter(Task::succeeded)
                .collect(Collectors.toMap(Task::partition, task -> task, (first, second) -> first));
        return tasks.stream()
                .map(task ->
                        createTaskRow(job, task, task.succeeded() ? task : successfulAttempts.get(task.partition())))
                .toList();
    }

    /** {@code taskRows} is the result of {@link #createTaskRows}. */
    JobRow createJobRow(Job job, JobLog log, List<TaskRow> taskRows) {
        TaskRow largest = taskRows.isEmpty() ? null : taskRows.get(0);
        Spill largestSpill = largest == null ? Spill.NONE : largest.spill();
        return new JobRow(
                job,
                taskCount,
                spillingTaskCount,
                spill,
                largestSpill.spilledBytes(),
                largestSpill.estimatedBytes() > 0,
                largest == null ? null : largest.dataSkew(),
                largest == null ? null : largest.timeSkew(),
                estimateSavedMillis(job),
                List.copyOf(hosts),
                log.getLastFile().toString());
    }

    /** Stages can overlap, so a job on local files saves at most its run time. */
    private long estimateSavedMillis(Job job) {
        long savedMillis = durationsByStage.values().stream()
                .mapToLong(StageDuration::estimateSavedMillis)
                .sum();
        return spill.getPoolBytes() > 0
                ? savedMillis
                : Math.min(savedMillis, Duration.between(job.start(), job.end()).toMillis());
    }

    /** The stage's mean excludes {@code successfulAttempt} of {@code task}, which would dominate it in a small stage. */
    private TaskRow createTaskRow(Job job, Task task, @Nullable Task successfulAttempt) {
        Stage stage = stages.getOrDefault(task.stage(), Stage.EMPTY);
        Stage others = successfulAttempt == null ? stage : stage.plus(successfulAttempt, -1);
        return new TaskRow(
                task.id(),
                job.id(),
                job.name(),
                task.host(),
                task.succeeded(),
                Instant.ofEpochMilli(task.startMillis()),
                task.getDurationMillis(),
                task.spill(),
                computeSkew(task.inputBytes(), others.inputBytes, others.taskCount),
                computeSkew(task.getDurationMillis(), others.durationMillis, others.taskCount));
    }

    private static @Nullable Double computeSkew(long value, long otherSum, long otherCount) {
        return otherCount == 0 || (value == 0 && otherSum == 0)
                ? null
                : Math.round(100 * Math.min(MAX_SKEW, (double) value * otherCount / otherSum)) / 100.0;
    }
}

package io.spongepool.report.summary;

import io.spongepool.report.log.Job;
import io.spongepool.report.log.JobLog;
import io.spongepool.report.log.Spill;
import io.spongepool.report.log.Task;
import io.spongepool.report.summary.Report.JobRow;
import io.spongepool.report.summary.Report.TaskRow;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Accumulates the tasks of one job, and retains only those that spilled most. */
final class JobSummary {
    /** Sums over a stage's successful attempts. */
    private static final class Stage {
        long taskCount;
        long inputBytes;
        long durationMillis;
    }

    private final Map<String, Stage> stages = new HashMap<>();
    private final Timeline timeline = new Timeline();
    private final TopList<Task> largestTasks;
    private Spill spill = Spill.NONE;
    private long taskCount;
    private long spillingTaskCount;

    JobSummary(int taskLimit) {
        largestTasks = new TopList<>(
                taskLimit,
                Comparator.comparingLong((Task task) -> -task.spill().spilledBytes())
                        .thenComparing(Task::id));
    }

    void addTask(Task task) {
        taskCount++;
        spill = spill.plus(task.spill());
        if (task.succeeded()) {
            Stage stage = stages.computeIfAbsent(task.stage(), name -> new Stage());
            stage.taskCount++;
            stage.inputBytes += task.inputBytes();
            stage.durationMillis += task.getDurationMillis();
        }
        if (task.spill().spilledBytes() > 0) {
            spillingTaskCount++;
            timeline.addTask(task);
            largestTasks.add(task);
        }
    }

    Timeline getTimeline() {
        return timeline;
    }

    List<TaskRow> createTaskRows(Job job) {
        return largestTasks.toSortedList().stream()
                .map(task -> createTaskRow(job, task))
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
                log.getLastFile().toString());
    }

    private TaskRow createTaskRow(Job job, Task task) {
        Stage stage = stages.getOrDefault(task.stage(), new Stage());
        return new TaskRow(
                task.id(),
                job.id(),
                job.name(),
                task.host(),
                task.succeeded(),
                Instant.ofEpochMilli(task.startMillis()),
                task.getDurationMillis(),
                task.spill(),
                computeSkew(task.inputBytes(), stage.inputBytes, stage.taskCount),
                computeSkew(task.getDurationMillis(), stage.durationMillis, stage.taskCount));
    }

    private static @Nullable Double computeSkew(long value, long sum, long count) {
        return sum == 0 ? null : Math.round(100.0 * value * count / sum) / 100.0;
    }
}

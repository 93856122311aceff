package io.spongepool.report.summary;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.spongepool.report.log.Job;
import io.spongepool.report.log.Spill;
import io.spongepool.report.log.Warning;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of every output format. Component names are the JSON fields, which docs/report.md describes.
 *
 * @param timeline null if no task spilled
 * @param jobs all jobs, in descending order of spilled bytes
 * @param tasks the tasks that spilled most, in the same order
 * @param otherTasks the largest tasks of each job and of each host that are not in {@code tasks}
 */
public record Report(
        Totals totals,
        Timeline.@Nullable Summary timeline,
        List<JobRow> jobs,
        List<TaskRow> tasks,
        List<TaskRow> otherTasks,
        GainModel gainModel,
        List<Warning> warnings) {
    public record Totals(
            int jobCount,
            long spillingJobCount,
            long spongepoolJobCount,
            long taskCount,
            long spillingTaskCount,
            @JsonUnwrapped Spill spill,
            long estimatedSavedMillis) {}

    /** {@code dataSkew} and {@code timeSkew} are those of the task that spilled most. {@code hosts} ran its spilling tasks. */
    public record JobRow(
            @JsonUnwrapped Job job,
            long taskCount,
            long spillingTaskCount,
            @JsonUnwrapped Spill spill,
            long largestTaskBytes,
            boolean largestTaskEstimated,
            @Nullable Double dataSkew,
            @Nullable Double timeSkew,
            long estimatedSavedMillis,
            List<String> hosts,
            String file) {}

    /** A skew is the task's input size or duration over the mean of its stage's other tasks; null if unknown. */
    public record TaskRow(
            String id,
            String jobId,
            String jobName,
            String host,
            boolean succeeded,
            Instant start,
            long durationMillis,
            @JsonUnwrapped Spill spill,
            @Nullable Double dataSkew,
            @Nullable Double timeSkew) {}
}

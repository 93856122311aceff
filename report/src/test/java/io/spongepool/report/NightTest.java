package io.spongepool.report;

import static io.spongepool.report.ReportRun.runReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.spongepool.report.NightGenerator.PlannedTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the report of a synthetic night with figures that are computed from its plan, second by second. */
class NightTest {
    private static final int JOB_COUNT = 120;
    private static final long FIRST_SECOND =
            Instant.parse("2026-03-14T19:00:00Z").getEpochSecond();
    private static final int SECOND_COUNT = 14 * 3600;

    @TempDir
    static Path logDirectory;

    private static List<PlannedTask> tasks;
    private static ReportRun run;

    @BeforeAll
    static void generateNight() throws IOException {
        tasks = new NightGenerator().writeLogs(logDirectory, JOB_COUNT, 10, 200);
        run = runReport("--json", "--threads=4", logDirectory);
    }

    @Test
    void sumsAllTasks() throws IOException {
        assertThat(run.exitCode()).as(run.errorOutput()).isZero();
        assertThat(run.getTotal("job_count")).isEqualTo(JOB_COUNT);
        assertThat(run.getTotal("task_count")).isEqualTo(tasks.size());
        assertThat(run.getTotal("spilled_bytes"))
                .isEqualTo(tasks.stream().mapToLong(PlannedTask::spillBytes).sum());
    }

    @Test
    void listsTheLargestThousandTasks() throws IOException {
        assertThat(run.getRows("tasks"))
                .extracting(task -> task.required("spilled_bytes").asLong())
                .hasSize(1000)
                .isEqualTo(tasks.stream()
                        .map(PlannedTask::spillBytes)
                        .sorted(Comparator.reverseOrder())
                        .limit(1000)
                        .toList());
    }

    @Test
    void computesBucketsAndWorstHour() throws IOException {
        double[] bytes = new double[SECOND_COUNT];
        long[] taskCounts = new long[SECOND_COUNT];
        for (PlannedTask task : tasks) {
            int start = (int) (task.startMillis() / 1000 - FIRST_SECOND);
            int end = (int) (task.endMillis() / 1000 - FIRST_SECOND);
            for (int second = start; second < end && task.spillBytes() > 0; second++) {
                bytes[second] += (double) task.spillBytes() / (end - start);
                taskCounts[second]++;
            }
        }
        double windowBytes = 0;
        double worstBytes = 0;
        for (int second = 0; second < SECOND_COUNT; second++) {
            windowBytes += bytes[second] - (second < 3600 ? 0 : bytes[second - 3600]);
            worstBytes = Math.max(worstBytes, windowBytes);
        }
        JsonNode timeline = run.parseJson().required("timeline");

        long bucketBytes = 0;
        for (JsonNode bucket : timeline.required("buckets")) {
            int start = getSecondIndex(bucket, "start");
            int end = getSecondIndex(bucket, "end");
            assertThat(bucket.required("spilled_bytes").asDouble())
                    .isCloseTo(Arrays.stream(bytes, start, end).sum(), withinPercentage(0.01));
            assertThat(bucket.required("peak_tasks").asLong())
                    .isEqualTo(Arrays.stream(taskCounts, start, end).max().orElseThrow());
            bucketBytes += bucket.required("spilled_bytes").asLong();
        }
        assertThat(bucketBytes).isEqualTo(run.getTotal("spilled_bytes"));
        JsonNode worstHour = timeline.required("worst_hour");
        assertThat(worstHour.required("spilled_bytes").asDouble()).isCloseTo(worstBytes, withinPercentage(0.001));
        assertThat(getSecondIndex(worstHour, "end") - getSecondIndex(worstHour, "start"))
                .isEqualTo(3600);
        assertThat(timeline.at("/whole/spongepool_bytes").asLong())
                .isPositive()
                .isEqualTo(
                        run.parseJson().at("/totals/spongepool/spilled_bytes").asLong());
    }

    @Test
    void givesTheSameResultOnOneThread() {
        assertThat(runReport("--json", "--threads=1", logDirectory).output()).isEqualTo(run.output());
    }

    @Test
    void splitsJobsByStartTime() throws IOException {
        ReportRun before = runReport("--json", "--until=2026-03-15T01:00Z", logDirectory);
        ReportRun after = runReport("--json", "--since", " 2026-03-15 02:00:00+01:00 ", logDirectory);

        assertThat(before.getTotal("job_count") + after.getTotal("job_count")).isEqualTo(JOB_COUNT);
        assertThat(after.getRows("jobs"))
                .allSatisfy(
                        job -> assertThat(Instant.parse(job.required("start").asText()))
                                .isAfterOrEqualTo("2026-03-15T01:00:00Z"));
    }

    private static int getSecondIndex(JsonNode interval, String field) {
        return (int) (Instant.parse(interval.required(field).asText()).getEpochSecond() - FIRST_SECOND);
    }
}

package io.spongepool.report;

import static io.spongepool.report.ReportRun.runReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.spongepool.report.NightGenerator.PlannedTask;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

    @Test
    void writesWorstHourOfSampledWorkersAsScenario(@TempDir Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve("scenario.properties");
        runReport("--scenario", file, "--scenario-tasks=5", logDirectory);
        String text = Files.readString(file);
        Properties scenario = new Properties();
        scenario.load(new StringReader(text));
        long startMillis = Instant.parse(
                        run.parseJson().at("/timeline/worst_hour/start").asText())
                .toEpochMilli();
        long endMillis = startMillis + 3_600_000;
        Map<String, List<PlannedTask>> tasksByHost = tasks.stream()
                .filter(task -> task.spillBytes() > 0
                        && (task.startMillis() + task.endMillis()) / 2 >= startMillis
                        && (task.startMillis() + task.endMillis()) / 2 <= endMillis)
                .collect(Collectors.groupingBy(PlannedTask::host));

        assertThat(scenario.stringPropertyNames())
                .filteredOn(key -> key.endsWith(".count"))
                .hasSize(16);
        assertThat(scenario.stringPropertyNames())
                .filteredOn(key -> key.matches(".*-task-\\d+\\.size"))
                .hasSize(5);
        List<MatchResult> workers = Pattern.compile("# (\\S+)\nnodes\\.(worker-\\d+)")
                .matcher(text)
                .results()
                .toList();
        assertThat(workers)
                .hasSize(16)
                .allSatisfy(worker -> assertThat(100 * sumReplayedBytes(scenario, worker.group(2)))
                        .isCloseTo(
                                sumBytes(tasksByHost.getOrDefault(worker.group(1), List.of())),
                                withinPercentage(0.01)));
        List<PlannedTask> busiestTasks =
                Collections.max(tasksByHost.values(), Comparator.comparingLong(NightTest::sumBytes));
        PlannedTask largest = Collections.max(busiestTasks, Comparator.comparingLong(PlannedTask::spillBytes));
        assertThat(getNumber(scenario, "tasks.worker-01-task-1.size")).isEqualTo(largest.spillBytes() / 100);
        assertThat(computeRunMillis(scenario, "tasks.worker-01-task-1"))
                .isCloseTo((largest.endMillis() - largest.startMillis()) / 10.0, withinPercentage(0.01));
    }

    /** Repeats a task as the benchmark does, assuming that it is never blocked. */
    private static long sumReplayedBytes(Properties scenario, String group) {
        return scenario.stringPropertyNames().stream()
                .filter(key ->
                        key.endsWith(".nodes") && scenario.getProperty(key).equals(group))
                .map(key -> key.substring(0, key.lastIndexOf('.')))
                .mapToLong(task -> getNumber(scenario, task + ".size")
                        * (1 + (long) (getNumber(scenario, task + ".repeat-for") / computeRunMillis(scenario, task))))
                .sum();
    }

    private static double computeRunMillis(Properties scenario, String task) {
        return 2000.0 * getNumber(scenario, task + ".size") / getNumber(scenario, task + ".compute-rate");
    }

    private static long getNumber(Properties scenario, String key) {
        return Long.parseLong(scenario.getProperty(key, "0").replaceAll("\\D", ""));
    }

    private static long sumBytes(List<PlannedTask> plannedTasks) {
        return plannedTasks.stream().mapToLong(PlannedTask::spillBytes).sum();
    }

    private static int getSecondIndex(JsonNode interval, String field) {
        return (int) (Instant.parse(interval.required(field).asText()).getEpochSecond() - FIRST_SECOND);
    }
}

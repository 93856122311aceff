package io.spongepool.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.agent.AbstractAgentTest;
import io.spongepool.agent.JobBarrier;
import io.spongepool.agent.JobProcess;
import io.spongepool.agent.Payloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The tests that run on both release lines of Flink. */
abstract class AbstractFlinkTest extends AbstractAgentTest {
    private static final Map<List<String>, List<String>> STOCK_RESULTS_BY_JARS = new ConcurrentHashMap<>();

    private final int javaVersion;

    AbstractFlinkTest(int javaVersion) {
        this.javaVersion = javaVersion;
    }

    @Override
    protected JobProcess startBarrierJob(List<String> jvmOptions) throws IOException {
        Path directory = createJobDirectory();
        return createRuntime().startJob(directory, jvmOptions, "sort", directory.toString(), "false");
    }

    @Override
    protected List<String> computeBarrierJobResults() {
        return List.of(Long.toString(Payloads.computeDescendingDigest(FlinkJobs.SORT_ROW_COUNT)));
    }

    /** Returns the prefix of the directory, because the files have random names. */
    @Override
    protected String getLocalSpillPrefix() {
        return "flink-io-";
    }

    @Override
    protected List<Path> findLocalSpills(JobProcess job) throws IOException {
        List<Path> directories = job.findFiles(getLocalSpillPrefix());
        assertThat(directories).hasSize(1);
        try (Stream<Path> files = Files.list(directories.get(0))) {
            return files.toList();
        }
    }

    @Override
    protected String getSpillReaderClassName() {
        return "org/apache/flink/table/runtime/util/ResettableExternalBuffer";
    }

    @Override
    protected void assertOutcomeOfFailedAttempt(JobProcess job) throws IOException {
        assertThat(job.waitForResults()).isEqualTo(computeBarrierJobResults());
        assertThat(job.findLogLines(" files to Spongepool"))
                .hasSize(2)
                .last()
                .asString()
                .contains("attempt 1");
    }

    @Test
    void runsQueriesThroughLenderCrashAndNodeRestart() throws IOException {
        List<String> stockResults = getStockResults();
        try (JobProcess job = startQueries(createRuntime(), getAgentOptions())) {
            job.waitForBarrier();
            assertThat(findLocalSpills(job)).isEmpty();
            findFullestLender().kill();
            getOwner().kill();
            job.releaseBarrier();
            getOwner().start();

            assertAllQueriesUsedPool(job, stockResults);
            assertThat(job.findLogLines("Spongepool could not")).isEmpty();
            assertThat(getOwner().getMetric("REBUILT_BYTES_TOTAL")).isPositive();
            assertClusterIsEmpty();
        }
    }

    @Test
    void rerunsQueriesThatLoseData() throws IOException {
        List<String> stockResults = getStockResults();
        try (JobProcess job = startQueries(createRuntime(), getAgentOptions())) {
            job.waitForBarrier();
            eraseOwner();
            job.releaseBarrier();

            assertAllQueriesUsedPool(job, stockResults);
            for (String name : SpillingQueries.QUERIES.keySet()) {
                assertThat(job.findLogLines("Job " + name + " ("))
                        .as(name)
                        .anyMatch(line -> line.contains("RUNNING to RESTARTING"));
            }
            assertClusterIsEmpty();
        }
    }

    @Test
    void commitsNothingWhenAnOperatorIgnoresTheLoss() throws IOException {
        Path directory = createJobDirectory();
        try (JobProcess job =
                createRuntime().startJob(directory, getAgentOptions(), "ignore-loss", directory.toString())) {
            job.waitForBarrier();
            eraseLentMemory();
            job.releaseBarrier();

            assertThat(job.waitForResults()).containsExactly(Integer.toString(IgnoredLossJob.BLOCK_COUNT));
            assertThat(job.findLogLines("Ignoring java.io.IOException: Spongepool could not read"))
                    .hasSize(1);
        }
    }

    /** The job allows one restart. */
    @Test
    void survivesThreeLossesAndThenUsesLocalDisk() throws IOException {
        Path directory = createJobDirectory();
        List<Path> barriers = new ArrayList<>();
        for (int attemptNumber = 0; attemptNumber < 4; attemptNumber++) {
            barriers.add(Files.createDirectory(directory.resolve("attempt-" + attemptNumber)));
        }
        try (JobProcess job =
                createRuntime().startJob(directory, getAgentOptions(), "sort", directory.toString(), "true")) {
            for (Path barrier : barriers) {
                job.waitUntil(() -> JobBarrier.isReached(barrier));
                assertThat(findLocalSpills(job).isEmpty()).isEqualTo(!barrier.endsWith("attempt-3"));
                eraseOwner();
                JobBarrier.releaseTasks(barrier);
            }

            assertThat(job.waitForResults()).isEqualTo(computeBarrierJobResults());
            assertThat(job.readValues("COUNTER sort spongepool."))
                    .containsExactly("FALLBACK_LAST_ATTEMPT 1", "FALLBACK_TASKS 1");
        }
    }

    final FlinkRuntime createRuntime() throws IOException {
        return createRuntime(FlinkJobs.class);
    }

    final FlinkRuntime createRuntime(Class<?> jobClass) throws IOException {
        return new FlinkRuntime(createJobDirectory(), getPatchDirectory(), readEngineJars(), javaVersion, jobClass);
    }

    /** Runs the queries on another version, without faults. */
    final void verifyVersion(String flinkVersion, int otherJavaVersion) throws IOException {
        Path directory = createJobDirectory();
        FlinkRuntime runtime = new FlinkRuntime(
                directory,
                getPatchDirectory(),
                FlinkRuntime.resolveJars(directory, flinkVersion),
                otherJavaVersion,
                FlinkJobs.class);
        List<String> stockResults = getStockResults();
        try (JobProcess job = startQueries(runtime, getAgentOptions())) {
            job.releaseBarrier();
            assertAllQueriesUsedPool(job, stockResults);
            assertClusterIsEmpty();
        }
    }

    /** Loses every file of every task, also those that are still being written. */
    private void eraseOwner() throws IOException {
        getOwner().killAndEraseData();
        getOwner().start();
    }

    private JobProcess startQueries(FlinkRuntime runtime, List<String> agentOptions) throws IOException {
        Path directory = createJobDirectory();
        int slotCount = SpillingQueries.QUERIES.size() + 2;
        List<String> options = new ArrayList<>(agentOptions);
        options.add("-Dflink.taskmanager.numberOfTaskSlots=" + slotCount);
        options.add("-Dflink.taskmanager.memory.managed.size=" + 24 * slotCount + "m");
        options.add("-Dflink.taskmanager.memory.network.min=256m");
        options.add("-Dflink.taskmanager.memory.network.max=256m");
        return runtime.startJob(directory, options, "queries", directory.toString());
    }

    private List<String> getStockResults() throws IOException {
        synchronized (getClass()) {
            List<String> jars = readEngineJars();
            if (!STOCK_RESULTS_BY_JARS.containsKey(jars)) {
                try (JobProcess job = startQueries(createRuntime(), List.of())) {
                    job.releaseBarrier();
                    STOCK_RESULTS_BY_JARS.put(jars, job.waitForResults());
                }
            }
            return STOCK_RESULTS_BY_JARS.get(jars);
        }
    }

    private static void assertAllQueriesUsedPool(JobProcess job, List<String> stockResults) throws IOException {
        assertThat(job.waitForResults()).hasSize(SpillingQueries.QUERIES.size()).isEqualTo(stockResults);
        for (String name : SpillingQueries.QUERIES.keySet()) {
            assertThat(job.readValues("COUNTER " + name + " spongepool.SPILLED_BYTES "))
                    .as("spilled bytes of %s", name)
                    .singleElement()
                    .matches(bytes -> Long.parseLong(bytes) > 10 << 20);
        }
        assertThat(job.readValues("COUNTER ")).noneMatch(counter -> counter.contains("FALLBACK"));
    }
}

package io.spongepool.spark;

import static io.spongepool.spark.SparkRuntime.SPILL_THRESHOLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.adapter.MavenArtifacts;
import io.spongepool.agent.AbstractAgentTest;
import io.spongepool.agent.JobCompiler;
import io.spongepool.agent.JobProcess;
import io.spongepool.agent.Payloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs jobs on a standalone Spark cluster whose executor is a separate process with the agent. */
abstract class AbstractSparkTest extends AbstractAgentTest {
    private static final List<List<String>> OPERATOR_SETTINGS = List.of(
            // RDD spills of 20,000 records end exactly at a batch boundary. Shuffle spills merge by transferTo.
            List.of(SPILL_THRESHOLD + 19_999, "shuffle.sync=true"),
            // Shuffle spills merge through streams.
            List.of(
                    "io.encryption.enabled=true",
                    "io.compression.codec=zstd",
                    "serializer=org.apache.spark.serializer.KryoSerializer"));

    private int javaVersion;
    private SparkRuntime runtime;

    AbstractSparkTest(int javaVersion) {
        this.javaVersion = javaVersion;
    }

    @Test
    void redirectsLargePartitionFiles() throws IOException {
        verifyLargeShuffle("shuffle.sync=true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"io.encryption.enabled=true", "file.transferTo=false"})
    @Tag("long")
    void redirectsLargePartitionFilesWithSetting(String setting) throws IOException {
        verifyLargeShuffle(setting);
    }

    private void verifyLargeShuffle(String setting) throws IOException {
        List<String> settings = List.of("shuffle.sort.bypassMergeThreshold=200", "task.maxFailures=2", setting);
        try (JobProcess stock = startJob("large-shuffle", List.of(), settings);
                JobProcess job = startJob("large-shuffle", getAgentOptions(), settings)) {
            assertThat(job.waitForResults()).isEqualTo(stock.waitForResults());
            assertThat(job.findLogLines("Spongepool is")).isEmpty();
            assertThat(job.findLogLines("Lost task")).isEmpty();
            assertThat(job.findLogLines(" in 2 files to Spongepool")).hasSize(1);
            assertThat(verifyStoredBytes(job)).isGreaterThan(290L << 20);
            assertThat(readSpilledBytes(job)).isZero();
            assertClusterIsEmpty();
        }
    }

    static List<List<String>> listSettings() {
        return OPERATOR_SETTINGS;
    }

    @ParameterizedTest
    @MethodSource("listSettings")
    void matchesStockResultsAndAccountsForEveryByte(List<String> settings) throws IOException {
        Path eventDirectory = createJobDirectory();
        List<String> driverSettings = new ArrayList<>(settings);
        driverSettings.addAll(getAgentOptions());
        driverSettings.addAll(List.of(
                "eventLog.enabled=true",
                "eventLog.compress=false",
                "eventLog.rolling.enabled=false",
                "eventLog.dir=" + eventDirectory));
        try (JobProcess stock = startJob("operators", List.of(), settings);
                JobProcess job = startJob("operators", getAgentOptions(), driverSettings)) {
            stock.releaseBarrier();
            job.waitForBarrier();
            // The executor is still running, so its tasks have ended their own sessions.
            assertClusterIsEmpty();
            job.releaseBarrier();

            assertThat(job.waitForResults()).isEqualTo(stock.waitForResults());
            assertThat(job.findLogLines("Spongepool is")).isEmpty();
            assertThat(readSpilledBytes(job))
                    .isPositive()
                    .isEqualTo(verifyStoredBytes(job))
                    .isEqualTo(readSpilledBytes(stock))
                    .isEqualTo(sumTaskUpdates(eventDirectory, "SPILLED_BYTES"))
                    .isEqualTo(sumTaskUpdates(eventDirectory, "(?:LOCAL|REMOTE)_(?:MEMORY|DISK)_BYTES"));
            assertThat(sumTaskUpdates(eventDirectory, "BLOCKED_MILLIS")).isPositive();
            assertThat(sumTaskUpdates(eventDirectory, "BYPASSED_BYTES")).isZero();
            assertThat(job.findLogLines("expects to spill")).isNotEmpty();
        }
    }

    private static long sumTaskUpdates(Path eventDirectory, String counterPattern) throws IOException {
        Pattern update = Pattern.compile("\"Name\":\"spongepool\\." + counterPattern + "\",\"Update\":\"(\\d+)\"");
        try (var logs = Files.newDirectoryStream(eventDirectory, "app-*")) {
            return update.matcher(Files.readString(logs.iterator().next()))
                    .results()
                    .mapToLong(match -> Long.parseLong(match.group(1)))
                    .sum();
        }
    }

    static Stream<List<String>> listLowMemorySettings() {
        return Stream.of(
                List.of("io.compression.codec=snappy", "unsafe.sorter.spill.merge.factor=3"),
                List.of("io.compression.codec=lzf", "shuffle.unsafe.fastMergeEnabled=false"),
                List.of(
                        "shuffle.compress=false",
                        "shuffle.spill.compress=false",
                        "unsafe.sorter.spill.read.ahead.enabled=false"));
    }

    /** Operators also make each other spill here, while they are being read. */
    @ParameterizedTest
    @MethodSource("listLowMemorySettings")
    @Tag("long")
    void matchesStockResultsUnderMemoryPressure(List<String> variant) throws IOException {
        List<String> settings = new ArrayList<>(variant);
        settings.addAll(List.of(
                SPILL_THRESHOLD + Integer.MAX_VALUE,
                "memory.fraction=0.01",
                "buffer.pageSize=256k",
                "task.cpus=2",
                "task.maxFailures=2"));
        try (JobProcess stock = startJob("chained-operators", List.of(), settings);
                JobProcess job = startJob("chained-operators", getAgentOptions(), settings)) {
            assertThat(job.waitForResults()).isEqualTo(stock.waitForResults());
            assertThat(job.findLogLines("Spongepool is")).isEmpty();
            assertThat(job.findLogLines("Lost task")).isEmpty();
            // Spark's metric omits the spills of a map that is being read, and intermediate merges.
            assertThat(readSpilledBytes(job)).isPositive().isLessThan(verifyStoredBytes(job));
            assertClusterIsEmpty();
        }
    }

    @Test
    void freesSpillsOfFailedAndSpeculativelyKilledAttempts() throws IOException {
        List<String> settings = List.of(
                "speculation=true", "speculation.task.duration.threshold=1s", "speculation.efficiency.enabled=false");
        try (JobProcess job = startJob("attempts", getAgentOptions(), settings)) {
            job.waitUntil(() -> getOwner().getStatusJson().contains("TID 2"));
            assertThat(getOwner().getMetric("SESSIONS"))
                    .as("sessions after attempts 0 and 1 have failed")
                    .isOne();

            // Spark starts a speculative attempt only on another host, and compares hosts by name.
            String masterUrl =
                    job.findLogLines("Starting Spark master at ").get(0).replaceFirst(".* at ", "");
            try (JobProcess unused = startSparkProcess(
                    createJobDirectory(),
                    List.of(),
                    List.of(),
                    "org.apache.spark.deploy.worker.Worker",
                    "--host",
                    "localhost",
                    "--webui-port",
                    "0",
                    "--cores",
                    "1",
                    "--memory",
                    "1g",
                    masterUrl)) {
                job.waitForBarrier();
                assertClusterIsEmpty();
                job.waitUntil(() -> !job.findLogLines("TaskKilled (").isEmpty());
                job.releaseBarrier();

                assertThat(job.waitForResults()).isEqualTo(computeBarrierJobResults());
                // The end of a stopped executor's log can appear twice.
                assertThat(job.findLogLines(" files to Spongepool").stream()
                                .filter(line -> line.contains("TID "))
                                .map(line -> line.replaceFirst(".*(TID \\d+) spilled .*", "$1"))
                                .distinct())
                        .containsExactlyInAnyOrder("TID 0", "TID 1", "TID 2");
            }
        }
    }

    @Test
    void publishesNoOutputOfAttemptsThatIgnoreLostData() throws IOException {
        List<String> settings = List.of(
                "master=local-cluster[1," + IgnoredFailureJobs.JOB_COUNT + ",1536]",
                // With these, output that an attempt has committed stays visible if it fails afterwards.
                "shuffle.useOldFetchProtocol=true",
                "hadoop.mapreduce.fileoutputcommitter.algorithm.version=2");
        try (JobProcess job = startJob("ignored-failures", getAgentOptions(), settings)) {
            job.waitForBarrier();
            // Unlike the loss of lenders, this also loses the spills that are still staged.
            getOwner().killAndEraseData();
            getOwner().start();
            job.releaseBarrier();

            assertThat(job.waitForResults().get(0).split(";", -1))
                    .hasSize(IgnoredFailureJobs.JOB_COUNT)
                    .allMatch(result -> result.endsWith("=[" + IgnoredFailureJobs.ROW_COUNT + "]"));
            assertThat(job.findLogLines("Ignored after "))
                    .hasSize(IgnoredFailureJobs.JOB_COUNT - IgnoredFailureJobs.UNCHECKED_JOB_COUNT)
                    .allMatch(line -> line.contains("Spongepool could not read"));
            assertThat(job.findLogLines("Lost task 0.0")).anyMatch(line -> line.contains("Spongepool could not read"));
        }
    }

    @Test
    void givesOnlyAttemptLocalDiskWithSubstitutedLimit() throws IOException {
        List<String> settings = List.of("-Dfailure.limit=1 ", "task.maxFailures=${system:failure.limit}");
        try (JobProcess job = startJob("barrier", getAgentOptions(), settings)) {
            job.waitForBarrier();
            job.releaseBarrier();
            assertThat(job.waitForResults()).isEqualTo(computeBarrierJobResults());
            assertThat(job.findLogLines("because its failure could fail the job"))
                    .hasSize(1);
            assertThat(job.findLogLines("files to Spongepool")).isEmpty();
        }
    }

    @Test
    void givesLastAttemptOfBarrierStageLocalDisk() throws IOException {
        List<String> settings = List.of("stage.maxConsecutiveAttempts=3");
        try (JobProcess job = startJob("barrier-stage", getAgentOptions(), settings)) {
            assertThat(job.waitForResults()).containsExactly(Integer.toString(SparkJobs.BARRIER_JOB_ROWS));
            assertThat(job.findLogLines("files to Spongepool")).hasSize(2);
            assertThat(job.findLogLines("because its failure could fail the job"))
                    .singleElement()
                    .asString()
                    .containsPattern("stage \\d+\\.2 ");
        }
    }

    @Test
    @Tag("long")
    @Override
    protected void usesLocalDiskOnMismatchingEngine() throws IOException {
        super.usesLocalDiskOnMismatchingEngine();
    }

    static List<String> readClassPath(String file) throws IOException {
        return List.of(Files.readString(Path.of(file)).split(":", -1));
    }

    @Override
    protected String getSpillReaderClassName() {
        return "org/apache/spark/util/collection/unsafe/sort/UnsafeSorterSpillReader";
    }

    @Override
    protected JobProcess startBarrierJob(List<String> jvmOptions) throws IOException {
        return startJob("barrier", jvmOptions, List.of("task.maxFailures=2"));
    }

    @Override
    protected List<String> computeBarrierJobResults() {
        return List.of(Long.toString(Payloads.computeDescendingDigest(SparkJobs.BARRIER_JOB_ROWS)));
    }

    @Override
    protected String getLocalSpillPrefix() {
        return "temp_local_";
    }

    @Override
    protected void assertOutcomeOfFailedAttempt(JobProcess job) throws IOException {
        assertThat(job.waitForResults()).isEqualTo(computeBarrierJobResults());
        assertThat(job.findLogLines("because its failure could fail the job")).hasSize(1);
        assertThat(job.findLogLines("Lost task 0.0")).anyMatch(line -> line.contains("Spongepool could not read"));
    }

    static long readSpilledBytes(JobProcess job) throws IOException {
        return Long.parseLong(job.readValues("diskBytesSpilled ").get(0));
    }

    final JobProcess startJob(String name, List<String> executorOptions, List<String> settings) throws IOException {
        Path home = createJobDirectory();
        return startSparkProcess(home, executorOptions, settings, SparkJobs.class.getName(), name, home.toString());
    }

    final JobProcess startSparkProcess(
            Path home, List<String> executorOptions, List<String> settings, String... command) throws IOException {
        return getRuntime().startProcess(home, executorOptions, settings, command);
    }

    /** Runs later jobs on the jars of the Maven {@code coordinates} instead of the build's. */
    final void selectRuntime(int newJavaVersion, String... coordinates) throws IOException {
        javaVersion = newJavaVersion;
        runtime = createRuntime(MavenArtifacts.resolveJars(createJobDirectory(), coordinates));
    }

    /** Checks one row of docs/compatibility.md. {@code versions} is {@code SCALA:SPARK}. */
    final void verifyVersions(String versions, int newJavaVersion) throws IOException {
        selectRuntime(newJavaVersion, "org.apache.spark:spark-sql_" + versions);
        matchesStockResultsAndAccountsForEveryByte(OPERATOR_SETTINGS.get(0));
        publishesNoOutputOfAttemptsThatIgnoreLostData();
        writesLocalBytesItselfAndTheRestThroughTheNode();
    }

    private SparkRuntime getRuntime() throws IOException {
        if (runtime == null) {
            runtime = createRuntime(readEngineJars());
        }
        return runtime;
    }

    private SparkRuntime createRuntime(List<String> jars) throws IOException {
        String classPath = getJobClassPath();
        if (javaVersion < 17) {
            classPath = JobCompiler.compileJob(createJobDirectory(), jars, SparkJobs.class) + ":" + classPath;
        }
        return new SparkRuntime(jars, javaVersion, classPath);
    }
}

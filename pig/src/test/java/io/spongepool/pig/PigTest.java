package io.spongepool.pig;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.agent.AbstractAgentTest;
import io.spongepool.agent.JobProcess;
import io.spongepool.agent.Payloads;
import io.spongepool.node.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PigTest extends AbstractAgentTest {
    private static final int ROW_COUNT = 80_000;

    @Test
    void matchesStockResultsOnSkewedGroup() throws IOException {
        List<String> settings = List.of(
                // The nested ORDER then uses a sorted bag instead of the shuffle's order.
                "-Dpig.exec.nosecondarykey=true",
                "-Dmapreduce.map.output.compress=true",
                "-Dmapreduce.job.encrypted-intermediate-data=true");
        List<String> settingsWithAgent = new ArrayList<>(settings);
        settingsWithAgent.addAll(getAgentOptions());
        try (JobProcess stock = startGroupJob(settings, 90);
                JobProcess job = startGroupJob(settingsWithAgent, 90)) {
            stock.releaseBarrier();
            job.releaseBarrier();

            assertThat(job.waitForResults()).isEqualTo(stock.waitForResults());
            assertThat(verifyStoredBytes(job)).isGreaterThan(2L * ROW_COUNT * Payloads.ROW_BYTES);
            assertThat(job.findLogLines("Spongepool is")).isEmpty();
            assertClusterIsEmpty();
        }
    }

    @Test
    void redirectsEveryBagTypeExceptCustomSubclasses() throws IOException {
        try (JobProcess stock = startJob(List.of(), BagTypesJob.class, ".");
                JobProcess job = startJob(getAgentOptions(), BagTypesJob.class, ".")) {
            stock.waitForBarrier();
            job.waitForBarrier();
            assertThat(job.findFiles(getLocalSpillPrefix())).hasSize(1);
            assertThat(getOwner().getMetric("FILES"))
                    .isEqualTo(stock.findFiles(getLocalSpillPrefix()).size() - 1L);
            stock.releaseBarrier();
            job.releaseBarrier();

            assertThat(job.waitForResults()).hasSize(7).isEqualTo(stock.waitForResults());
            assertClusterIsEmpty();
        }
    }

    @Test
    void failsWhenDataIsLostEvenIfFunctionIgnoresExceptions() throws IOException {
        try (JobProcess job = startJob(getAgentOptions(), CovarianceJob.class, ".")) {
            job.waitForBarrier();
            eraseLentMemory();
            job.releaseBarrier();

            assertOutcomeOfFailedAttempt(job);
            assertThat(job.findLogLines("Spongepool could not read spill file")).isNotEmpty();
        }
    }

    @Test
    void commitsNothingIfFunctionIgnoresReadError() throws IOException {
        try (JobProcess job = startJob(getAgentOptions(), IgnoredFailureJob.class, "80000")) {
            job.waitForBarrier();
            eraseLentMemory();
            job.releaseBarrier();

            assertOnlyLaterQueryCommits(job, "Spongepool could not read spill file");
        }
    }

    /** The bag's runs fit in the cluster, but their merged copy does not. */
    @Test
    void commitsNothingIfFunctionIgnoresFailedMerge() throws IOException {
        try (LocalCluster smallCluster = startSmallCluster();
                JobProcess job = startJob(getAgentOptions(smallCluster.getNode(0)), IgnoredFailureJob.class, "28000")) {
            job.releaseBarrier();

            assertOnlyLaterQueryCommits(job, "Spongepool could not write spill file");
        }
    }

    @Test
    void continuesOnLocalDiskWhenTheClusterIsFull() throws IOException {
        try (LocalCluster smallCluster = startSmallCluster();
                JobProcess job = startJob(getAgentOptions(smallCluster.getNode(0)), CovarianceJob.class, ".")) {
            job.waitForBarrier();
            assertThat(smallCluster.getNode(0).getMetric("FILES")).isPositive();
            assertThat(job.findFiles(getLocalSpillPrefix())).isNotEmpty();
            job.releaseBarrier();

            assertThat(job.waitForResults()).containsExactly("{(var0,var1,0.25)}");
        }
    }

    @Override
    protected List<String> readEngineJars() throws IOException {
        return List.of(Files.readString(Path.of("target/classpath")).split(":", -1));
    }

    @Override
    protected String getSpillReaderClassName() {
        return "org/apache/pig/data/InternalCachedBag$CachedBagIterator";
    }

    @Override
    protected JobProcess startBarrierJob(List<String> jvmOptions) throws IOException {
        return startGroupJob(jvmOptions, 100);
    }

    @Override
    protected List<String> computeBarrierJobResults() {
        return List.of(Payloads.computeDescendingDigest(ROW_COUNT) + " " + ROW_COUNT);
    }

    @Override
    protected String getLocalSpillPrefix() {
        return "pigbag";
    }

    /** Hadoop's local job runner makes one attempt, so the job fails. */
    @Override
    protected void assertOutcomeOfFailedAttempt(JobProcess job) throws IOException {
        assertThat(job.waitForExit()).isNotZero();
        assertThat(job.readValues("RESULT ")).isEmpty();
    }

    private LocalCluster startSmallCluster() throws IOException {
        return LocalCluster.builder(createJobDirectory().resolve("cluster"))
                .nodeCount(1)
                .memoryBytes(16L << 20)
                .diskBytes(16L << 20)
                .setting("staging.size", "16m")
                .start();
    }

    private static void assertOnlyLaterQueryCommits(JobProcess job, String expectedFailure) throws IOException {
        assertThat(job.waitForResults()).containsExactly("FAILED []", "COMPLETED [1]");
        assertThat(job.findLogLines("Ignored ")).singleElement().asString().contains(expectedFailure);
    }

    private JobProcess startGroupJob(List<String> jvmOptions, int hotPercent) throws IOException {
        return startJob(
                jvmOptions,
                SkewedGroupJob.class,
                ".",
                Integer.toString(ROW_COUNT),
                "0",
                Integer.toString(hotPercent),
                ".");
    }

    private JobProcess startJob(List<String> jvmOptions, Class<?> mainClass, String... jobArguments)
            throws IOException {
        Path directory = createJobDirectory();
        List<String> arguments = new ArrayList<>(jvmOptions);
        arguments.addAll(List.of("-Xmx160m", "-Dmapreduce.task.io.sort.mb=16", "-Djava.io.tmpdir=" + directory));
        arguments.addAll(List.of("-cp", getJobClassPath() + ":" + String.join(":", readEngineJars())));
        arguments.add(mainClass.getName());
        arguments.addAll(List.of(jobArguments));
        return new JobProcess(directory, new ProcessBuilder(arguments));
    }
}

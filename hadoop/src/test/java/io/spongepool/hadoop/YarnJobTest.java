package io.spongepool.hadoop;

import static io.spongepool.hadoop.Fixtures.MAP_PLUGIN;
import static io.spongepool.hadoop.Fixtures.REDUCE_PLUGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.hadoop.ReducerBarrier.Attempt;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.examples.terasort.TeraGen;
import org.apache.hadoop.examples.terasort.TeraSort;
import org.apache.hadoop.examples.terasort.TeraValidate;
import org.apache.hadoop.mapred.JobClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs on a ResourceManager and three NodeManagers. Their nodes have no pool, and two more nodes lend memory. */
class YarnJobTest {
    private static final int WORKER_COUNT = 3;
    private static final String LOCAL_RUNNER = "-Dmapreduce.framework.name=local";

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static YarnCluster yarn;

    @TempDir
    Path directory;

    @BeforeAll
    static void startClusters(@TempDir Path sharedDirectory) throws Exception {
        Fixtures.assumeUserNamespaces();
        cluster = Fixtures.configureCluster(sharedDirectory)
                .nodeCount(WORKER_COUNT + 2)
                .setting(1, "memory.size", "0")
                .setting(2, "memory.size", "0")
                .start();
        yarn = new YarnCluster(sharedDirectory.resolve("yarn"));
        yarn.startDaemons(getWorkers().stream().map(LocalNode::getSocket).toList());
    }

    @AfterEach
    void verifyCleanup() {
        Fixtures.waitUntilEmpty(cluster);
    }

    @Test
    void passesTeraValidateAfterTeraSort() throws Exception {
        long rowCount = 1_000_000;
        String input = directory.resolve("input").toString();
        String output = directory.resolve("output").toString();
        Path report = directory.resolve("report");
        HadoopProcess generator = runTool(TeraGen.class, LOCAL_RUNNER, Long.toString(rowCount), input);
        HadoopProcess sort = runTool(
                TeraSort.class,
                REDUCE_PLUGIN,
                MAP_PLUGIN,
                "-Dmapreduce.job.reduces=2",
                // Without HDFS, tasks resolve the partition file against this directory.
                "-Dmapreduce.job.working.dir=" + output,
                input,
                output);
        runTool(TeraValidate.class, LOCAL_RUNNER, output, report.toString());

        assertThat(Files.readAllLines(report.resolve("part-r-00000")))
                .containsExactly("checksum\t" + Long.toHexString(generator.getCounter("CHECKSUM")));
        assertThat(sort.getCounter(SpongepoolCounter.SPILLED_BYTES)).isGreaterThan(2 * 100 * rowCount);
        assertThat(sort.getCounter(SpongepoolCounter.REMOTE_MEMORY_BYTES)).isPositive();
        assertThat(sort.getCounter(SpongepoolCounter.FALLBACK_TASKS)).isZero();
        assertThat(sort.getCounter("FILE: Number of bytes written"))
                .as("map output and job output only")
                .isLessThan(210 * rowCount);
    }

    @Test
    void freesRunsOfFailedKilledAndSpeculativeAttempts() throws Exception {
        Corpus corpus = Corpus.generateSkewed(directory.resolve("input"), 24_000, 24_000);
        ReducerBarrier barrier = new ReducerBarrier(directory);
        HadoopProcess job = startWordCount(corpus, barrier, 2);

        Attempt failed = waitForSession(barrier, job, 0);
        barrier.failAttempt(0);
        waitForSessionEnd(failed);

        Attempt crashed = waitForSession(barrier, job, 1);
        ProcessHandle.of(crashed.processId()).orElseThrow().destroyForcibly();
        waitForSessionEnd(crashed);

        Attempt killed = waitForSession(barrier, job, 2);
        runTool(JobClient.class, "-kill-task", killed.id());
        waitForSessionEnd(killed);

        // Attempt 3 never leaves the barrier, so only speculation can start attempt 4.
        Attempt straggler = waitForSession(barrier, job, 3);
        waitForSession(barrier, job, 4);
        assertThat(hasSession(straggler)).isTrue();
        barrier.resumeAttempt(4);

        job.waitForExit(0);
        corpus.verifyOutput(directory.resolve("output"));
    }

    @Test
    @Tag("long")
    void retriesAttemptWhoseDataIsLost() throws Exception {
        Corpus corpus = Corpus.generateSkewed(directory.resolve("input"), 24_000, 24_000);
        ReducerBarrier barrier = new ReducerBarrier(directory);
        HadoopProcess job = startWordCount(corpus, barrier, 1);
        barrier.waitForAttempt(job, 0);

        Fixtures.eraseLentMemory(cluster.getNodes().subList(WORKER_COUNT, WORKER_COUNT + 2));
        barrier.resumeAttempt(0);
        barrier.resumeAttempt(1);

        job.waitForExit(0);
        assertThat(job.readLog()).contains("_r_000000_0, Status : FAILED", "Cannot read spill map_");
        corpus.verifyOutput(directory.resolve("output"));
    }

    private HadoopProcess startWordCount(Corpus corpus, ReducerBarrier barrier, int reducerCount) throws IOException {
        return yarn.startProcess(
                WordCountJob.class,
                List.of(
                        REDUCE_PLUGIN,
                        MAP_PLUGIN,
                        barrier.getJobOption(),
                        "-Dmapreduce.job.reduces=" + reducerCount,
                        "-Dmapreduce.job.speculative.retry-after-speculate=200",
                        "-Dmapreduce.job.speculative.retry-after-no-speculate=200",
                        corpus.directory().toString(),
                        directory.resolve("output").toString()));
    }

    private static HadoopProcess runTool(Class<?> mainClass, String... arguments) throws Exception {
        HadoopProcess tool = yarn.startProcess(mainClass, List.of(arguments));
        tool.waitForExit(0);
        return tool;
    }

    private static Attempt waitForSession(ReducerBarrier barrier, HadoopProcess job, int attemptIndex)
            throws Exception {
        Attempt attempt = barrier.waitForAttempt(job, attemptIndex);
        assertThat(hasSession(attempt)).as(attempt.id()).isTrue();
        return attempt;
    }

    private static void waitForSessionEnd(Attempt attempt) {
        await().atMost(Duration.ofSeconds(60)).until(() -> !hasSession(attempt));
    }

    private static boolean hasSession(Attempt attempt) throws IOException {
        for (LocalNode worker : getWorkers()) {
            if (worker.getStatusJson().contains(attempt.id())) {
                return true;
            }
        }
        return false;
    }

    private static List<LocalNode> getWorkers() {
        return cluster.getNodes().subList(0, WORKER_COUNT);
    }
}

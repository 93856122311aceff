package io.spongepool.tez;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.spongepool.adapter.ManualPage;
import io.spongepool.agent.JobBarrier;
import io.spongepool.client.AdminClient;
import io.spongepool.hadoop.Fixtures;
import io.spongepool.hadoop.HadoopProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows docs/tez.md with Tez's own examples on real YARN daemons and nodes. */
class TezTest extends AbstractYarnTest {
    private static final int FILE_COUNT = 6;
    private static final int LINES_PER_FILE = 50_000;
    private static final long WORD_COUNT = FILE_COUNT * LINES_PER_FILE;
    private static final long INPUT_BYTES = WORD_COUNT * Words.WORD_BYTES;
    private static final String EXAMPLES = "org.apache.tez.examples.";
    private static final String SNAPPY =
            "tez.runtime.compress=true tez.runtime.compress.codec=org.apache.hadoop.io.compress.SnappyCodec";

    /** Small buffers and merges, so that every kind of spill occurs. */
    private static final List<String> SPILL_OPTIONS = List.of(
            "-Dtez.runtime.io.sort.mb=2",
            "-Dtez.runtime.io.sort.factor=3",
            "-Dtez.runtime.unordered.output.buffer.size-mb=2",
            "-Dtez.runtime.shuffle.fetch.buffer.percent=0.02");

    private Path input;

    @BeforeEach
    void writeInput() throws IOException {
        input = Words.writeFiles(directory.resolve("input"), FILE_COUNT, LINES_PER_FILE, Words::generateWord);
    }

    @Test
    void runsExamplesAsStockDoes() throws Exception {
        String joinArguments = " -disableSplitGrouping " + input + " " + input.resolve("input-0") + " 2 OUTPUT";
        List<String> dags = List.of(
                "ordered " + EXAMPLES + "OrderedWordCount " + SNAPPY + " -disableSplitGrouping " + input + " OUTPUT 2",
                "merge-join " + EXAMPLES + "SortMergeJoinExample" + joinArguments,
                "hash-join " + EXAMPLES + "HashJoinExample" + joinArguments,
                describeWordCount("legacy-sorter", "tez.runtime.sorter.class=LEGACY"),
                describeWordCount("local-fetch", "tez.runtime.optimize.local.fetch=true"),
                describeWordCount("pipelined", "tez.runtime.pipelined-shuffle.enabled=true"),
                describeWordCount("no-final-merge", "tez.runtime.enable.final-merge.in.output=false"));
        Map<String, JobResult> results = compareWithStock(dags);

        results.forEach((name, result) -> {
            assertThat(result.getCounter("SPILLED_BYTES")).as(name).isGreaterThan(INPUT_BYTES);
            assertWritesOnlyOutputs(name, result);
        });
        assertThat(yarn.findLogLines("expects to spill")).isNotEmpty();
        assertThat(results.get("legacy-sorter").digest()).isEqualTo(computeWordCountDigest());
    }

    @Test
    void spillsInLocalModeWithAgentInClient() throws Exception {
        pool = configurePool().start();
        List<String> arguments = new ArrayList<>(SPILL_OPTIONS);
        arguments.addAll(List.of(
                "-Dtez.local.mode=true",
                "-Dtez.local.mode.without.network=true",
                "-Dtez.runtime.optimize.local.fetch=true",
                "-Dtez.staging-dir=" + directory.resolve("staging"),
                directory.resolve("output").toString(),
                describeWordCount("job", "")));
        String agent = "-javaagent:" + System.getProperty("agent.jar") + "="
                + getOwner().getSocket();
        try (HadoopProcess client = new HadoopProcess(
                List.of("env", "JDK_JAVA_OPTIONS=" + agent),
                HadoopProcess.STOCK_CLASS_PATH,
                ExampleJob.class.getName(),
                arguments,
                directory.resolve("client.log"))) {
            assertThat(waitForWordCount(client).getCounter("SPILLED_BYTES")).isPositive();
        }
    }

    @Test
    @Tag("long")
    void keepsSharedFilesOnDisk() throws Exception {
        Path largeWord = Words.writeFiles(directory.resolve("large-word"), 1, 1, index -> "x".repeat(3 << 20));
        String joinArguments = " -disableSplitGrouping " + input + " " + input.resolve("input-0") + " 2 OUTPUT";
        String inMemoryFetch =
                " tez.runtime.shuffle.fetch.buffer.percent=0.5 tez.runtime.shuffle.memory.limit.percent=0.5 tez.runtime.task.input.post-merge.buffer.percent=0.5";
        Map<String, JobResult> results = compareWithStock(List.of(
                describeWordCount("only-spill", "tez.runtime.io.sort.mb=30" + inMemoryFetch),
                // The sorter spills the record before it flushes, and then renames that spill.
                "renamed-spill " + EXAMPLES + "WordCount tez.runtime.sorter.class=LEGACY fs.permissions.umask-mode=077"
                        + inMemoryFetch + " " + largeWord + " OUTPUT",
                "shared-fetch " + EXAMPLES
                        + "HashJoinExample tez.runtime.optimize.shared.fetch=true tez.runtime.optimize.local.fetch=true"
                        + joinArguments + " doBroadcast",
                "pipelined-unordered " + EXAMPLES
                        + "HashJoinExample tez.runtime.pipelined-shuffle.enabled=true tez.runtime.enable.final-merge.in.output=false"
                        + joinArguments));

        assertThat(results.get("only-spill").getCounter("SPILLED_BYTES")).isZero();
        assertThat(results.get("renamed-spill").getCounter("SPILLED_BYTES")).isBetween(3L << 20, 4L << 20);
    }

    @Test
    void survivesLenderCrashWithCompression() throws Exception {
        startClusters(configurePool(), 2);
        HadoopProcess client = startWithAgent(describeWordCount(
                "job", "tez.runtime.compress=true tez.runtime.compress.codec=" + BarrierCodec.class.getName()));
        client.waitUntil(() -> JobBarrier.isReached(directory));
        // The only container has run all producers, whose sessions have ended.
        assertThat(yarn.findLogLines(" files to Spongepool")).hasSize(FILE_COUNT);
        assertThat(getOwner().getMetric("SESSIONS")).isEqualTo(1);
        killLenderAtBarrier(client);

        JobResult result = waitForWordCount(client);
        assertThat(result.getCounter("NUM_FAILED_TASKS")).isZero();
        assertThat(result.getCounter("REMOTE_MEMORY_BYTES")).isPositive();
        assertThat(getOwner().getMetric("REBUILT_BYTES_TOTAL")).isPositive();
    }

    @Test
    void retriesOnLocalDiskWhenCommittingProcessorIgnoresLostData() throws Exception {
        verifyRetryAfterIgnoredFailure(1);
    }

    @Test
    void retriesProcessorThatNeverReturnsAfterLostData() throws Exception {
        verifyRetryAfterIgnoredFailure(1, "-D" + IgnoredFailureJob.HANG_PROPERTY + "=true");
    }

    @Test
    void commitsNothingWhenProcessorIgnoresLostDataAndSkipsCanCommit() throws Exception {
        verifyRetryAfterIgnoredFailure(1, "-D" + IgnoredFailureJob.DIRECT_COMMIT_PROPERTY + "=true");
    }

    @Test
    @Tag("long")
    void retriesOnLocalDiskWhenIntermediateProcessorIgnoresLostData() throws Exception {
        verifyRetryAfterIgnoredFailure(2);
    }

    @Test
    @Tag("long")
    void blamesNoProducerWhenFetcherCannotWrite() throws Exception {
        HadoopProcess client = startJobWithBlockedProducer();
        // The node is paused, so that the client learns of the session's end only during the fetcher's write.
        getOwner().pause();
        JobBarrier.releaseTasks(directory);
        client.waitUntil(() -> yarn.findLogLines("sent hash").stream()
                .anyMatch(line -> line.contains("_00_00000" + (FILE_COUNT - 1))));
        getOwner().killAndEraseData();
        getOwner().start();

        JobResult result = waitForWordCount(client);
        assertThat(yarn.findLogLines("Spongepool could not write spill file")).isNotEmpty();
        assertThat(result.getCounter("NUM_FAILED_TASKS")).isEqualTo(1);
        assertThat(result.getCounter("TOTAL_LAUNCHED_TASKS")).isEqualTo(FILE_COUNT + 2);
    }

    /** The attempt fails at the fetcher's write or, if the client learns of the end before that, when the merge opens a file. */
    @Test
    @Tag("long")
    void blamesNoProducerWhenOperatorEndsSession() throws Exception {
        HadoopProcess client = startJobWithBlockedProducer();
        try (AdminClient admin = AdminClient.open(getOwner().getSocket())) {
            admin.endSession(new ObjectMapper()
                    .readTree(admin.getStatus())
                    .at("/sessions/0/id")
                    .asText());
        }
        JobBarrier.releaseTasks(directory);

        JobResult result = waitForWordCount(client);
        assertThat(yarn.findLogLines("Spongepool could not "))
                .anyMatch(line -> line.matches(".*could not (write|open) spill file.*"));
        assertThat(result.getCounter("NUM_FAILED_TASKS")).isEqualTo(1);
        assertThat(result.getCounter("TOTAL_LAUNCHED_TASKS")).isEqualTo(FILE_COUNT + 2);
    }

    @Test
    @Tag("long")
    void continuesOnLocalDiskWhenPoolIsFull() throws Exception {
        startClusters(configureSmallPool(), 3);
        JobResult result = waitForWordCount(startWithAgent(describeWordCount("job", "")));

        assertThat(result.getCounter("NUM_FAILED_TASKS")).isZero();
        assertThat(result.getCounter("SPILLED_BYTES")).isPositive();
        assertThat(result.getCounter("FALLBACK_TASKS")).isPositive();
    }

    @Test
    @Tag("long")
    void usesLocalDiskWithoutNode() throws Exception {
        startClusters(configureSmallPool(), 3);
        getOwner().kill();
        JobResult result = waitForWordCount(startWithAgent(describeWordCount("job", "")));

        assertThat(result.getCounter("FALLBACK_TASKS")).isEqualTo(FILE_COUNT + 1);
        assertThat(yarn.findLogLines("Spongepool is unavailable")).hasSize(FILE_COUNT + 1);
    }

    @Test
    @Tag("long")
    void runsAsStockOnUnknownVersion() throws Exception {
        startClusters(configureSmallPool(), 2);
        List<String> options = List.of(
                TezCluster.getAgentOption(), yarn.overrideVersion("org.apache.tez/tez-runtime-library", "7.0.0"));
        waitForWordCount(startSession("output", options, List.of(describeWordCount("job", ""))));

        assertThat(yarn.findLogLines("Spongepool is"))
                .singleElement()
                .asString()
                .contains("Tez 7.0.0");
        assertThat(getOwner().getMetric("APPENDED_BYTES_TOTAL")).isZero();
    }

    /** Returns when the consumer has a session and waits for the last producer, which is at the barrier. */
    private HadoopProcess startJobWithBlockedProducer() throws Exception {
        startClusters(configurePool(), 4);
        List<String> options = List.of(
                TezCluster.getAgentOption(),
                "-D" + IgnoredFailureJob.BLOCKED_PRODUCER_PROPERTY + "=" + (FILE_COUNT - 1),
                "-Dtez.runtime.io.sort.mb=30",
                "-Dtez.runtime.io.sort.factor=100",
                "-Dtez.shuffle-vertex-manager.min-src-fraction=0.5",
                "-Dtez.shuffle-vertex-manager.max-src-fraction=0.5");
        HadoopProcess client = startSession(
                "output", options, List.of("job " + IgnoredFailureJob.class.getName() + " " + input + " OUTPUT 1"));
        client.waitUntil(() -> JobBarrier.isReached(directory) && getOwner().getMetric("SESSIONS") == 1);
        return client;
    }

    private void verifyRetryAfterIgnoredFailure(int summationCount, String... jobOptions) throws Exception {
        startClusters(configurePool(), 3);
        HadoopProcess client = startSession(
                "output",
                Stream.concat(
                                Stream.of(TezCluster.getAgentOption(), "-Dtez.am.task.max.failed.attempts=2"),
                                Stream.of(jobOptions))
                        .toList(),
                List.of("job " + IgnoredFailureJob.class.getName() + " " + input + " OUTPUT " + summationCount));
        loseDataAtBarrier(client);

        JobResult result = waitForWordCount(client);
        assertThat(yarn.findLogLines(IgnoredFailureJob.MESSAGE))
                .singleElement()
                .asString()
                .contains("Spongepool could not read spill file");
        assertThat(result.getCounter("NUM_FAILED_TASKS")).isEqualTo(1);
        assertThat(result.getCounter("FALLBACK_TASKS")).isEqualTo(1);
        assertThat(yarn.findLogLines("Saved output of task")).hasSize(1);
    }

    private Map<String, JobResult> compareWithStock(List<String> dags) throws Exception {
        startClusters(configurePool(), 10);
        HadoopProcess stockClient = startSession("stock", List.of(), dags);
        Map<String, JobResult> results =
                waitForResults(startSession("output", List.of(TezCluster.getAgentOption()), dags));
        Map<String, JobResult> stockResults = waitForResults(stockClient);

        assertThat(results).hasSameSizeAs(dags);
        results.forEach((name, result) -> {
            assertThat(result.digest())
                    .as(name)
                    .isEqualTo(stockResults.get(name).digest())
                    .doesNotStartWith("0:");
            assertThat(result.counters()).as(name).doesNotContainKeys("FALLBACK_TASKS", "NUM_FAILED_TASKS");
        });
        Fixtures.waitUntilEmpty(pool);
        return results;
    }

    /** Only the outputs for other tasks, the job's result, checksums and indexes are local files. */
    private void assertWritesOnlyOutputs(String name, JobResult result) {
        long resultBytes = Long.parseLong(result.digest().split(":", 2)[0]) * (Words.WORD_BYTES + 3);
        long outputBytes = result.getCounter("OUTPUT_BYTES_PHYSICAL") + resultBytes;
        assertThat(result.getCounter("FILE_BYTES_WRITTEN"))
                .as(name)
                .isBetween(outputBytes * 98 / 100, outputBytes * 102 / 100);
    }

    private JobResult waitForWordCount(HadoopProcess client) throws Exception {
        JobResult result = waitForResults(client).get("job");
        assertThat(result.digest()).isEqualTo(computeWordCountDigest());
        Fixtures.waitUntilEmpty(pool);
        return result;
    }

    private static String computeWordCountDigest() {
        return JobResult.computeDigest(
                LongStream.range(0, WORD_COUNT).mapToObj(index -> Words.generateWord(index) + "\t1"));
    }

    private String describeWordCount(String name, String properties) {
        return name + " " + EXAMPLES + "WordCount " + properties + " -disableSplitGrouping " + input + " OUTPUT";
    }

    private HadoopProcess startWithAgent(String dag) throws IOException {
        ManualPage manual = ManualPage.readPage("tez", System.getProperty("agent.jar"));
        return startSession("output", manual.listSiteOptions("cmd-opts"), List.of(dag));
    }

    private HadoopProcess startSession(String outputName, List<String> sessionOptions, List<String> dags)
            throws IOException {
        List<String> options = new ArrayList<>(SPILL_OPTIONS);
        options.add("-D" + BarrierCodec.DIRECTORY_PROPERTY + "=" + directory);
        options.addAll(sessionOptions);
        List<String> operands = Stream.concat(
                        Stream.of(directory.resolve(outputName).toString()), dags.stream())
                .toList();
        return yarn.startClient(ExampleJob.class, options, operands);
    }
}

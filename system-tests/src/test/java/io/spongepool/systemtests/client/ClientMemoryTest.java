package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.client.internal.transfer.ClientMemory;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory of a JVM's client, and what its streams fetch within it. */
class ClientMemoryTest extends SharedClusterTest {
    @Test
    void keepsMergesOfManySessionsWithinOneLimit() throws IOException {
        assertThat(TaskProcess.finishTask(startTask(List.of(), "sessions"))).isEqualTo("succeeded");
    }

    @ParameterizedTest
    @CsvSource({"10000, false", "10000, true", "500, true"})
    void requestsEachByteOfWideMergeOnce(int runCount, boolean readsAtOpen) throws IOException {
        int callBytes = 4099;
        int callCount = 50_000 / runCount;
        List<SpillFile> files = new ArrayList<>();
        for (int seed = 0; seed < runCount; seed++) {
            files.add(TestFiles.writeFile(session, seed, (long) callCount * callBytes));
        }
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        List<SpillInputStream> inputs = new ArrayList<>();
        for (int seed = 0; seed < runCount; seed++) {
            inputs.add(files.get(seed).openInputStream());
            TestFiles.verifyNextBytes(inputs.get(seed), seed, readsAtOpen ? callBytes : 0);
        }
        for (int call = readsAtOpen ? 1 : 0; call < callCount; call++) {
            for (int seed = 0; seed < runCount; seed++) {
                TestFiles.verifyNextBytes(inputs.get(seed), seed, callBytes);
            }
        }
        double amplification = (owner.getMetric("READ_BYTES_TOTAL") - startBytes) / (50_000.0 * callBytes);
        assertThat(amplification).isBetween(1.0, 1.02);
    }

    /** The streams' partly read blocks need more than the quarter of the limit that is never shared. */
    @Test
    void requestsEachByteOfLongCallsOnceAtMinimumLimit() throws IOException {
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        assertThat(TaskProcess.finishTask(startTask(List.of(), "long-calls"))).isEqualTo("succeeded");
        double totalBytes = (double) TaskProcess.LONG_CALL_RUN_COUNT * TaskProcess.LONG_CALL_RUN_BYTES;
        assertThat((owner.getMetric("READ_BYTES_TOTAL") - startBytes) / totalBytes)
                .isBetween(1.0, 1.04);
    }

    /** The calls are longer than a stream's share. */
    @ParameterizedTest
    @CsvSource({"40, 1048576", "2000, 32768"})
    void readsAheadForLongCallsOfWideMerge(int runCount, int callBytes) throws IOException {
        int callCount = 3;
        List<SpillFile> files = new ArrayList<>();
        for (int seed = 0; seed < runCount; seed++) {
            files.add(TestFiles.writeFile(session, seed, (long) callCount * callBytes));
        }
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        List<SpillInputStream> inputs = new ArrayList<>();
        for (SpillFile file : files) {
            inputs.add(file.openInputStream());
        }
        byte[] bytes = new byte[callBytes];
        for (int call = 0; call < callCount * runCount; call++) {
            int seed = call % runCount;
            if (call == runCount + runCount / 2) {
                // The next calls need no node.
                await().until(() ->
                        owner.getMetric("READ_BYTES_TOTAL") - startBytes > runCount * 3L / 2 * callBytes + 16 * MIB);
                session.getStatistics();
                owner.pause();
            } else if (call == runCount + runCount / 2 + 8) {
                owner.resume();
            }
            assertThat(inputs.get(seed).read(bytes)).isEqualTo(callBytes);
            assertThat(Arrays.mismatch(
                            bytes, TestFiles.generateBytes(seed, (long) (call / runCount) * callBytes, callBytes)))
                    .isEqualTo(-1);
        }
        assertThat((owner.getMetric("READ_BYTES_TOTAL") - startBytes) / ((double) callCount * runCount * callBytes))
                .isBetween(1.0, 1.02);
    }

    @Test
    void readsAheadBeyondMemoryLimitInWideMerge() throws IOException {
        int runCount = 6500;
        int rangeBytes = 16 << 10;
        int callBytes = 4099;
        List<SpillInputStream> inputs = openRuns(runCount, 2 * rangeBytes);
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        readRuns(inputs, callBytes);
        await().until(() -> owner.getMetric("READ_BYTES_TOTAL") - startBytes >= (long) runCount * rangeBytes);
        session.getStatistics();
        assertThat(countSegmentDescriptors()).isGreaterThan(64);
        assertThat(owner.getMetric("READ_BUFFER_BYTES")).isLessThan(4 * MIB);
        // The next calls need no node, and an interrupt must not close the segments.
        owner.pause();
        Thread.currentThread().interrupt();
        try {
            readRuns(inputs, callBytes);
            readRuns(inputs, callBytes);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
            owner.resume();
        }
        for (SpillInputStream input : inputs) {
            input.close();
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> countSegmentDescriptors() == 0);
    }

    /** The limit of 8 MiB has 2,048 pages. A long call repeats the request for its first block if that has no page. */
    @ParameterizedTest
    @CsvSource({
        "2000, 4099, 10, 6, 1.02",
        "5000, 4099, 10, 8, 1.02",
        "10000, 4099, 5, 6, 1.02",
        "2500, 20000, 3, 4, 1.15"
    })
    void readsAheadInMergeWithMoreStreamsThanPages(
            int runCount, int callBytes, int callCount, int maxRequestsPerRun, double maxAmplification)
            throws Exception {
        reopenSession(8);
        List<SpillInputStream> inputs = openRuns(runCount, callCount * callBytes);
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        long startRequestCount = owner.getMetric("READ_OPERATIONS_TOTAL");
        for (int call = 0; call < callCount - 1; call++) {
            readRuns(inputs, callBytes);
        }
        // All bytes of the last calls are requested before those calls.
        long totalBytes = (long) runCount * callCount * callBytes;
        await().atMost(Duration.ofSeconds(60))
                .until(() -> owner.getMetric("READ_BYTES_TOTAL") - startBytes >= totalBytes);
        readRuns(inputs, callBytes);
        assertThat((owner.getMetric("READ_BYTES_TOTAL") - startBytes) / (double) totalBytes)
                .isLessThan(maxAmplification);
        assertThat(owner.getMetric("READ_OPERATIONS_TOTAL") - startRequestCount)
                .isLessThanOrEqualTo((long) runCount * maxRequestsPerRun);
    }

    @ParameterizedTest
    @CsvSource({"64, 6500, 9000", "8, 2500, 12000"})
    void continuesWideMergeWithSeeksAcrossNodeRestarts(int limitMib, int runCount, int maxCallBytes) throws Exception {
        int runBytes = 50_000;
        reopenSession(limitMib);
        List<SpillInputStream> inputs = openRuns(runCount, runBytes);
        Random random = new Random(1);
        for (int pass = 0; pass < 10; pass++) {
            if (pass == 2 || pass == 5) {
                assertThat(countSegmentDescriptors()).isPositive();
                if (pass == 5) {
                    owner.stop();
                } else {
                    owner.kill();
                }
                owner.start();
            }
            for (int seed = 0; seed < inputs.size(); seed++) {
                SpillInputStream input = inputs.get(seed);
                if (random.nextInt(10) == 0) {
                    input.seek(Math.max(0, Math.min(runBytes, input.getPosition() + random.nextInt(-20_000, 20_000))));
                }
                TestFiles.verifyNextBytes(input, seed, Math.min(input.available(), random.nextInt(maxCallBytes)));
            }
        }
        session.close();
        await().until(() -> countSegmentDescriptors() == 0);
    }

    @Test
    void deliversSmallFilesThatWereClosedWhileNodeWasDown() throws IOException {
        List<SpillFile> files = new ArrayList<>();
        // With its checksums, the last file fills a buffer of 1 MiB.
        int[] lengths = {1, 4092, 300_000, MIB - 256 * Integer.BYTES};
        owner.kill();
        try {
            for (int length : lengths) {
                files.add(TestFiles.writeFile(session, length, length));
            }
        } finally {
            owner.start();
        }
        for (int index = 0; index < lengths.length; index++) {
            TestFiles.verifyFile(files.get(index), lengths[index], lengths[index]);
        }
        assertThat(owner.getMetric("READ_BYTES_TOTAL")).isGreaterThan(MIB);
    }

    @Test
    void returnsSharedMemoryOfIdleSession() throws IOException {
        Path nodeMappings = Path.of("/proc/" + owner.getProcessId() + "/maps");
        SpillFile file = TestFiles.writeFile(session, 1, 40 * MIB);
        TestFiles.verifyFile(file, 1, 40 * MIB);
        await().atMost(Duration.ofSeconds(30))
                .until(() -> !(Files.readString(nodeMappings) + Files.readString(Path.of("/proc/self/maps")))
                        .contains(owner.getMemoryDirectory() + "/transfer/"));
        TestFiles.verifyFile(file, 1, 40 * MIB);
    }

    /** Replaces the session with one that has its own memory of {@code limitMib}. */
    private void reopenSession(int limitMib) throws IOException, ReflectiveOperationException {
        Method open = SpillSession.class.getDeclaredMethod("open", Path.class, String.class, ClientMemory.class);
        open.setAccessible(true);
        session.close();
        session = (SpillSession) open.invoke(null, owner.getSocket(), "task", new ClientMemory(limitMib));
    }

    /** The index of each stream is the seed of its bytes. */
    private List<SpillInputStream> openRuns(int runCount, int runBytes) throws IOException {
        List<SpillFile> files = new ArrayList<>();
        for (int seed = 0; seed < runCount; seed++) {
            files.add(TestFiles.writeFile(session, seed, runBytes));
        }
        // A file whose seal is unanswered is not read ahead.
        session.getStatistics();
        List<SpillInputStream> inputs = new ArrayList<>();
        for (SpillFile file : files) {
            inputs.add(file.openInputStream());
        }
        return inputs;
    }

    private static void readRuns(List<SpillInputStream> inputs, int callBytes) throws IOException {
        for (int seed = 0; seed < inputs.size(); seed++) {
            TestFiles.verifyNextBytes(inputs.get(seed), seed, callBytes);
        }
    }

    private int countSegmentDescriptors() throws IOException {
        int count = 0;
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                count += Files.readSymbolicLink(descriptor.toPath())
                                .startsWith(owner.getMemoryDirectory().resolve("transfer"))
                        ? 1
                        : 0;
            } catch (NoSuchFileException expected) {
                // The descriptor was closed after the listing.
            }
        }
        return count;
    }
}

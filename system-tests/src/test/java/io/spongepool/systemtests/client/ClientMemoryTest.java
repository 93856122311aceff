package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
        // The client still has up to 8 MiB of the last files.
        assertThat(amplification).isBetween(0.95, 1.02);
    }

    @Test
    void readsSmallFilesInOrderWithoutRoundTrips() throws IOException {
        List<SpillFile> files = new ArrayList<>();
        for (int seed = 0; seed < 100; seed++) {
            files.add(session.createFile());
            try (SpillOutputStream output = files.get(seed).openOutputStream()) {
                TestFiles.writeRange(output, seed, 0, 5000);
                output.sync();
            }
        }
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        TestFiles.verifyFile(files.get(0), 0, 5000);
        TestFiles.verifyFile(files.get(1), 1, 5000);
        await().until(() -> owner.getMetric("READ_BYTES_TOTAL") - startBytes >= 100 * 5000);
        for (int seed = 2; seed < files.size(); seed++) {
            TestFiles.verifyFile(files.get(seed), seed, 5000);
        }
        assertThat(owner.getMetric("READ_BYTES_TOTAL") - startBytes).isEqualTo(100 * 5004);
    }

    @Test
    void deliversSmallFilesThatWereClosedWhileNodeWasDown() throws IOException {
        List<SpillFile> files = new ArrayList<>();
        int[] lengths = {1, 4092, 300_000, MIB};
        owner.kill();
        try {
            for (int length : lengths) {
                files.add(TestFiles.writeFile(session, length, length));
                TestFiles.verifyFile(files.get(files.size() - 1), length, length);
            }
        } finally {
            owner.start();
        }
        long startBytes = owner.getMetric("READ_BYTES_TOTAL");
        // These displace the first files from the client's memory.
        for (int seed = 0; seed < 40; seed++) {
            TestFiles.writeFile(session, seed, MIB / 2);
        }
        for (int index = 0; index < lengths.length; index++) {
            TestFiles.verifyFile(files.get(index), lengths[index], lengths[index]);
        }
        assertThat(owner.getMetric("READ_BYTES_TOTAL")).isGreaterThan(startBytes + MIB);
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
}

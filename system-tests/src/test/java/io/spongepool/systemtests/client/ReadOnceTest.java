package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyNextBytes;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadOnceTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void freesHeldChunksWhileReadingAndKeepsRedundancyThroughRestart(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                        .nodeCount(4)
                        .memoryBytes(256 * MIB)
                        .diskBytes(1L << 30)
                        .setting(0, "memory.size", "0")
                        .setting(0, "disk.size", "0")
                        .setting(0, "disk.backing-time", "3s")
                        .start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "task")) {
            LocalNode owner = cluster.getNode(0);
            SpillFile file = writeFile(session, 1, 64 * MIB);
            await().atMost(TIMEOUT).until(() -> owner.getMetric("STAGING_BYTES") == 0);

            long fullCount = countHeldChunks(cluster);
            SpillInputStream input = file.openReadOnceInputStream();

            verifyNextBytes(input, 1, 40 * MIB);
            await().atMost(TIMEOUT).until(() -> owner.getMetric("DISCARDED_BYTES_TOTAL") >= 32 * MIB);
            await().atMost(TIMEOUT).until(() -> countHeldChunks(cluster) <= fullCount - 32);
            owner.restart();
            verifyNextBytes(input, 1, MIB);
            try (SpillInputStream second = file.openInputStream()) {
                assertThatThrownBy(second::read)
                        .isExactlyInstanceOf(IOException.class)
                        .hasMessageContaining("are discarded");
            }
            // The health check has the owner reconcile its leases, and fails on a degraded stripe.
            Commands.runCommand(
                    Launcher.getScript(),
                    "status",
                    "--wait-healthy",
                    "--timeout",
                    "120s",
                    "--socket",
                    owner.getSocket());
            assertThat(owner.getMetric("DEGRADED_STRIPES")).isZero();
            assertThat(owner.getMetric("REPAIRED_CHUNKS_TOTAL")).isZero();

            findFullestHolder(cluster).kill();
            verifyNextBytes(input, 1, 23 * MIB);

            assertThat(input.read()).isEqualTo(-1);
            assertThat(file.length()).isEqualTo(64 * MIB);
            assertThat(owner.getMetric("FAILED_READS_TOTAL")).isZero();
            await().atMost(TIMEOUT).until(() -> countHeldChunks(cluster) == 0);
        }
    }

    @Test
    void freesOwnFilesWhileReading(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                        .nodeCount(1)
                        .enableShortCircuit()
                        .memoryBytes(512 * MIB)
                        .diskBytes(2L << 30)
                        .start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "task")) {
            LocalNode node = cluster.getNode(0);
            SpillFile first = writeFile(session, 1, 20 * MIB + 1);
            SpillFile second = writeFile(session, 2, 80 * MIB + 1);
            assertThat(countTaskFiles(node)).isGreaterThan(4);
            long fullCount = countTaskFiles(node);

            SpillInputStream input = second.openReadOnceInputStream();
            verifyNextBytes(input, 2, 60 * MIB);
            assertThat(countTaskFiles(node)).isLessThan(fullCount - 1);
            assertThatThrownBy(() -> input.seek(60 * MIB - 1))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("are discarded");
            assertThatIllegalArgumentException().isThrownBy(() -> first.discardPrefix(20 * MIB + 2));
            first.discardPrefix(19 * MIB + 7);
            SpillInputStream rest = first.openInputStream();
            assertThatThrownBy(rest::read).isExactlyInstanceOf(IOException.class);
            rest.seek(19 * MIB + 7);
            verifyNextBytes(rest, 1, MIB - 6);
            first.discardPrefix(first.length());
            verifyNextBytes(input, 2, 20 * MIB + 1);

            assertThat(countTaskFiles(node)).isZero();
            assertThat(node.getMetric("FAILED_READS_TOTAL")).isZero();
            first.delete();
            second.delete();
            TestFiles.verifyFile(writeFile(session, 3, MIB), 3, MIB);
        }
    }

    private static LocalNode findFullestHolder(LocalCluster cluster) throws IOException {
        LocalNode fullest = cluster.getNode(0);
        for (LocalNode node : cluster.getNodes()) {
            fullest = node.getMetric("HELD_CHUNKS") > fullest.getMetric("HELD_CHUNKS") ? node : fullest;
        }
        return fullest;
    }

    private static long countTaskFiles(LocalNode node) {
        return Stream.of(node.getDiskDirectory().resolve("tasks").toFile().listFiles())
                .mapToLong(File::length)
                .filter(length -> length > MIB)
                .count();
    }

    private static long countHeldChunks(LocalCluster cluster) throws IOException {
        long count = 0;
        for (LocalNode node : cluster.getNodes()) {
            count += node.isRunning() ? node.getMetric("HELD_CHUNKS") : 0;
        }
        return count;
    }
}

package io.spongepool.systemtests.storage;

import static io.spongepool.client.testing.SeededFile.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An owner with the metadata of 1 TB: 4,000 MiB in 4 KiB chunks are 1.15 million chunks, parity included. */
@Tag("long")
@Timeout(1800)
class MetadataScaleTest {
    private static final int FILE_COUNT = 1000;
    private static final int FILE_MIB = 4;

    @Test
    void ownerRestartsWithMetadataOfOneTerabyte(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                        .nodeCount(11)
                        .memoryBytes(600L * MIB)
                        .setting("chunk.size", "4k")
                        .setting("placement.strict-tier-order", "true")
                        .setting(0, "memory.size", "0")
                        .start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "metadata-scale")) {
            LocalNode owner = cluster.getNode(0);
            long startNanos = System.nanoTime();
            List<SeededFile> files = new ArrayList<>();
            while (files.size() < FILE_COUNT) {
                files.add(SeededFile.writeFile(session, FILE_MIB));
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> owner.getMetric("STAGING_BYTES") == 0);
            long chunkCount = owner.getMetric("REMOTE_PLACEMENTS_TOTAL");
            System.out.printf("Placed %d chunks in %.1f s%n", chunkCount, (System.nanoTime() - startNanos) / 1e9);
            long heapBytes = measureLiveHeapBytes(owner);

            owner.kill();
            startNanos = System.nanoTime();
            owner.start();
            Duration restartTime = Duration.ofNanos(System.nanoTime() - startNanos);

            System.out.printf(
                    "Live heap %d MiB, log files %d MiB, restart %d ms%n",
                    heapBytes / MIB, getLogFileBytes(owner) / MIB, restartTime.toMillis());
            assertThat(chunkCount).isGreaterThan(1_100_000);
            assertThat(heapBytes).isLessThan(512L * MIB);
            assertThat(restartTime).isLessThan(Duration.ofSeconds(15));
            for (SeededFile file : files) {
                file.verifyContents();
            }
            session.close();
            await().atMost(Duration.ofMinutes(1)).until(() -> getLogFileBytes(owner) < 4 * MIB);
        }
    }

    private static long getLogFileBytes(LocalNode node) throws IOException {
        return Files.size(node.getMemoryDirectory().resolve("metadata-0"))
                + Files.size(node.getMemoryDirectory().resolve("metadata-1"));
    }

    private static long measureLiveHeapBytes(LocalNode node) throws IOException {

        List<String> histogram = Commands.runCommand(
                        Commands.getJdkTool("jcmd"), node.getProcessId(), "GC.class_histogram")
                .lines()
                .toList();
        histogram.stream().limit(12).forEach(System.out::println);
        String total = histogram.get(histogram.size() - 1);
        return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
    }
}

package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TaskFileCompactionTest {
    /** The remaining files are read throughout, so some reads overlap the move of their pages. */
    @Test
    void returnsSpaceOfDeletedFilesThatShareTaskFiles(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                        .nodeCount(1)
                        .enableShortCircuit()
                        .memoryBytes(512 * MIB)
                        .diskBytes(2L << 30)
                        .start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "task")) {
            LocalNode node = cluster.getNode(0);
            Map<Integer, SpillFile> files = new TreeMap<>();
            for (int seed = 0; seed < 800; seed++) {
                files.put(seed, writeFile(session, seed, getLength(seed)));
            }
            assertThat(sumTaskFileBytes(node)).isGreaterThan(70L * MIB);
            for (int seed = 0; seed < 800; seed++) {
                if (seed % 10 != 0) {
                    files.remove(seed).delete();
                }
            }
            await().atMost(Duration.ofSeconds(60))
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        verifyFiles(files);
                        return sumTaskFileBytes(node) <= 32L * MIB;
                    });
            verifyFiles(files);
        }
    }

    private static void verifyFiles(Map<Integer, SpillFile> files) throws IOException {
        for (Map.Entry<Integer, SpillFile> entry : files.entrySet()) {
            verifyFile(entry.getValue(), entry.getKey(), getLength(entry.getKey()));
        }
    }

    private static int getLength(int seed) {
        return 50_000 + 131 * seed;
    }

    private static long sumTaskFileBytes(LocalNode node) {
        return Stream.of(node.getDiskDirectory().resolve("tasks").toFile().listFiles())
                .mapToLong(File::length)
                .sum();
    }
}

package io.spongepool.cli;

import static io.spongepool.cli.CommandResult.readOutput;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class CredentialRotationTest {
    @TempDir
    Path directory;

    @Test
    @Timeout(600)
    void rollingRestartsRotateCredentialsUnderRunningTasks() throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        AtomicBoolean rotated = new AtomicBoolean();
        try (LocalCluster cluster = LocalCluster.builder(directory)
                        .nodeCount(3)
                        .memoryBytes(32L << 20)
                        .start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "long task")) {
            Path tlsDirectory = directory.resolve("tls");
            String oldAuthority = Files.readString(tlsDirectory.resolve("trusted.pem"));
            SeededFile longLivedFile = SeededFile.writeFile(session, 160, 0);
            assertThat(cluster.getNode(0).getMetric("REMOTE_PLACEMENTS_TOTAL")).isPositive();
            Future<Integer> verifiedFileCount = executor.submit(() -> spillUntil(cluster.getNode(1), rotated));

            for (String step : List.of("prepare", "activate", "finish")) {
                readOutput("credentials", step, "--dir", tlsDirectory);
                for (LocalNode node : cluster.getNodes()) {
                    assertThat(node.getMetric("PEER_REJECTED_CONNECTIONS_TOTAL"))
                            .isZero();
                    node.stop();
                    assertThat(node.getPidFile()).doesNotExist();
                    node.start();
                    readOutput("status", "--wait-healthy", "--socket", node.getSocket());
                }
                longLivedFile.verifyContents();
            }
            rotated.set(true);

            assertThat(verifiedFileCount.get()).isPositive();
            assertThat(Files.readString(tlsDirectory.resolve("trusted.pem"))).doesNotContain(oldAuthority);
        } finally {
            executor.shutdownNow();
        }
    }

    private static int spillUntil(LocalNode node, AtomicBoolean finished) throws IOException {
        int fileCount = 0;
        try (SpillSession session = SpillSession.open(node.getSocket(), "busy task")) {
            while (!finished.get()) {
                SeededFile file = SeededFile.writeFile(session, 80, ++fileCount);
                file.verifyContents();
                file.file().delete();
            }
        }
        return fileCount;
    }
}

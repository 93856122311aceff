package io.spongepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.DataUnavailableException;
import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.admin.StatusReport.ProblemRow;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The status of another node names each loss and each stalled task, whichever nodes stop. */
@Timeout(300)
final class LossReportTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    Path directory;

    @Test
    void listsCorruptOwnFileWhileItsNodeIsDown() throws IOException {
        try (LocalCluster cluster = createBuilder(3).enableShortCircuit().start();
                SpillSession session = SpillSession.open(cluster.getNode(2).getSocket(), "reader")) {
            LocalNode owner = cluster.getNode(2);
            LocalNode observer = cluster.getNode(0);
            SeededFile file = SeededFile.writeFile(session, 2, 1);
            for (Path segment : listFiles(owner.getDiskDirectory().resolve("tasks"), "")) {
                try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.allocate(16), 5000);
                }
            }

            assertThatThrownBy(file::verifyContents).isInstanceOf(DataUnavailableException.class);
            List<ProblemRow> expected = waitForProblems(observer, "Read failed", 1);
            assertThat(expected.get(0).message()).startsWith("Task reader could not read");

            owner.kill();
            waitForProblems(observer, "Node down", 1);
            assertThat(waitForProblems(observer, "Read failed", 1)).isEqualTo(expected);
            owner.start();
            waitForProblems(observer, "Node down", 0);
            assertThat(waitForProblems(observer, "Read failed", 1)).isEqualTo(expected);
        }
    }

    @Test
    void listsSessionLostWithMetadataLog() throws IOException {
        try (LocalCluster cluster = createBuilder(1).start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "reader")) {
            LocalNode owner = cluster.getNode(0);
            SeededFile file = SeededFile.writeFile(session, 2, 1);
            owner.kill();
            owner.deleteMirrors();
            for (Path log : listFiles(owner.getMemoryDirectory(), "metadata-")) {
                Files.delete(log);
            }
            owner.start();

            assertThatThrownBy(file::verifyContents).isInstanceOf(IOException.class);
            assertThat(waitForProblems(owner, "Read failed", 1).get(0).message())
                    .contains("metadata log");
        }
    }

    @Test
    void countsLocalChunksAsUnreadableUntilTheirFilesReturn() throws IOException {
        try (LocalCluster cluster = createBuilder(1).start();
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "reader")) {
            LocalNode owner = cluster.getNode(0);
            SeededFile file = SeededFile.writeFile(session, 24, 1);
            await().atMost(TIMEOUT).until(() -> owner.getMetric("STAGING_BYTES") == 0);
            owner.kill();
            List<Path> chunkFiles = listFiles(owner.getDiskDirectory(), "chunks-");
            for (Path chunkFile : chunkFiles) {
                Files.move(chunkFile, directory.resolve(chunkFile.getFileName()));
            }
            owner.start();

            waitForProblems(owner, "Data unreadable", 1);
            await().atMost(TIMEOUT).until(() -> owner.getMetric("UNREADABLE_BYTES") >= 24 << 20);
            assertThat(owner.getMetric("DEGRADED_STRIPES")).isZero();

            owner.kill();
            for (Path chunkFile : chunkFiles) {
                Files.move(directory.resolve(chunkFile.getFileName()), chunkFile);
            }
            owner.start();
            file.verifyContents();
            assertThat(owner.getMetric("UNREADABLE_BYTES")).isZero();
        }
    }

    @Test
    void listsLossOfTaskThatEndsWhileItsNodeIsDown() throws IOException {
        try (LocalCluster cluster = createBuilder(3)
                .setting(2, "memory.size", "0")
                .setting(2, "disk.size", "0")
                .start()) {
            LocalNode owner = cluster.getNode(2);
            try (SpillSession session = SpillSession.open(owner.getSocket(), "reader")) {
                SeededFile.writeFile(session, 24, 1);
                await().atMost(TIMEOUT).until(() -> owner.getMetric("STAGING_BYTES") == 0);
                cluster.getNode(0).kill();
                cluster.getNode(1).kill();
                waitForProblems(owner, "Data unreadable", 1);
                Path events = owner.getMemoryDirectory().resolve("events");
                await().atMost(TIMEOUT).until(() -> Files.exists(events));
                assertThat(waitForProblems(owner, "Data lost", 0)).isEmpty();
                owner.kill();
            }
            owner.start();

            assertThat(waitForProblems(owner, "Data lost", 1).get(0).message()).contains("task reader");
        }
    }

    @Test
    void listsNoLossIfHoldersReturnBeforeTaskEnds() throws IOException {
        try (LocalCluster cluster = createBuilder(3)
                .setting(2, "memory.size", "0")
                .setting(2, "disk.size", "0")
                .start()) {
            LocalNode owner = cluster.getNode(2);
            Path events = owner.getMemoryDirectory().resolve("events");
            try (SpillSession session = SpillSession.open(owner.getSocket(), "reader")) {
                SeededFile file = SeededFile.writeFile(session, 24, 1);
                await().atMost(TIMEOUT).until(() -> owner.getMetric("STAGING_BYTES") == 0);
                cluster.getNode(0).kill();
                cluster.getNode(1).kill();
                await().atMost(TIMEOUT).until(() -> Files.exists(events));
                owner.kill();
                for (LocalNode node : cluster.getNodes()) {
                    node.start();
                }
                file.verifyContents();
            }

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(events).content().doesNotContain("provisional"));
            assertThat(events).content().doesNotContain("Data lost");
        }
    }

    @Test
    void accountsForAllStalledTasksAfterTrackerRestart() throws IOException {
        List<SpillSession> sessions = new ArrayList<>();
        try (LocalCluster cluster = createBuilder(2).start()) {
            LocalNode tracker = cluster.getNode(0);
            while (sessions.size() < 40) {
                sessions.add(SpillSession.open(cluster.getNode(1).getSocket(), "task" + sessions.size()));
            }
            await().atMost(TIMEOUT)
                    .until(() -> tracker.getStatusJson().replaceAll("\\s", "").contains("\"sessionCount\":40"));
            cluster.getNode(1).kill();
            waitForProblems(tracker, "Task stalled", 33);
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                assertThat(tracker.getMemoryDirectory().resolve("members"))
                        .content()
                        .contains("taskName");
                assertThat(tracker.getMemoryDirectory().resolve("events"))
                        .content()
                        .contains("8 more");
            });
            tracker.restart();

            assertThat(waitForProblems(tracker, "Task stalled", 33))
                    .last()
                    .extracting(ProblemRow::message)
                    .isEqualTo("8 more tasks had a session on this node");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(waitForProblems(tracker, "Task stalled", 33)
                                    .get(0)
                                    .message())
                            .endsWith("ago, so the engine may have to rerun it"));
        } finally {
            for (SpillSession session : sessions) {
                session.close();
            }
        }
    }

    private ClusterBuilder createBuilder(int nodeCount) {
        return LocalCluster.builder(directory.resolve("cluster"))
                .nodeCount(nodeCount)
                .memoryBytes(64L << 20);
    }

    private static List<Path> listFiles(Path parent, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
    }

    private static List<ProblemRow> waitForProblems(LocalNode node, String title, int expectedCount) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> StatusReport.fromJson(node.getStatusJson()).problems().stream()
                                .filter(row -> row.title().equals(title))
                                .toList(),
                        rows -> rows.size() == expectedCount);
    }
}

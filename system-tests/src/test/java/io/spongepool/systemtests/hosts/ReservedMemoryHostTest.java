package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.node.cluster.os.MemoryCgroup;
import io.spongepool.systemtests.history.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Nodes without disk directories. The task runs on node 0, and the others lend reserved memory. */
@Execution(ExecutionMode.CONCURRENT)
class ReservedMemoryHostTest {
    private static final int FILE_BYTES = 48 * MIB;
    private static final int LENDER = 1;

    @TempDir
    Path directory;

    @Test
    void keepsChunksThroughRemovalOfFilesAndRestartOfAllLenders() throws Exception {
        try (LocalCluster cluster = createBuilder(4).start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            SpillFile file = writePlacedFile(cluster, session);
            assertThat(StatusReport.fromJson(cluster.getNode(LENDER).getStatusJson())
                            .node()
                            .reservedBytes())
                    .isPositive();

            for (LocalNode lender : cluster.getNodes().subList(1, 4)) {
                Path reservedFile = lender.getMemoryDirectory().resolve("reserved-0");
                long chunkCount = lender.getMetric("HELD_CHUNKS");
                Files.delete(reservedFile);
                await().atMost(Tasks.TIMEOUT).until(() -> Files.exists(reservedFile));
                lender.restart();
                assertThat(lender.getMetric("HELD_CHUNKS")).isEqualTo(chunkCount);
            }
            // A read would rebuild and repair the chunks of a lender to which the owner has not reconnected yet.
            await().atMost(Tasks.TIMEOUT).until(() -> cluster.getNode(0).getMetric("UNREACHABLE_HOLDERS") == 0);

            verifyFile(file, 1, FILE_BYTES);
            assertThat(cluster.getNode(0).getMetric("REPAIRED_CHUNKS_TOTAL")).isZero();
        }
    }

    @Test
    void keepsChunksWithoutDestinationAfterSettingIsRemoved() throws Exception {
        try (LocalCluster cluster = createBuilder(3).start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            SpillFile file = writePlacedFile(cluster, session);
            LocalNode lender = cluster.getNode(LENDER);

            changeReservedSetting(lender, "");
            lender.restart();

            Tasks.waitForStatus(lender, "Reclaim blocked", true);
            cluster.getNode(2).kill();
            verifyFile(file, 1, FILE_BYTES);
        }
    }

    @Test
    void refusesSizeAboveTmpfsAndSurvivesFullTmpfs() throws Exception {
        Prerequisites.assumeScriptSucceeds("unshare --mount mount -t tmpfs tmpfs /mnt");
        Path tmpfs = Files.createDirectory(directory.resolve("tmpfs"));
        Commands.runCommand("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", tmpfs);
        try (LocalCluster cluster = createBuilder(5)
                        .setting(
                                LENDER,
                                "memory.directory",
                                tmpfs.resolve("memory").toString())
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            LocalNode lender = cluster.getNode(LENDER);
            SpillFile first = writePlacedFile(cluster, session);

            Commands.runCommand("sh", "-c", "cat /dev/zero > \"$0\" || true", tmpfs.resolve("filler"));
            SpillFile second = writePlacedFile(cluster, session);

            Tasks.waitForStatus(lender, "Reserved memory missing", true);
            lender.kill();
            changeReservedSetting(lender, "256 MiB");
            assertThatIOException()
                    .isThrownBy(lender::start)
                    .withMessageContainingAll("memory.reserved is 256 MiB", "tmpfs mount");
            verifyFile(first, 1, FILE_BYTES);
            verifyFile(second, 1, FILE_BYTES);
        } finally {
            Commands.runCommand("umount", "--lazy", tmpfs);
        }
    }

    @Test
    void keepsChunksOffTheDiskBelowAnUnmountedTmpfs() throws Exception {
        Prerequisites.assumeScriptSucceeds("unshare --mount mount -t tmpfs tmpfs /mnt");
        Path tmpfs = Files.createDirectory(directory.resolve("tmpfs"));
        Path memoryDirectory = tmpfs.resolve("memory");
        Commands.runCommand("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", tmpfs);
        try (LocalCluster cluster = createBuilder(4)
                        .setting(LENDER, "memory.directory", memoryDirectory.toString())
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            SpillFile first = writePlacedFile(cluster, session);

            Commands.runCommand("umount", "--lazy", tmpfs);

            Tasks.waitForStatus(cluster.getNode(LENDER), "is no longer on a tmpfs", true);
            verifyFile(writePlacedFile(cluster, session), 1, FILE_BYTES);
            assertThat(memoryDirectory).isDirectoryNotContaining("glob:**/reserved-*");
            cluster.getNode(2).kill();
            verifyFile(first, 1, FILE_BYTES);
        } finally {
            Commands.runCommand("sh", "-c", "umount --lazy \"$0\" || true", tmpfs);
        }
    }

    @Test
    void refusesSizeAboveCgroupLimit() throws Exception {
        try (MemoryCgroup cgroup = MemoryCgroup.tryCreate().orElseGet(() -> abort("Needs root and cgroup v1"))) {
            cgroup.setLimit(1024 * MIB);
            ClusterBuilder builder =
                    createBuilder(1).commandPrefix(0, cgroup.getCommandPrefix()).setting(0, "memory.reserved", "900m");

            assertThatIOException()
                    .isThrownBy(builder::start)
                    .withMessageContainingAll("memory.reserved is 900 MiB", "cgroup");
        }
    }

    @Test
    void refusesSizeThatConfiguredLinkCannotReclaim() {
        ClusterBuilder builder =
                createBuilder(1).setting(0, "network.link-rate", "1 MiB/s").setting(0, "memory.reserved", "101m");

        assertThatIOException()
                .isThrownBy(builder::start)
                .withMessageContainingAll("memory.reserved is 101 MiB", "network.link-rate allows only 100 MiB");
    }

    private ClusterBuilder createBuilder(int nodeCount) {
        ClusterBuilder builder = LocalCluster.builder(directory)
                .nodeCount(nodeCount)
                .memoryBytes(32 * MIB)
                .setting("disk.directories", "");
        for (int index = 1; index < nodeCount; index++) {
            builder.setting(index, "memory.reserved", "96m");
        }
        return builder;
    }

    private static SpillFile writePlacedFile(LocalCluster cluster, SpillSession session) throws IOException {
        SpillFile file = writeFile(session, 1, FILE_BYTES);
        await().atMost(Tasks.TIMEOUT).until(() -> cluster.getNode(0).getMetric("STAGING_BYTES") == 0);
        return file;
    }

    /** An empty {@code value} removes the setting. */
    private static void changeReservedSetting(LocalNode node, String value) throws IOException {
        String config = Files.readString(node.getConfigFile());
        Files.writeString(
                node.getConfigFile(),
                config.replaceAll("(?m)^memory\\.reserved.*$", value.isEmpty() ? "" : "memory.reserved=" + value));
    }
}

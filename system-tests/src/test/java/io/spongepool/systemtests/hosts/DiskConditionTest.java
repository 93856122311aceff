package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static io.spongepool.systemtests.hosts.Tasks.waitForStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.systemtests.history.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node with a file system on a loop device that becomes read-only, is unmounted or hangs. */
@Execution(ExecutionMode.CONCURRENT)
class DiskConditionTest {
    private static final int FILE_BYTES = 60 * MIB;
    private static final String FAILURE_TEXT = "has failed";

    @TempDir
    Path directory;

    @AfterEach
    void unmountDisk() throws IOException {
        Commands.runCommand("sh", "-c", "umount --lazy \"$0\"; true", getMountPoint());
    }

    @Test
    void readsReadOnlyDiskAndAllowsItsRepair() throws Exception {
        createDisk("mkfs.ext4 -q -e remount-ro");
        try (LocalCluster cluster =
                        createBuilder(getMountPoint().resolve("spill")).start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            LocalNode node = cluster.getNode(0);
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            await().atMost(Tasks.TIMEOUT).until(() -> node.getMetric("STAGING_BYTES") == 0);
            runShell("sync --file-system mount; device=$(findmnt --noheadings --output SOURCE mount); "
                    + "echo test > /sys/fs/ext4/${device##*/}/trigger_fs_error");
            waitForStatus(node, "Read-only file system", true);
            verifyFile(file, 1, FILE_BYTES);
            node.restart();
            verifyFile(file, 1, FILE_BYTES);

            await().atMost(Tasks.TIMEOUT).ignoreExceptions().untilAsserted(() -> runShell("umount mount"));
            // A copy, because a parallel test's mount namespace can keep the read-only superblock of the image alive.
            runShell("cp image repaired; e2fsck -p repaired || [ $? = 1 ]; mount -o loop repaired mount");
            waitForStatus(node, FAILURE_TEXT, false);
            verifyFile(file, 1, FILE_BYTES);
            verifyFile(writeFile(session, 2, FILE_BYTES), 2, FILE_BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"spill", ""})
    void writesNothingBelowTheMountPointOfAnUnmountedDisk(String subdirectory) throws Exception {
        createDisk("mkfs.ext4 -q");
        try (LocalCluster cluster = createBuilder(getMountPoint().resolve(subdirectory), directory.resolve("other"))
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            LocalNode node = cluster.getNode(0);
            runShell("umount --lazy mount");
            verifyFile(writeFile(session, 1, FILE_BYTES), 1, FILE_BYTES);
            waitForStatus(node, getMountPoint() + " is not mounted", true);
            node.restart();
            verifyFile(writeFile(session, 2, FILE_BYTES), 2, FILE_BYTES);
            assertThat(getMountPoint()).isDirectoryNotContaining("glob:**/{spill,node.lock,chunks-*}");

            runShell("mount -o loop image mount");
            waitForStatus(node, FAILURE_TEXT, false);
        }
    }

    @Test
    void restartsAndReadsWhileTheDiskIsFrozen() throws Exception {
        createDisk("mkfs.ext4 -q");
        try (LocalCluster cluster = createBuilder(getMountPoint().resolve("spill"), directory.resolve("other"))
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            LocalNode node = cluster.getNode(0);
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            node.kill();
            runShell("fsfreeze --freeze mount");
            try {
                node.start();
                waitForStatus(node, "did not answer at start-up", true);
                verifyFile(file, 1, FILE_BYTES);
                verifyFile(writeFile(session, 2, FILE_BYTES), 2, FILE_BYTES);
            } finally {
                runShell("fsfreeze --unfreeze mount");
            }
            waitForStatus(node, FAILURE_TEXT, false);
        }
    }

    @Test
    void countsBtrfsSubvolumesAsOneDisk() throws Exception {
        Prerequisites.assumeScriptSucceeds("grep -qw btrfs /proc/filesystems || modprobe btrfs");
        createDisk("mkfs.btrfs -q");
        runShell("btrfs subvolume create mount/a; btrfs subvolume create mount/b");
        try (LocalCluster cluster = createBuilder(
                        getMountPoint().resolve("a"), getMountPoint().resolve("b"))
                .diskBytes(4096L * MIB)
                .start()) {
            assertThat(StatusReport.fromJson(cluster.getNode(0).getStatusJson())
                            .node()
                            .diskFreeBytes())
                    .isBetween(100L * MIB, 400L * MIB);
        }
    }

    @Test
    void recreatesTheOnlyDirectoryWithoutFailingAWrite() throws Exception {
        Path disk = directory.resolve("disk");
        try (LocalCluster cluster = createBuilder(disk).start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            runShell("mv disk removed");
            verifyFile(writeFile(session, 1, FILE_BYTES), 1, FILE_BYTES);
        }
    }

    private Path getMountPoint() {
        return directory.resolve("mount");
    }

    private void createDisk(String mkfsCommand) throws IOException {
        Prerequisites.assumeScriptSucceeds(
                "command -v " + mkfsCommand.replaceFirst(" .*", "") + "; unshare --mount losetup --find");
        Files.createDirectory(getMountPoint());
        runShell("truncate --size=400M image; " + mkfsCommand + " image; mount -o loop image mount");
    }

    private ClusterBuilder createBuilder(Path... diskDirectories) {
        return LocalCluster.builder(directory)
                .nodeCount(1)
                .memoryBytes(16 * MIB)
                .setting("disk.reserve", "0")
                .setting("disk.write-rate", "200 MiB/s")
                .setting(
                        "disk.directories",
                        Stream.of(diskDirectories).map(Path::toString).collect(Collectors.joining(",")));
    }

    private void runShell(String script) throws IOException {
        Commands.runProcess(new ProcessBuilder(List.of("sh", "-ec", script)).directory(directory.toFile()));
    }
}

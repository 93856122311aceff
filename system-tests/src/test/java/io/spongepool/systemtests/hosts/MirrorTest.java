package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static io.spongepool.systemtests.client.TestFiles.writeRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.DataUnavailableException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log, staging or their mirror is removed or damaged when the node is killed. */
class MirrorTest {
    private static final int FILE_BYTES = 3 * MIB;
    private static final int COMMIT_OFFSET = 16;
    private static final int HEADER_BYTES = 24;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private LocalNode node;

    @BeforeEach
    void startNode() throws IOException {
        // The disk mirror would hide a failed restore from tmpfs.
        startNode(false);
    }

    private void startNode(boolean usesDiskMirror) throws IOException {
        cluster = LocalCluster.builder(directory)
                .nodeCount(1)
                .setting(0, "mirror.use-disks", String.valueOf(usesDiskMirror))
                .start();
        node = cluster.getNode(0);
    }

    @AfterEach
    void stopNode() throws IOException {
        cluster.close();
    }

    @Test
    void keepsPlacedChunksAfterRemovalOfMemoryDirectory() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            await().atMost(Tasks.TIMEOUT).until(() -> node.getMetric("STAGING_BYTES") == 0);
            node.kill();
            Commands.runCommand("rm", "-r", node.getMemoryDirectory());
            node.start();
            verifyFile(file, 1, FILE_BYTES);
            verifyFile(writeFile(session, 2, FILE_BYTES), 2, FILE_BYTES);
        }
    }

    @Test
    void keepsSessionsOfNodeWithoutDisks() throws IOException {
        cluster.close();
        cluster = LocalCluster.builder(directory)
                .setting(0, "disk.directories", "")
                .setting(0, "mirror.use-disks", "false")
                .start();
        node = cluster.getNode(0);
        keepsPlacedChunksAfterRemovalOfMemoryDirectory();
    }

    @Test
    void refusesRemovalOfDiskDirectoryAfterRestore() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            await().atMost(Tasks.TIMEOUT).until(() -> node.getMetric("STAGING_BYTES") == 0);
            node.kill();
            Commands.runCommand("rm", "-r", node.getMemoryDirectory());
            String config = Files.readString(node.getConfigFile());
            Files.writeString(node.getConfigFile(), config.replace("node-0/disk", "node-0/other"));
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatIOException().isThrownBy(node::start).withMessageContaining("disk.directories included");
            }
            Files.writeString(node.getConfigFile(), config);
            node.start();
            verifyFile(file, 1, FILE_BYTES);
        }
    }

    @Test
    void keepsStagedBytesAfterCorruption() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream()) {
                writeRange(output, 1, 0, FILE_BYTES);
                output.sync();
                node.kill();
                Path active = findActiveFile();
                byte[] bytes = Files.readAllBytes(active);
                bytes[readCommittedLength(active) - 1] ^= 1;
                Files.write(active, bytes);
                node.start();
            }
            verifyFile(file, 1, FILE_BYTES);
        }
    }

    /** The kill follows the acknowledgment without a delay. */
    @ParameterizedTest
    @CsvSource({"false, ''", "false, segment-0", "false, metadata-0 metadata-1", "true, ''"})
    void keepsStagedBytesAfterRemoval(boolean removesMirror, String names) throws IOException {
        cluster.close();
        startNode(true);
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream()) {
                for (int length : List.of(100_000, 200_000, 300_000)) {
                    writeRange(output, 1, length - 100_000, length);
                    output.sync();
                    node.kill();
                    Path parent = removesMirror ? node.findMirrorDirectory().orElseThrow() : node.getMemoryDirectory();
                    for (String name : names.split(" ", -1)) {
                        Commands.runCommand("rm", "-rf", parent.resolve(name));
                    }
                    node.start();
                }
            }
            verifyFile(file, 1, 300_000);
        }
        Path mirror = node.findMirrorDirectory().orElseThrow();
        await().atMost(Tasks.TIMEOUT).until(() -> Files.notExists(mirror.resolve("segment-0")));
        waitUntilDiskMirrorHasNoChunks();
    }

    @Test
    void completesWriteThroughRemovalAndKill() throws Exception {
        int length = 96 * MIB;
        try (SpillSession session = Tasks.openSession(node)) {
            FutureTask<SpillFile> writer = new FutureTask<>(() -> writeFile(session, 1, length));
            new Thread(writer).start();
            await().atMost(Tasks.TIMEOUT)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> node.getMetric("APPENDED_BYTES_TOTAL") > 8 * MIB);
            node.pause();
            Commands.runCommand("rm", "-r", node.getMemoryDirectory());
            node.kill();

            node.start();

            verifyFile(writer.get(), 1, length);
        }
    }

    @Test
    void recreatesRemovedMirror() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream()) {
                writeRange(output, 1, 0, 100_000);
                output.sync();
                Path mirror = node.findMirrorDirectory().orElseThrow();
                node.pause();
                Commands.runCommand("rm", "-r", mirror);
                node.resume();
                await().atMost(Tasks.TIMEOUT).until(() -> Files.exists(mirror.resolve("segment-0")));
                writeRange(output, 1, 100_000, 200_000);
                output.sync();
                node.kill();
                Commands.runCommand("rm", "-r", node.getMemoryDirectory());

                node.start();
            }

            verifyFile(file, 1, 200_000);
        }
    }

    @Test
    void restoresFromPreviousMirrorDirectoryAndDeletesIt() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = session.createFile();
            Path previous = node.findMirrorDirectory().orElseThrow();
            try (SpillOutputStream output = file.openOutputStream()) {
                writeRange(output, 1, 0, 100_000);
                output.sync();
                node.kill();
                Commands.runCommand("rm", "-r", node.getMemoryDirectory());
                Files.writeString(
                        node.getConfigFile(),
                        "mirror.directory=" + previous.resolveSibling("other") + "\n",
                        StandardOpenOption.APPEND);

                node.start();
            }

            verifyFile(file, 1, 100_000);
            assertThat(previous).doesNotExist();
            assertThat(node.findMirrorDirectory().orElseThrow().resolve("metadata-0"))
                    .exists();
        }
    }

    /** A process of release 0.2.1 leaves the mirror as it was. Its slots may have other sessions' bytes by now. */
    @Test
    void ignoresMirrorOfEarlierStart() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            Path mirror = node.findMirrorDirectory().orElseThrow();
            Path outdated = mirror.resolveSibling("outdated");
            node.kill();
            Commands.runCommand("cp", "-a", mirror, outdated);
            node.start();
            verifyFile(file, 1, FILE_BYTES);
            node.kill();
            Commands.runCommand("rm", "-r", mirror, node.getMemoryDirectory());
            Files.move(outdated, mirror);

            node.start();

            assertThat(node.getMetric("SESSIONS")).isZero();
            assertThatIOException()
                    .isThrownBy(() -> verifyFile(file, 1, FILE_BYTES))
                    .isInstanceOf(DataUnavailableException.class);
        }
    }

    /** {@code key} leaves the node without a disk, or without room on it. */
    @ParameterizedTest
    @CsvSource({"disk.directories, ''", "disk.size, 64k"})
    void keepsStagedBytesWithoutRoomOnDisk(String key, String value) throws IOException {
        cluster.close();
        cluster = LocalCluster.builder(directory)
                .setting("disk.reserve", "0")
                .setting(0, key, value)
                .start();
        node = cluster.getNode(0);
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream()) {
                writeRange(output, 1, 0, 100_000);
                output.sync();
                node.kill();
                Commands.runCommand("rm", "-r", node.getMemoryDirectory());

                node.start();
            }

            verifyFile(file, 1, 100_000);
        }
        waitUntilDiskMirrorHasNoChunks();
    }

    @Test
    void keepsSessionsOfNodeWhoseDiskHasFailed() throws IOException {
        cluster.close();
        cluster = LocalCluster.builder(directory).start();
        node = cluster.getNode(0);
        node.pause();
        Commands.runCommand("rm", "-r", node.getDiskDirectory());
        Files.createFile(node.getDiskDirectory());
        node.resume();

        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            await().atMost(Tasks.TIMEOUT).until(() -> node.getMetric("STAGING_BYTES") == 0);
            node.kill();
            Commands.runCommand("rm", "-r", node.getMemoryDirectory(), node.getDiskDirectory());

            node.start();

            verifyFile(file, 1, FILE_BYTES);
        }
    }

    private void waitUntilDiskMirrorHasNoChunks() {
        await().atMost(Tasks.TIMEOUT).ignoreExceptions().until(() -> {
            try (Stream<Path> paths = Files.walk(node.getDirectory())) {
                return paths.noneMatch(path -> path.toString().matches(".*/disk-mirror-[^/]*/(?!metadata-).*"));
            }
        });
    }

    /** The committed length of a standby file is negative. */
    private Path findActiveFile() throws IOException {
        Path first = node.getMemoryDirectory().resolve("metadata-0");
        return readCommittedLength(first) > 0 ? first : first.resolveSibling("metadata-1");
    }

    private static int readCommittedLength(Path file) throws IOException {
        return ByteBuffer.wrap(readHeader(file)).getInt(COMMIT_OFFSET);
    }

    private static byte[] readHeader(Path file) throws IOException {
        return Arrays.copyOf(Files.readAllBytes(file), HEADER_BYTES);
    }
}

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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log, staging and their mirror on tmpfs are all removed when the node ends. */
@Execution(ExecutionMode.CONCURRENT)
class DiskMirrorTest {
    private static final int HEADER_BYTES = 24;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private LocalNode node;

    @BeforeEach
    void startNode() throws IOException {
        cluster = LocalCluster.builder(directory).nodeCount(1).start();
        node = cluster.getNode(0);
    }

    @AfterEach
    void stopNode() throws IOException {
        cluster.close();
    }

    @Test
    void keepsPlacedAndStagedBytesThroughRepeatedRemovals() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile placedFile = writePlacedFile(session, 1, 40 * MIB);
            SpillFile stagedFile = session.createFile();
            try (SpillOutputStream output = stagedFile.openOutputStream()) {
                for (int length : List.of(100_000, 200_000, 300_000)) {
                    writeRange(output, 2, length - 100_000, length);
                    output.sync();
                    killNodeOnceMirrorHas(length);
                    emptyTmpfs();
                    node.start();
                }
            }
            verifyFile(placedFile, 1, 40 * MIB);
            verifyFile(stagedFile, 2, 300_000);
        }
        await().atMost(Tasks.TIMEOUT)
                .ignoreExceptions()
                .until(() -> listMirrors().size() == 1 && Commands.measureAllocatedBytes(listMirrors()) < MIB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsStagedBytesOfFastWriterOnceItIsIdleOrNodeStops(boolean stops) throws IOException {
        int length = 900_000;
        try (SpillSession session = Tasks.openSession(node)) {
            List<SpillFile> files = new ArrayList<>();
            List<SpillOutputStream> outputs = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                files.add(session.createFile());
                outputs.add(files.get(index).openOutputStream());
                writeRange(outputs.get(index), index, 0, length);
                outputs.get(index).sync();
            }
            if (stops) {
                node.stop();
            } else {
                killNodeOnceMirrorHas(node.getMetric("APPENDED_BYTES_TOTAL"));
            }
            emptyTmpfs();

            node.start();

            for (int index = 0; index < files.size(); index++) {
                outputs.get(index).close();
                verifyFile(files.get(index), index, length);
            }
        }
    }

    /** The mirror has the start of the file. */
    @Test
    void failsAppendsAfterBytesThatOutdatedMirrorLacks() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillOutputStream output = session.createFile().openOutputStream();
            writeRange(output, 1, 0, 10_000);
            output.sync();
            killNodeOnceMirrorHas(10_000);
            Path outdated = listMirrors().get(0);
            Commands.runCommand("cp", "-a", outdated, directory.resolve("outdated"));
            node.start();
            writeRange(output, 1, 10_000, 20_000);
            output.sync();
            killNodeOnceMirrorHas(20_000);
            Commands.runCommand("rm", "-r", listMirrors().get(0));
            Files.move(directory.resolve("outdated"), outdated);
            emptyTmpfs();

            node.start();

            writeRange(output, 1, 20_000, 30_000);
            assertThatIOException().isThrownBy(output::sync).isInstanceOf(DataUnavailableException.class);
            assertThatIOException().isThrownBy(output::close).isInstanceOf(DataUnavailableException.class);
        }
    }

    @Test
    void keepsStagedBytesAfterRemovalOfStagingAlone() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream()) {
                writeRange(output, 1, 0, 100_000);
                output.sync();
                killNodeOnceMirrorHas(100_000);
                Files.delete(node.getMemoryDirectory().resolve("segment-0"));
                Files.delete(node.findMirrorDirectory().orElseThrow().resolve("segment-0"));

                node.start();
            }

            verifyFile(file, 1, 100_000);
        }
    }

    @Test
    void keepsLogInsteadOfMirrorThatHasNoneOfItsStagedChunks() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            writePlacedFile(session, 1, 100_000).delete();
            waitUntilMirrorHas(0);
            Commands.runCommand("cp", "-a", listMirrors().get(0), directory.resolve("outdated"));
            SpillFile placedFile = writePlacedFile(session, 2, 3 * MIB);
            SpillOutputStream output = session.createFile().openOutputStream();
            writeRange(output, 3, 0, 100_000);
            output.sync();
            killNodeOnceMirrorHas(100_000);
            Path mirror = listMirrors().get(0);
            Commands.runCommand("rm", "-r", mirror);
            Files.move(directory.resolve("outdated"), mirror);
            Files.delete(node.getMemoryDirectory().resolve("segment-0"));
            Files.delete(node.findMirrorDirectory().orElseThrow().resolve("segment-0"));

            node.start();

            verifyFile(placedFile, 2, 3 * MIB);
        }
    }

    /** The second file reuses the staging slot that the outdated mirror has for the first. */
    @Test
    void failsOnlyLaterWritesAfterRestoreOfOutdatedMirror() throws IOException {
        try (SpillSession earlySession = Tasks.openSession(node);
                SpillSession lateSession = Tasks.openSession(node)) {
            SpillFile earlyFile = writePlacedFile(earlySession, 1, 100_000);
            SpillFile growingFile = lateSession.createFile();
            SpillOutputStream output = growingFile.openOutputStream();
            writeRange(output, 2, 0, 100_000);
            output.sync();
            killNodeOnceMirrorHas(100_000);
            Path outdated = listMirrors().get(0);
            Commands.runCommand("cp", "-a", outdated, directory.resolve("outdated"));
            node.start();
            writeRange(output, 2, 100_000, 3 * MIB);
            output.close();
            SpillFile lateFile = writeFile(lateSession, 3, 100_000);
            killNodeOnceMirrorHas(0);
            Commands.runCommand("rm", "-r", listMirrors().get(0));
            Files.move(directory.resolve("outdated"), outdated);
            emptyTmpfs();

            node.start();

            verifyFile(earlyFile, 1, 100_000);
            assertThatIOException()
                    .isThrownBy(() -> verifyFile(growingFile, 2, 3 * MIB))
                    .isInstanceOf(DataUnavailableException.class);
            assertThatIOException()
                    .isThrownBy(() -> verifyFile(lateFile, 3, 100_000))
                    .isInstanceOf(DataUnavailableException.class);
            verifyFile(writeFile(earlySession, 4, 3 * MIB), 4, 3 * MIB);
        }
    }

    @Test
    void replacesRemovedMirrorWithOneBesideSocket() throws IOException {
        try (SpillSession session = Tasks.openSession(node)) {
            SpillFile file = writePlacedFile(session, 1, 3 * MIB);
            waitUntilMirrorHas(0);
            Path first = listMirrors().get(0);
            Commands.runCommand("rm", "-r", first);
            killNodeOnceMirrorHas(0);
            assertThat(listMirrors()).isNotEmpty().doesNotContain(first);
            emptyTmpfs();

            node.start();

            verifyFile(file, 1, 3 * MIB);
        }
    }

    @Test
    void repeatsFailedDeletionOfOlderMirror() throws IOException {
        node.kill();
        Path older = node.getDiskDirectory().resolve("disk-mirror-" + "0".repeat(32) + "-1.incomplete");
        Path otherFile = Files.createFile(Files.createDirectory(older).resolve("other"));
        Path log = Files.createFile(older.resolve("metadata-0"));
        node.start();
        await().atMost(Tasks.TIMEOUT).until(() -> Files.notExists(log));

        Files.move(otherFile, log);

        await().atMost(Tasks.TIMEOUT).until(() -> Files.notExists(older));
    }

    /** Afterwards the mirror has no copies, so that it counts only later bytes. */
    private SpillFile writePlacedFile(SpillSession session, int seed, long length) throws IOException {
        SpillFile file = writeFile(session, seed, length);
        await().atMost(Tasks.TIMEOUT)
                .ignoreExceptions()
                .until(() ->
                        node.getMetric("STAGING_BYTES") == 0 && isMirrorCurrent() && countMirroredStagingBytes() == 0);
        return file;
    }

    private void killNodeOnceMirrorHas(long stagedBytes) throws IOException {
        waitUntilMirrorHas(stagedBytes);
        node.kill();
    }

    /** The log is copied more often than the staged bytes. */
    private void waitUntilMirrorHas(long stagedBytes) {
        await().atMost(Tasks.TIMEOUT)
                .ignoreExceptions()
                .until(() -> isMirrorCurrent() && countMirroredStagingBytes() >= stagedBytes);
    }

    /** A header has the checksum of its log. */
    private boolean isMirrorCurrent() throws IOException {
        List<Path> mirrors = listMirrors();
        if (mirrors.size() != 1 || mirrors.get(0).toString().endsWith(".incomplete")) {
            return false;
        }
        List<ByteBuffer> mirroredHeaders = readHeaders(mirrors.get(0));
        return mirroredHeaders.size() == 1
                && readHeaders(node.getMemoryDirectory()).containsAll(mirroredHeaders);
    }

    private long countMirroredStagingBytes() throws IOException {
        try (Stream<Path> files = Files.list(listMirrors().get(0))) {
            return files.filter(file -> !file.getFileName().toString().startsWith("metadata-"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private List<Path> listMirrors() throws IOException {
        try (Stream<Path> paths = Files.walk(node.getDirectory(), 2)) {
            return paths.filter(path -> path.getFileName().toString().startsWith("disk-mirror-"))
                    .toList();
        }
    }

    private void emptyTmpfs() throws IOException {
        Commands.runCommand("rm", "-r", node.findMirrorDirectory().orElseThrow(), node.getMemoryDirectory());
    }

    private static List<ByteBuffer> readHeaders(Path parent) throws IOException {
        List<ByteBuffer> headers = new ArrayList<>();
        for (String name : List.of("metadata-0", "metadata-1")) {
            if (Files.exists(parent.resolve(name))) {
                headers.add(ByteBuffer.wrap(Files.readAllBytes(parent.resolve(name)), 0, HEADER_BYTES));
            }
        }
        return headers;
    }
}

package io.spongepool.systemtests.history;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.protocol.InitialGrant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults of the disk to which tasks write their own files. */
@Execution(ExecutionMode.CONCURRENT)
class ShortCircuitDiskTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private @TempDir Path directory;

    @Test
    void continuesOnOtherNodesWhenTheDiskFillsUp() throws IOException {
        try (TestDisk disk = new TestDisk(directory.resolve("mount"));
                LocalCluster cluster = startCluster(disk);
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "task")) {
            SpillFile first = writeFile(session, 1, MIB);
            disk.fillFreeSpace();
            verifyFile(writeFile(session, 2, 48 * MIB), 2, 48 * MIB);
            verifyFile(first, 1, MIB);
            await().atMost(TIMEOUT)
                    .until(() -> session.getStatistics().writtenBytes().remoteMemory() > 16 * MIB);
        }
    }

    @Test
    void withdrawsDirectoryWhoseWriteBackFails() throws IOException {
        try (TestDisk disk = new TestDisk(directory.resolve("mount"));
                LocalCluster cluster = startCluster(disk);
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "task")) {
            LocalNode owner = cluster.getNode(0);
            writeFile(session, 1, 4 * MIB);
            assertThat(InitialGrant.readFile(owner.getSocket()).directories()).hasSize(1);
            disk.failDevice();
            await().atMost(TIMEOUT)
                    .until(() -> InitialGrant.readFile(owner.getSocket())
                            .directories()
                            .isEmpty());
            assertThat(Files.readString(owner.getLogFile())).contains("Skipping disk directory " + disk.getDirectory());
            try (SpillSession later = SpillSession.open(owner.getSocket(), "later task")) {
                verifyFile(writeFile(later, 2, 4 * MIB), 2, 4 * MIB);
            }
            assertThat(owner.getMetric("SHORT_CIRCUIT_BYTES_TOTAL")).isLessThanOrEqualTo(4 * MIB);
        }
    }

    /** The node takes frequent cache flushes for another job's fsync calls, and then leaves that job a third of its dirty limit. */
    @Test
    void writesTaskFilesBackWithoutCacheFlushForEach() throws IOException {
        long fileCount = 50;
        try (TestDisk disk = new TestDisk(directory.resolve("mount"));
                LocalCluster cluster = startCluster(disk);
                SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "task")) {
            writeFile(session, 1, MIB);
            Path taskFile;
            try (Stream<Path> taskFiles = Files.list(disk.getDirectory().resolve("tasks"))) {
                taskFile = taskFiles.findFirst().orElseThrow();
            }
            long startBytes = disk.getWrittenBytes();
            long startFlushCount = disk.getFlushCount();

            // A name's prefix assigns a file to the session.
            for (long index = 0; index < fileCount; index++) {
                Files.write(Path.of(taskFile + String.valueOf(index)), new byte[MIB]);
            }
            await().atMost(TIMEOUT).until(() -> disk.getWrittenBytes() - startBytes >= fileCount * MIB);

            // The journal commits every 5 s, with up to two flushes.
            assertThat(disk.getFlushCount() - startFlushCount).isLessThan(fileCount * 3 / 4);
        }
    }

    private LocalCluster startCluster(TestDisk disk) throws IOException {
        LocalCluster cluster = LocalCluster.builder(directory)
                .nodeCount(4)
                .enableShortCircuit()
                .setting(0, "disk.directories", disk.getDirectory().toString())
                .setting(0, "disk.reserve", "0")
                .setting("disk.write-rate", "100 MiB/s")
                .setting("disk.backing-time", "3 s")
                .start();
        try {
            // The first grant lists only the directories whose check has ended within 500 ms.
            await().atMost(TIMEOUT)
                    .until(() -> !InitialGrant.readFile(cluster.getNode(0).getSocket())
                            .directories()
                            .isEmpty());
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }
}

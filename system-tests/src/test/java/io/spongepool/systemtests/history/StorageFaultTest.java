package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.protocol.Tier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageFaultTest extends FaultTestBase {
    private interface Fault {
        void inject() throws IOException;
    }

    private String fileSystemType = "ext4";

    /** Remote chunks are rebuilt from parity. The owner's own chunks have none, so their reads must fail. */
    @Tag("long")
    @ParameterizedTest
    @EnumSource
    void neverReturnsCorruptBytes(Tier tier) throws Exception {
        errorsExpected = tier == Tier.LOCAL_MEMORY || tier == Tier.LOCAL_DISK;
        corruptTier(tier);
        waitForCorruptionDetection();
    }

    /** Staged bytes are the only copy, also once the node has computed their parity. */
    @Tag("long")
    @Test
    void neverReturnsCorruptStagedBytes() throws Exception {
        errorsExpected = true;
        startLoadedCluster(createBuilder());
        LocalNode node = cluster.getNode(OWNER);
        cluster.beginFault(Operation.STORAGE_FAULT, OWNER);
        // Staging may be empty at any one moment.
        for (int round = 0; round < 120 && !hasRecordedDataError(); round++) {
            node.pause();
            recordMeasurement("flipped_bit_count", PayloadCorruptor.corruptFiles(node.getMemoryDirectory()));
            node.resume();
            Thread.sleep(500);
        }
        assertThat(hasRecordedDataError()).isTrue();
    }

    @Test
    void reclaimsCorruptLentMemory() throws Exception {
        corruptTier(Tier.REMOTE_MEMORY);
        cluster.startReclaim(LENDER, 0);
        cluster.finishReclaims();
        waitForCorruptionDetection();
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(ints = {OWNER, LENDER})
    void skipsFullDirectoryAndUsesItAgain(int nodeIndex) throws Exception {
        TestDisk disk = startWithSecondDirectory(nodeIndex);
        disk.fillFreeSpace();
        cluster.startLoad(OWNER, "--data=384m").waitUntilReady();
        waitForProgress();
        disk.releaseFilledSpace();
        Instant releaseTime = Instant.now();
        cluster.startLoad(OWNER, "--rate=16m");
        RecordedCluster.waitUntil(
                "the node creates a chunk file in the recovered directory",
                Duration.ofMinutes(2),
                () -> Commands.runCommand(
                                "sh", "-c", "stat -c %W \"$0\"/chunks-* 2>/dev/null || true", disk.getDirectory())
                        .lines()
                        .anyMatch(birthSeconds -> Long.parseLong(birthSeconds) > releaseTime.getEpochSecond()));
        killSecondMachineAfterRepair();
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsChunksOfFailedHolderDirectory(boolean cached) throws Exception {
        TestDisk disk = failSecondDirectory(LENDER, cached);
        waitForRepair();
        disk.close();
        cluster.endFault(Operation.STORAGE_FAULT, LENDER);
        killSecondMachineAfterRepair();
    }

    @Tag("long")
    @Test
    void failsExplicitlyAfterOwnerDirectoryFails() throws Exception {
        errorsExpected = true;
        failSecondDirectory(OWNER, false).close();
    }

    /** The kernel evicts the refused pages before the node can copy them, so the tasks must get errors. */
    @Tag("long")
    @Test
    void failsExplicitlyAfterOwnerDirectoryLosesDirtyChunks() throws Exception {
        errorsExpected = true;
        TestDisk disk = startWithSecondDirectory(OWNER);
        failDirectory(OWNER, "Skipping disk directory", disk::failDeviceAndDropPages);
        disk.close();
    }

    /** Whether a chunk is lost depends on the pages that the kernel keeps. The history checker judges any error. */
    @Tag("long")
    @Test
    void neverReturnsWrongBytesAfterOwnerDirectoryFailsWithDirtyChunks() throws Exception {
        errorsPossible = true;
        failSecondDirectory(OWNER, true).close();
    }

    @Tag("long")
    @Test
    void neverReturnsCorruptBytesOfTaskFiles() throws Exception {
        errorsExpected = true;
        startCluster(createBuilder().setting(OTHER_OWNER, "memory.size", "1g").setting(OTHER_OWNER, "disk.size", "2g"));
        startLoads("--data=256m");
        cluster.beginFault(Operation.STORAGE_FAULT, OTHER_OWNER);
        Path tasks = cluster.getNode(OTHER_OWNER).getDiskDirectory().resolve("tasks");
        recordMeasurement("flipped_bit_count", PayloadCorruptor.corruptFiles(tasks, "*"));
        RecordedCluster.waitUntil("a task reads a flipped bit", Duration.ofMinutes(2), this::hasRecordedDataError);
    }

    @Tag("long")
    @ParameterizedTest
    @CsvSource({OWNER + ", ext4", LENDER + ", ext4", OWNER + ", btrfs", LENDER + ", xfs"})
    void continuesWritesAndReclaimWhileDirectoryHangs(int nodeIndex, String type) throws Exception {
        fileSystemType = type;
        TestDisk disk = startWithSecondDirectory(nodeIndex);
        disk.blockWrites();
        try {
            cluster.startReclaim(LENDER, 0);
            cluster.startLoad(OWNER, "--data=384m").waitUntilReady();
            waitForLogMessage(nodeIndex, "No write has completed for 30 s");
            cluster.finishReclaims();
            waitForProgress();
        } finally {
            disk.resumeWrites();
        }
        waitForLogMessage(nodeIndex, "is writable again");
        killSecondMachineAfterRepair();
    }

    @Tag("long")
    @ParameterizedTest
    @ValueSource(ints = {OWNER, LENDER})
    void startsWithoutStateAfterMetadataLogCorruption(int nodeIndex) throws Exception {
        errorsExpected = nodeIndex == OWNER;
        startLoadedCluster(createBuilder());
        cluster.killNode(nodeIndex);
        cluster.beginFault(Operation.STORAGE_FAULT, nodeIndex);
        for (String name : List.of("metadata-0", "metadata-1")) {
            Path file = cluster.getNode(nodeIndex).getMemoryDirectory().resolve(name);
            byte[] bytes = Files.readAllBytes(file);
            bytes[30] ^= 1;
            Files.write(file, bytes);
        }
        cluster.getNode(nodeIndex).deleteMirrors();
        cluster.startNode(nodeIndex);
        waitForLogMessage(nodeIndex, "The node discards its state");
        if (errorsExpected) {
            // The sessions have ended, so the calls of their tasks fail until they exit.
            ownerLoad.requestFinish();
            assertThat(ownerLoad.waitForExit()).isTrue();
        }
        cluster.endFault(Operation.STORAGE_FAULT, nodeIndex);
        cluster.startLoad(OWNER).waitUntilReady();
        killSecondMachineAfterRepair();
    }

    private boolean hasRecordedDataError() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("history"))) {
            for (Path file : files.toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains("DataUnavailableException")) {
                    return true;
                }
            }
        }
        return false;
    }

    private TestDisk failSecondDirectory(int nodeIndex, boolean cached) throws Exception {
        TestDisk disk = startWithSecondDirectory(nodeIndex);
        // A write may report only that the file system has become read-only, and cached chunks need no read.
        failDirectory(nodeIndex, cached ? "Skipping disk directory" : "Input/output error", () -> {
            if (!cached) {
                disk.dropCachedPages();
            }
            disk.failDevice();
        });
        return disk;
    }

    /** Runs {@code fault} while the node is paused, and then a new load. */
    private void failDirectory(int nodeIndex, String expectedLogMessage, Fault fault) throws Exception {
        cluster.beginFault(Operation.STORAGE_FAULT, nodeIndex);
        cluster.getNode(nodeIndex).pause();
        fault.inject();
        cluster.getNode(nodeIndex).resume();
        if (nodeIndex == OWNER) {
            // Files that are created from now on must not fail.
            cluster.endFault(Operation.STORAGE_FAULT, nodeIndex);
        }
        cluster.startLoad(OWNER).waitUntilReady();
        waitForProgress();
        waitForLogMessage(nodeIndex, expectedLogMessage);
    }

    private TestDisk startWithSecondDirectory(int nodeIndex) throws Exception {
        TestDisk disk = registerResource(new TestDisk(directory.resolve("mount"), fileSystemType, "1G"));
        startCluster(createBuilder()
                .setting("disk.reserve", "0")
                .setting(nodeIndex, "disk.size", "2g")
                .setting(
                        nodeIndex,
                        "disk.directories",
                        disk.getDirectory() + "," + directory.resolve("node-" + nodeIndex + "/disk")));
        startLoads("--data=256m", "--defer-reads");
        RecordedCluster.waitUntil(
                "the loop device holds chunks",
                Duration.ofMinutes(2),
                () -> measureChunkBytes(disk.getDirectory()) > 16 * MIB);
        waitForMetric(LENDER, "LENT_BYTES", 8 * MIB);
        startReads();
        return disk;
    }

    /** The directory can also have the disk mirror. */
    private static long measureChunkBytes(Path parent) throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return Commands.measureAllocatedBytes(
                    paths.filter(path -> path.getFileName().toString().startsWith("chunks-"))
                            .toList());
        }
    }

    /** Reads avoid a holder for some seconds after its pause, so the tasks must run until one meets a flipped bit. */
    private void waitForCorruptionDetection() throws Exception {
        RecordedCluster.waitUntil(
                "a node reports a corrupt chunk",
                Duration.ofMinutes(1),
                () -> cluster.sumMetric("CORRUPT_CHUNKS_TOTAL") > 0);
    }

    private void corruptTier(Tier tier) throws Exception {
        int nodeIndex = errorsExpected ? OWNER : LENDER;
        // The node has chunks in only one tier, because both are in the same files.
        boolean inMemory = tier == Tier.LOCAL_MEMORY || tier == Tier.REMOTE_MEMORY;
        ClusterBuilder builder = createBuilder().setting(nodeIndex, "memory.size", inMemory ? "1g" : "0");
        if (tier == Tier.LOCAL_DISK) {
            // The planner avoids a disk that other processes use, so the lenders must fill up.
            for (int index = 0; index < LENDER_COUNT; index++) {
                builder.setting(index, "disk.size", "48m");
            }
            for (int owner : List.of(OWNER, OTHER_OWNER)) {
                builder.setting(owner, "disk.size", "1g").setting(owner, "disk.max-lend-percent", "0");
            }
        }
        startCluster(builder);
        startLoads("--data=256m");
        if (tier == Tier.LOCAL_DISK) {
            waitForMetric(OWNER, "STORED_LOCAL_DISK_BYTES", 4 * MIB);
        }
        LocalNode node = cluster.getNode(nodeIndex);
        cluster.beginFault(Operation.STORAGE_FAULT, nodeIndex);
        node.pause();
        int flipCount = PayloadCorruptor.corruptFiles(node.getDiskDirectory());
        node.resume();
        assertThat(flipCount).isPositive();
        recordMeasurement("flipped_bit_count", flipCount);
    }
}

package io.spongepool.systemtests.history;

import io.spongepool.node.cluster.ClusterBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks fail or hang while acknowledged chunks are dirty pages. */
@Tag("long")
class WriteBackFaultTest extends FaultTestBase {
    private final List<TestDisk> disks = new ArrayList<>();
    private String fileSystemType = "ext4";

    @ParameterizedTest
    @ValueSource(strings = {"ext4", "xfs", "btrfs"})
    void repairsDirtyChunksOfFailedHolderDisk(String type) throws Exception {
        fileSystemType = type;
        startWithDirtyChunks(LENDER);
        disks.get(0).failDevice();
        waitForIncrease(OWNER, "REPAIRED_CHUNKS_TOTAL", 1);
        waitForRepair();
        disks.get(0).close();
        killSecondMachineAfterRepair();
    }

    /** The only copy of an owner's chunk is in the page cache, from which it must move. */
    @Test
    void movesDirtyChunksOffHungOwnerDisk() throws Exception {
        startWithDirtyChunks(OWNER);
        disks.get(0).setWriteRate(1024);
        try {
            waitForMetric(OWNER, "MOVED_BYTES_TOTAL", 8 * MIB);
            waitForProgress();
        } finally {
            disks.get(0).setWriteRate(0);
        }
        waitForLogMessage(OWNER, "is writable again");
    }

    /** Both lenders report their dirty chunks as unreliable, but must keep serving them. */
    @Test
    void keepsDirtyChunksWhileTwoDisksHang() throws Exception {
        startWithDirtyChunks(LENDER, OTHER_LENDER);
        for (TestDisk disk : disks) {
            disk.setWriteRate(1024);
        }
        try {
            cluster.getNode(LENDER).reclaim(0);
            cluster.getNode(OTHER_LENDER).reclaim(0);
            waitForLogMessage(LENDER, "No write has completed for 30 s");
            waitForLogMessage(OTHER_LENDER, "No write has completed for 30 s");
            waitForProgress();
        } finally {
            for (TestDisk disk : disks) {
                disk.setWriteRate(0);
            }
        }
        waitForLogMessage(LENDER, "is writable again");
        killSecondMachineAfterRepair();
    }

    private void startWithDirtyChunks(int... nodeIndexes) throws Exception {
        ClusterBuilder builder = createBuilder().setting("placement.strict-tier-order", "true");
        builder.setting(OWNER, "memory.size", "0").setting(OTHER_OWNER, "memory.size", "0");
        for (int nodeIndex : nodeIndexes) {
            builder.setting(nodeIndex, "memory.size", "1g")
                    .setting(nodeIndex, "disk.size", "1g")
                    .setting(nodeIndex, "disk.reserve", "0")
                    .setting(nodeIndex, "disk.directories", createDisk(nodeIndex));
        }
        startCluster(builder);
        startLoads("--data=32m");
        for (int nodeIndex : nodeIndexes) {
            waitForMetric(nodeIndex, "BACKING_BYTES", 12 * MIB);
        }
    }

    private String createDisk(int nodeIndex) throws IOException {
        TestDisk disk = registerResource(new TestDisk(directory.resolve("mount-" + nodeIndex), fileSystemType, "1G"));
        disks.add(disk);
        return disk.getDirectory().toString();
    }
}

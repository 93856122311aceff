package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.ClusterBuilder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The lenders have reserved memory for all of the load. */
class ReservedMemoryFaultTest extends FaultTestBase {
    /** The log, its mirror, and the staging that a node without disks keeps resident. */
    private static final long MAX_IDLE_TMPFS_BYTES = 16 * MIB;

    @Test
    void survivesRestartsAndLossOfLenderWithoutAnyDisk() throws Exception {
        startLenders(createBuilder().setting("disk.directories", ""));

        for (int nodeIndex : List.of(LENDER, OWNER)) {
            cluster.killNode(nodeIndex);
            cluster.startNode(nodeIndex);
            waitForProgress();
        }
        cluster.startReclaim(0, 0);
        cluster.finishReclaims();
        cluster.killNode(LENDER);

        killSecondMachineAfterRepair();
    }

    @Test
    void reclaimsOnAllLendersAtOnce() throws Exception {
        startLenders(createBuilder());

        reclaimOnAllLenders();

        waitForIncrease(LENDER, "RESERVED_MEMORY_BYTES", MIB);
    }

    @Tag("long")
    @Test
    void reclaimsOnAllDisklessLendersToOwnersDisks() throws Exception {
        ClusterBuilder builder = createBuilder()
                .setting(OWNER, "disk.size", "1g")
                .setting(OTHER_OWNER, "disk.size", "1g")
                .setting("placement.strict-tier-order", "true");
        IntStream.range(0, LENDER_COUNT).forEach(index -> builder.setting(index, "disk.directories", ""));
        startLenders(builder);

        reclaimOnAllLenders();
    }

    @Tag("long")
    @Test
    void survivesCrashOfLenderWhileAllReclaim() throws Exception {
        startLenders(createBuilder());
        for (int nodeIndex = 0; nodeIndex < LENDER_COUNT; nodeIndex++) {
            if (nodeIndex != LENDER) {
                cluster.startReclaim(nodeIndex, 0);
            }
        }
        cluster.getNode(LENDER).reclaim(0);

        cluster.killNode(LENDER);
        cluster.finishReclaims();
        cluster.startNode(LENDER);

        killSecondMachineAfterRepair();
    }

    private void startLenders(ClusterBuilder builder) throws Exception {
        IntStream.range(0, LENDER_COUNT).forEach(index -> builder.setting(index, "memory.reserved", "256m"));
        startCluster(builder);
        startLoads("--defer-reads");
        waitForMetric(LENDER, "RESERVED_MEMORY_BYTES", 24 * MIB);
        startReads();
    }

    private void reclaimOnAllLenders() throws Exception {
        for (int nodeIndex = 0; nodeIndex < LENDER_COUNT; nodeIndex++) {
            cluster.startReclaim(nodeIndex, 0);
        }
        cluster.waitForReclaims();
        for (int nodeIndex = 0; nodeIndex < LENDER_COUNT; nodeIndex++) {
            assertThat(cluster.recordSample(nodeIndex).getValue(Sample.TMPFS_BYTES))
                    .isLessThan(MAX_IDLE_TMPFS_BYTES);
        }
        cluster.finishReclaims();
    }
}

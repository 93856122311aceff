package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.MemoryCgroup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The lenders have no disk space, so they hold only clean copies. No fault of such a copy may cause an error. */
class CleanCopyFaultTest extends FaultTestBase {
    private static final long CGROUP_BYTES = 768 * MIB;

    @Test
    void readsDiskAfterKernelDropsCopies() throws Exception {
        MemoryCgroup cgroup =
                registerResource(MemoryCgroup.tryCreate().orElseGet(() -> abort("Needs root and cgroup v1")));
        cgroup.setLimit(CGROUP_BYTES);
        startWithCleanCopies(createBuilder().commandPrefix(LENDER, cgroup.getCommandPrefix()));
        LocalNode node = cluster.getNode(LENDER);
        long residentBytes = cluster.recordSample(LENDER).getValue(Sample.ANONYMOUS_BYTES);
        long growthBytes = CGROUP_BYTES - residentBytes + node.getMetric("CLEAN_COPY_BYTES") / 4;
        // The paused node cannot free the copies itself, and does not learn of their loss.
        node.pause();
        cluster.startGrowth(cgroup.getCommandPrefix(), LENDER, "--size=" + growthBytes, "--hold=0s");
        cluster.waitForGrowth();
        node.resume();
        assertThat(cluster.recordSample(LENDER).getValue(Sample.ANONYMOUS_BYTES))
                .isLessThan(residentBytes - 16 * MIB);
        readRemainingCopies();
    }

    @Tag("long")
    @Test
    void readsDiskAfterBitsFlipInCopies() throws Exception {
        startWithCleanCopies(createBuilder());
        LocalNode node = cluster.getNode(LENDER);
        node.pause();
        int flipCount = PayloadCorruptor.corruptCleanCopies(node);
        node.resume();
        assertThat(flipCount).isPositive();
        readRemainingCopies();
        assertThat(cluster.sumMetric("CORRUPT_CHUNKS_TOTAL")).isPositive();
    }

    @Tag("long")
    @Test
    void readsDiskAfterThreeLendersFail() throws Exception {
        startWithCleanCopies(createBuilder());
        cluster.killNode(LENDER);
        cluster.killNode(OTHER_LENDER);
        cluster.startNode(OTHER_LENDER);
        cluster.beginFault(Operation.PAUSE, 4);
        cluster.getNode(4).pause();
        readRemainingCopies();
        cluster.getNode(4).resume();
        cluster.endFault(Operation.PAUSE, 4);
    }

    /** The restarted owner knows nothing of its copies, so only their lease frees them. */
    @Tag("long")
    @Test
    void freesCopiesAfterOwnerRestart() throws Exception {
        startWithCleanCopies(createBuilder());
        cluster.killNode(OWNER);
        cluster.startNode(OWNER);
        waitForIncrease(OWNER, "APPENDED_BYTES_TOTAL", 8 * MIB);
    }

    @Tag("long")
    @Test
    void reclaimsCopies() throws Exception {
        startWithCleanCopies(createBuilder());
        cluster.startReclaim(LENDER, 0);
        cluster.finishReclaims();
    }

    /** The tasks do not read before they finish, because a read frees the copy. */
    private void startWithCleanCopies(ClusterBuilder builder) throws Exception {
        startCluster(builder.memoryBytes(512 * MIB)
                .diskBytes(0)
                .setting("disk.write-rate", "20 MiB/s")
                .setting(OWNER, "memory.size", "0")
                .setting(OWNER, "disk.size", "2g"));
        ownerLoad = cluster.startLoad(OWNER, "--data=768m", "--write-percent=100");
        ownerLoad.waitUntilReady();
        waitForMetric(LENDER, "CLEAN_COPY_BYTES", 128 * MIB);
    }

    private void readRemainingCopies() throws Exception {
        cluster.finishLoads();
        assertThat(cluster.getNode(OWNER).getMetric("CLEAN_COPY_READ_BYTES_TOTAL"))
                .isPositive();
    }
}

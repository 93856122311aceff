package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reclaims at full size and rates, while other jobs' readers make the kernel throttle the lenders' write-back. */
class BusyDiskReclaimTest extends LargeFileTestBase {
    private static final long DISK_RATE = 150L * MIB;
    private static final int LENDER_COUNT = 4;
    private static final NodeParameters SETTINGS = new NodeParameters(
            List.of("n0"), CHUNK_BYTES, 8, 32, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, 1190L * MIB);

    /** A lender with 48 GiB has as many unwritten bytes as its idle disk writes in the backing time. */
    @ParameterizedTest(name = "{0} GiB, {1} readers on {2} lenders")
    @CsvSource({"10, 8, 4, 30", "48, 8, 4, 60", "48, 24, 4, 60", "48, 64, 1, 60"})
    void meetsDeadlineWhenReadersStartAfterBurst(int memoryGib, int readerCount, int lenderCount, int maxSeconds) {
        startCluster(memoryGib);
        writeBurst();
        List<SimulatedNode> reclaiming = lenders.subList(0, lenderCount);
        reclaiming.forEach(lender -> lender.disk.device.setReaderCount(readerCount));

        assertThat(measureReclaimSeconds(reclaiming)).isLessThan(maxSeconds);
        verifyFiles();
    }

    @Test
    void meetsDeadlineWhenAllDisksOfClusterBecomeBusy() {
        startCluster(48);
        writeBurst();
        lenders.forEach(lender -> lender.disk.device.setReaderCount(8));
        owners.forEach(owner -> owner.disk.device.setReaderCount(8));

        assertThat(measureReclaimSeconds(lenders)).isLessThan(60);
    }

    /** With this seed, the owners empty several tails whose direct writes are still queued, before they reach the last tail. */
    @Test
    void doesNotWaitForRewritesOfTailsThatOwnersHaveEmptied() {
        queue = new EventQueue(2);
        startCluster(48);
        writeBurst();
        lenders.get(0).disk.device.setReaderCount(64);

        assertThat(measureReclaimSeconds(lenders.subList(0, 1))).isLessThan(20);
    }

    /** The first urgent write-back has 64 MiB, and takes a minute. */
    @Test
    void doesNotTakeThrottledDiskForHungOne() {
        startCluster(10);
        writeBurst();
        lenders.get(0).disk.device.setReaderCount(64);
        setLendLimit(lenders.subList(0, 1), 0);

        for (int second = 0; second < 80; second++) {
            queue.runFor(SECOND);
            assertThat(lenders.get(0).getStatus().get(Metric.DISK_AVAILABLE_BYTES))
                    .isPositive();
        }
    }

    @Test
    void halvesBudgetUntilRateIsMeasuredBesideOtherJob() {
        startCluster(48);
        long idleBytes = sumMetric(lenders, Metric.BACKING_LIMIT_BYTES);
        lenders.forEach(lender -> lender.disk.device.setReaderCount(8));
        queue.runFor(3 * SECOND);

        assertThat(sumMetric(lenders, Metric.BACKING_LIMIT_BYTES)).isCloseTo(idleBytes / 2, withinPercentage(1));
    }

    @Test
    void rewritesChunksLocallyWhileOwnersArePaused() {
        startCluster(10);
        writeBurst();
        lenders.forEach(lender -> lender.disk.device.setReaderCount(8));
        owners.forEach(owner -> owner.process.setPaused(true));

        assertThat(measureReclaimSeconds(lenders)).isLessThan(30);
        owners.forEach(owner -> owner.process.setPaused(false));
        verifyFiles();
        assertThat(sumMetric(owners, Metric.MOVED_BYTES_TOTAL)).isZero();
    }

    @Test
    void hasOwnersMoveChunksOffDiskThatHasSlowedDown() {
        startCluster(48);
        writeBurst();
        lenders.get(0).disk.device.slowdownFactor = 20;
        long dirtyBytes = lenders.get(0).disk.pageCache.getDirtyBytes();

        assertThat(measureReclaimSeconds(lenders.subList(0, 1))).isLessThan(60);
        assertThat(sumMetric(owners, Metric.MOVED_BYTES_TOTAL)).isGreaterThan(dirtyBytes / 20 * 19);
        verifyFiles();
    }

    @Test
    void leavesReclaimOnIdleDisksToWriteBack() {
        startCluster(48);
        writeBurst();

        assertThat(measureReclaimSeconds(lenders)).isLessThan(50);
        assertThat(sumMetric(owners, Metric.MOVED_BYTES_TOTAL)).isZero();
    }

    @Test
    void keepsRewrittenChunksThroughRestartOfAllLenders() {
        startCluster(10);
        writeBurst();
        lenders.forEach(lender -> lender.disk.device.setReaderCount(8));
        setLendLimit(lenders, 0);
        queue.runFor(6 * SECOND);
        lenders.forEach(SimulatedNode::kill);
        queue.runFor(SECOND);
        lenders.forEach(SimulatedNode::start);

        assertThat(measureReclaimSeconds(lenders)).isLessThan(60);
        verifyFiles();
        assertThat(sumMetric(lenders, Metric.CORRUPT_CHUNKS_TOTAL)).isZero();
        assertThat(sumMetric(owners, Metric.REPAIRED_CHUNKS_TOTAL)).isZero();
    }

    @Test
    void keepsLentMemoryBelowLimitOfPartialReclaim() {
        startCluster(10);
        writeBurst();
        SimulatedNode lender = lenders.get(0);
        lender.disk.device.setReaderCount(8);
        long limitBytes = lender.getLentBytes() / 2;
        setLendLimit(List.of(lender), limitBytes);
        queue.runFor(20 * SECOND);

        assertThat(lender.getLentBytes()).isBetween(limitBytes - 128L * CHUNK_BYTES, limitBytes);
    }

    private void startCluster(int memoryGib) {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        for (int index = 0; index < 2 * LENDER_COUNT; index++) {
            long poolBytes = index < LENDER_COUNT ? memoryGib * GIB : 0;
            long dirtyBytes = (long) (SimulatedNode.Hardware.DIRTY_RATIO * (double) (poolBytes + 2 * GIB));
            SimulatedNode node = new SimulatedNode(
                    queue,
                    network,
                    new NodeInfo("n" + index, "m" + index, "r0"),
                    SETTINGS,
                    new SimulatedNode.Hardware(
                            poolBytes, dirtyBytes, Long.MAX_VALUE, 500 * GIB, DISK_RATE, 8 * MILLISECOND));
            node.disk.writesBeforePunch = true;
            (index < LENDER_COUNT ? lenders : owners).add(node);
        }
        lenders.forEach(SimulatedNode::start);
        owners.forEach(SimulatedNode::start);
        queue.runFor(5 * SECOND);
    }

    /** Each owner writes one file, until most of the lenders' release budgets is used. */
    private void writeBurst() {
        long budgetBytes = sumMetric(lenders, Metric.BACKING_LIMIT_BYTES);
        fileBytes = budgetBytes / 4 * 5 / owners.size() / CHUNK_BYTES * CHUNK_BYTES;
        for (SimulatedNode owner : owners) {
            clients.add(new SimulatedClient(owner, clients.size(), failures::add));
            appendChunks(clients.get(clients.size() - 1), 0);
        }
        waitForClients();
        assertThat(sumMetric(lenders, Metric.BACKING_BYTES)).isGreaterThan(budgetBytes / 10 * 7);
    }

    private long measureReclaimSeconds(List<SimulatedNode> nodes) {
        long startNanos = queue.getNanos();
        setLendLimit(nodes, 0);
        queue.runUntil(() -> nodes.stream().allMatch(node -> node.getLentBytes() == 0), 1000 * SECOND);
        return (queue.getNanos() - startNanos) / SECOND;
    }

    private void verifyFiles() {
        lenders.forEach(lender -> {
            lender.disk.device.setReaderCount(0);
            lender.disk.device.slowdownFactor = 1;
        });
        clients.forEach(client -> readChunks(client, 0));
        waitForClients();
    }

    private static void setLendLimit(List<SimulatedNode> nodes, long bytes) {
        nodes.forEach(node -> node.execute(core -> core.getAdminService().setLendLimit(bytes)));
    }
}

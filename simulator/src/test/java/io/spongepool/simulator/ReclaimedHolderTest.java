package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of twelve holders has about 56 MiB of one task, which its disk needs 56 s to read. */
class ReclaimedHolderTest extends MergeTestBase {
    private static final int HOLDER_COUNT = 12;
    private Merge merge;

    @BeforeEach
    void writeRuns() {
        List<Hardware> hardware = new ArrayList<>(List.of(new Hardware(0, 0, DISK_RATE)));
        hardware.addAll(Collections.nCopies(HOLDER_COUNT, new Hardware(1024L * MIB, 1L << 36, MIB)));
        startCluster(hardware);
        merge = createMerge(4, 600 * MIB);
    }

    @Test
    void rebuildsChunksOfOneReclaimedHolderAndWritesElsewhere() {
        reclaimHolders(1);
        SimulatedNode holder = nodes.get(1);
        long admittedBytes = holder.getStatus().get(Metric.ADMITTED_BYTES_TOTAL);
        long readBytes = holder.disk.device.getReadBytes();

        long nanos = merge.start(CHUNK_BYTES, 0).awaitEnd();

        assertThat(nanos).isLessThan(2 * SECOND);
        assertThat(holder.disk.device.getReadBytes()).isEqualTo(readBytes);
        assertThat(getAmplification()).isLessThan(1.05);

        // Without free memory anywhere, every other disk gets chunks.
        nodes.subList(2, nodes.size()).forEach(node -> setLendLimit(node, node.getLentBytes()));
        queue.runFor(5 * SECOND);
        createMerge(1, 24 * MIB);
        assertThat(holder.getStatus().get(Metric.ADMITTED_BYTES_TOTAL)).isEqualTo(admittedBytes);
    }

    @Test
    void readsFromDisksAfterAllHoldersHaveReclaimed() {
        reclaimHolders(HOLDER_COUNT);

        merge.start(CHUNK_BYTES, 0).awaitEnd();

        assertThat(getAmplification()).isLessThan(1.02);
    }

    @Test
    void usesHolderAgainOnceItsMemoryHasReturned() {
        reclaimHolders(1);
        SimulatedNode holder = nodes.get(1);
        long admittedBytes = holder.getStatus().get(Metric.ADMITTED_BYTES_TOTAL);

        setLendLimit(holder, Long.MAX_VALUE);
        queue.runFor(5 * SECOND);
        createMerge(1, 24 * MIB);

        assertThat(holder.getStatus().get(Metric.ADMITTED_BYTES_TOTAL)).isGreaterThan(admittedBytes);
    }

    private void reclaimHolders(int count) {
        queue.runFor(90 * SECOND);
        nodes.subList(1, 1 + count).forEach(node -> setLendLimit(node, 0));
        queue.runFor(10 * SECOND);
    }

    private static void setLendLimit(SimulatedNode node, long bytes) {
        node.execute(core -> core.getAdminService().setLendLimit(bytes));
    }
}

package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CleanCopyDrainTest extends MergeTestBase {
    /** The holders' disks are slow, so most chunks go to the owner's disk with a clean copy. */
    @Test
    void movesCleanCopiesOffDrainingHolder() {
        List<Hardware> hardware = new ArrayList<>(List.of(new Hardware(0, 1L << 36, DISK_RATE)));
        hardware.addAll(Collections.nCopies(6, new Hardware(512L * MIB, 16L * MIB, 1L << 36, 2L * MIB)));
        startCluster(hardware, false);
        Merge merge = createMerge(4, 600 * MIB);
        SimulatedNode holder = nodes.get(2);
        assertThat(holder.cleanCopies.getUsedBytes()).isGreaterThan(40L * MIB);
        long copyBytes = nodes.stream()
                .mapToLong(node -> node.cleanCopies.getUsedBytes())
                .sum();

        holder.execute(core -> core.getAdminService().drain());
        assertThat(queue.runUntil(() -> holder.getStatus().summary().state() == HolderState.DRAINED, 60 * SECOND))
                .isTrue();
        queue.runFor(2 * SECOND);
        merge.start(CHUNK_BYTES, 0).awaitEnd();

        assertThat(holder.getLentBytes()).isZero();
        assertThat(getMetric(Metric.CLEAN_COPY_READ_BYTES_TOTAL)).isGreaterThan(copyBytes - 16L * MIB);
    }
}

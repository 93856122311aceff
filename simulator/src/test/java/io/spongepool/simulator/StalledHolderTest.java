package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.ProcessStaller;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A merge waits for holders that their hosts pause briefly, and reads around one that stays paused. */
class StalledHolderTest extends MergeTestBase {
    private static final int TOTAL_BYTES = 1024 * MIB;

    @Test
    void waitsForShortPausesInsteadOfRebuilding() {
        Merge merge = createWarmMerge();
        nodes.subList(1, nodes.size()).forEach(node -> new ProcessStaller(node, 0.3, 100 * MILLISECOND));

        for (int pass = 0; pass < 3; pass++) {
            merge.start(CHUNK_BYTES, 0).awaitEnd();
        }

        assertThat(getMetric(Metric.REBUILT_BYTES_TOTAL)).isLessThan(3L * TOTAL_BYTES / 200);
        assertThat(getAmplification()).isLessThan(1.02);
    }

    @Test
    void losesUnderOneSecondToAHolderThatStaysPaused() {
        Merge merge = createWarmMerge();
        long normalNanos = merge.start(CHUNK_BYTES, 0).awaitEnd();
        nodes.get(3).process.setPaused(true);

        long nanos = merge.start(CHUNK_BYTES, 0).awaitEnd();

        nodes.get(3).process.setPaused(false);
        assertThat(nanos - normalNanos).isLessThan(SECOND);
    }

    /** The first pass opens the link's window. */
    private Merge createWarmMerge() {
        List<Hardware> hardware = new ArrayList<>(List.of(new Hardware(1, 256 * MIB, 0, DISK_RATE)));
        hardware.addAll(Collections.nCopies(12, new Hardware(1024 * MIB, 1L << 36, DISK_RATE)));
        startCluster(hardware);
        Merge merge = createMerge(64, TOTAL_BYTES);
        merge.start(CHUNK_BYTES, 0).awaitEnd();
        return merge;
    }
}

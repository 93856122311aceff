package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.common.Durations;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.SimulatedDevice;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of chunks that are on the owner's disk, which has a fifth of the link's rate, and have clean copies. */
class OwnDiskReadTest extends MergeTestBase {
    private static final int TOTAL_BYTES = 1500 * MIB;
    private static final long LINK_NANOS = Durations.getTransferNanos(TOTAL_BYTES, LINK_RATE);

    /** The link and the disk together need 0.83 of the link's time. */
    @ParameterizedTest(name = "{0} runs, sequential: {1}")
    @CsvSource({"1, true, 0.92", "10, false, 0.92", "50, false, 0.92", "100, true, 0.98"})
    void readsFasterThanTheLinkInEachPass(int runCount, boolean sequential, double maxTimeRatio) {
        Merge merge = createCopiedMerge(runCount);
        merge.sequential = sequential;

        for (int pass = 0; pass < 2; pass++) {
            assertThat((double) merge.start(CHUNK_BYTES, 0).awaitEnd() / LINK_NANOS)
                    .isLessThan(maxTimeRatio);
        }

        assertThat(getAmplification()).isLessThan(1.01);
        assertThat(getMetric(Metric.READ_AHEAD_BYTES)).isZero();
    }

    @Test
    void leavesTheDiskToAnotherJob() {
        Merge merge = createCopiedMerge(10);
        getOwnDevice().setJobEnabled(true);
        queue.runFor(10 * SECOND);

        assertThat((double) merge.start(CHUNK_BYTES, 0).awaitEnd() / LINK_NANOS).isLessThan(1.02);
        assertThat(getOwnDevice().getReadBytes()).isLessThan(4 * MIB);
    }

    @Test
    void doesNotWaitForADiskThatHasBecomeSlow() {
        Merge merge = startMergeWithLoadedChunks();

        getOwnDevice().slowdownFactor = 1000;

        assertThat((double) merge.awaitEnd() / LINK_NANOS).isLessThan(1.02);
    }

    @Test
    void readsTheCleanCopiesAfterTheDiskHasFailed() {
        Merge merge = startMergeWithLoadedChunks();

        nodes.get(0).dataLossAllowedUntilNanos = Long.MAX_VALUE;
        nodes.get(0).disk.failing = true;

        assertThat((double) merge.awaitEnd() / LINK_NANOS).isLessThan(1.02);
    }

    @Test
    void readsTheCleanCopiesOfChunksThatAreCorruptOnTheDisk() {
        Merge merge = startMergeWithLoadedChunks();

        nodes.get(0).dataLossAllowedUntilNanos = Long.MAX_VALUE;
        nodes.get(0).disk.corruptSlots(1);

        merge.awaitEnd();
        assertThat(getMetric(Metric.CORRUPT_CHUNKS_TOTAL)).isPositive();
    }

    @Test
    void readsTheDiskForCorruptCleanCopies() {
        Merge merge = startMergeWithLoadedChunks();

        nodes.forEach(node -> node.cleanCopies.corruptSlots(1));

        merge.awaitEnd();
        assertThat(getMetric(Metric.CORRUPT_CHUNKS_TOTAL)).isPositive();
    }

    @Test
    void waitsForPausedHoldersOfCleanCopiesAfterTheDiskHasFailed() {
        Merge merge = startMergeWithLoadedChunks();

        nodes.get(0).dataLossAllowedUntilNanos = Long.MAX_VALUE;
        nodes.get(0).disk.failing = true;
        nodes.get(2).process.setPaused(true);
        queue.runFor(3 * SECOND);
        nodes.get(2).process.setPaused(false);

        merge.awaitEnd();
        assertThat(getMetric(Metric.FAILED_READS_TOTAL)).isZero();
    }

    @Test
    void doesNotUseTheDiskForAReaderThatComputes() {
        createCopiedMerge(10).start(CHUNK_BYTES, MILLISECOND).awaitEnd();

        assertThat(getOwnDevice().getReadBytes()).isLessThan(TOTAL_BYTES / 40);
    }

    /** A few of the first chunks have no copies. Those have been read when it returns. */
    private Merge startMergeWithLoadedChunks() {
        Merge merge = createCopiedMerge(3).start(CHUNK_BYTES, 0);
        queue.runFor(500 * MILLISECOND);
        assertThat(getMetric(Metric.READ_AHEAD_BYTES)).isGreaterThan(16 * MIB);
        return merge;
    }

    private Merge createCopiedMerge(int runCount) {
        List<Hardware> hardware =
                new ArrayList<>(List.of(new Hardware(1, 128 * MIB, Long.MAX_VALUE, 1L << 36, LINK_RATE / 5, 1300_000)));
        hardware.addAll(Collections.nCopies(6, new Hardware(1024 * MIB, 0, DISK_RATE)));
        startCluster(hardware);
        return createMerge(runCount, TOTAL_BYTES);
    }

    private SimulatedDevice getOwnDevice() {
        return nodes.get(0).disk.device;
    }
}

package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wide merge fetches several chunks from a holder at a time. */
class GetBatchTest extends MergeTestBase {
    private static final int HOLDER_COUNT = 16;
    private static final int RUN_COUNT = 32;
    private static final int TOTAL_BYTES = 512 * MIB;
    private static final int REQUEST_BYTES = CHUNK_BYTES / 4;

    /** Without a pause the link is the bound, so the fetch window must keep the batches together. */
    @ParameterizedTest
    @ValueSource(longs = {0, 500_000})
    void sendsTheGetsOfAHolderTogether(long pauseNanos) {
        assertThat(countBatches(createWideMerge(RUN_COUNT, TOTAL_BYTES), pauseNanos))
                .isBetween(1L, TOTAL_BYTES / CHUNK_BYTES / 4L);
    }

    /** As in the peak, the owner has memory for only three chunks of each run. */
    @Test
    void batchesTheGetsOfAShallowPrefetch() {
        int totalBytes = 2000 * MIB;

        assertThat(countBatches(createWideMerge(200, totalBytes), 0)).isBetween(1L, totalBytes / CHUNK_BYTES / 2L);
    }

    private long countBatches(Merge merge, long pauseNanos) {
        Map<Long, SimulatedNode> holdersByRequestId = new HashMap<>();
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.Get get) {
                holdersByRequestId.put(get.requestId(), receiver);
            }
            delivery.run();
        };

        merge.start(REQUEST_BYTES, pauseNanos).awaitEnd();

        assertThat(getAmplification()).isLessThan(1.01);
        // The gets of a batch have consecutive request ids.
        return holdersByRequestId.entrySet().stream()
                .filter(get -> !get.getValue().equals(holdersByRequestId.get(get.getKey() - 1)))
                .count();
    }

    /** A round trip takes far longer than a request here, so a chunk that waited for its read would show. */
    @Test
    void startsIncompleteBatchesBeforeTheirChunksAreRead() {
        Merge merge = createWideMerge(RUN_COUNT, TOTAL_BYTES);
        network.maxLatencyNanos = 10 * MILLISECOND;
        merge.start(REQUEST_BYTES, MILLISECOND);
        assertThat(queue.runUntil(() -> getMetric(Metric.READ_BYTES_TOTAL) >= TOTAL_BYTES / 2, 60 * SECOND))
                .isTrue();

        queue.runFor(TOTAL_BYTES / 2 / REQUEST_BYTES * MILLISECOND + 5 * MILLISECOND);

        assertThat(getMetric(Metric.READ_BYTES_TOTAL)).isEqualTo(TOTAL_BYTES);
    }

    private Merge createWideMerge(int runCount, int totalBytes) {
        NodeParameters settings = new NodeParameters(
                List.of("n1"),
                CHUNK_BYTES,
                8,
                BUFFER_CHUNKS,
                48,
                true,
                Duration.ofSeconds(1),
                Long.MAX_VALUE,
                300 * MIB);
        for (int index = 0; index <= HOLDER_COUNT; index++) {
            Hardware hardware = index == 0
                    ? new Hardware(1, 256L * MIB, 0, DISK_RATE)
                    : new Hardware(1024 * MIB, 1L << 36, DISK_RATE);
            NodeInfo info = new NodeInfo("n" + index, "m" + index, "r0");
            nodes.add(new SimulatedNode(queue, network, info, settings, hardware));
        }
        nodes.forEach(SimulatedNode::start);
        queue.runFor(5 * SECOND);
        return createMerge(runCount, totalBytes);
    }
}

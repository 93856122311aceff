package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session has more chunks than one core task frees. */
class LargeSessionTest {
    private static final int CHUNK_BYTES = 4096;
    private static final int FILE_COUNT = 10_000;
    private static final long RATE = 100_000L * CHUNK_BYTES;

    private final EventQueue queue = new EventQueue(1);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Failure> failures = new ArrayList<>();
    private SimulatedNode owner;
    private SimulatedClient client;

    @BeforeEach
    void writeFiles() {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        NodeParameters settings = new NodeParameters(
                List.of("n0"), CHUNK_BYTES, 2, 64, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, RATE);
        for (int index = 0; index < 3; index++) {
            long diskBytes = index == 2 ? 0 : 4L * FILE_COUNT * CHUNK_BYTES;
            nodes.add(new SimulatedNode(
                    queue,
                    network,
                    new NodeInfo("n" + index, "m" + index, "r0"),
                    settings,
                    new SimulatedNode.Hardware(0, diskBytes, RATE)));
        }
        nodes.forEach(SimulatedNode::start);
        owner = nodes.get(2);
        client = new SimulatedClient(owner, 1, failures::add);
        queue.runFor(40 * SECOND);
        for (int fileId = 0; fileId < FILE_COUNT; fileId++) {
            client.append(fileId, 0, CHUNK_BYTES, true, Callback.of(length -> {}, failures::add));
            assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 60 * SECOND))
                    .isTrue();
        }
        assertThat(failures).isEmpty();
    }

    /** The last files are still being placed. A record about them after that of the session's end would fail the replay. */
    @Test
    void freesAllChunksOfClosedSessionAndRestarts() {
        assertThat(owner.getStatus().get(Metric.STAGING_BYTES)).isPositive();

        client.exit(true);
        queue.runFor(20 * SECOND);

        assertThat(owner.getStatus().get(Metric.STAGING_BYTES)).isZero();
        assertThat(owner.getStatus().get(Metric.METADATA_BYTES)).isZero();
        assertThat(countHeldChunks()).isZero();
        owner.kill();
        owner.start();
        queue.runFor(SECOND);
        assertThat(owner.getStatus().get(Metric.FILES)).isZero();
    }

    @Test
    void chargesUnder300BytesForEachFileAndFreesExpiredLeases() {
        queue.runFor(5 * SECOND);
        assertThat(owner.getStatus().get(Metric.METADATA_BYTES)).isBetween(200L * FILE_COUNT, 300L * FILE_COUNT);
        assertThat(countHeldChunks()).isEqualTo(2 * FILE_COUNT);

        owner.faultyUntilNanos = Long.MAX_VALUE;
        owner.dataLossAllowedUntilNanos = Long.MAX_VALUE;
        owner.kill();
        queue.runFor(46 * SECOND);

        assertThat(countHeldChunks()).isZero();
        assertThat(nodes.get(0).getStatus().get(Metric.EXPIRED_LEASES_TOTAL)).isOne();
    }

    private long countHeldChunks() {
        return nodes.get(0).getStatus().get(Metric.HELD_CHUNKS)
                + nodes.get(1).getStatus().get(Metric.HELD_CHUNKS);
    }
}

package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.Tier;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends a burst of 32 MiB, which fits the quarter of the release budget that the node keeps beside own files. */
class OvercommittedBudgetTest {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int BURST_BYTES = 32 << 20;

    private final EventQueue queue = new EventQueue(1);
    private final List<Failure> failures = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void burstLeavesTheNodeOnlyIfOwnFilesFillTheBudget(boolean hasOwnFiles) {
        SimulatedNode owner = startCluster();
        SimulatedClient client = new SimulatedClient(owner, 1, failures::add);
        if (hasOwnFiles) {
            long bytes = updateGrant(client, new GrantRequest(0, 0, 0, 0, 1L << 30, 0));
            updateGrant(client, new GrantRequest(bytes, bytes, bytes, 1, bytes, 0));
        }
        for (int offset = 0; offset < BURST_BYTES; offset += CHUNK_BYTES) {
            client.append(
                    0,
                    offset,
                    CHUNK_BYTES,
                    offset + CHUNK_BYTES == BURST_BYTES,
                    Callback.of(length -> {}, failures::add));
        }
        queue.runFor(5 * SECOND);
        assertThat(failures).isEmpty();
        assertThat(client.hasPendingRequests()).isFalse();
        assertThat(owner.getStatus().placedBytes().get(Tier.REMOTE_MEMORY) > 0).isEqualTo(hasOwnFiles);
    }

    private SimulatedNode startCluster() {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        var settings = new NodeParameters(
                List.of("n1"), CHUNK_BYTES, 8, 128, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, 118_000_000);
        Hardware hardware = new Hardware(1L << 30, 256 << 20, 1L << 36, 15 << 20);
        List<SimulatedNode> nodes = ScaleScenarios.createList(
                10,
                index -> new SimulatedNode(
                        queue, network, new NodeInfo("n" + index, "m" + index, "r0"), settings, hardware));
        nodes.forEach(SimulatedNode::start);
        queue.runFor(5 * SECOND);
        return nodes.get(0);
    }

    private long updateGrant(SimulatedClient client, GrantRequest request) {
        List<Long> replies = new ArrayList<>();
        client.updateGrant(request, Callback.of(replies::add, failures::add));
        queue.runFor(SECOND);
        return replies.get(0);
    }
}

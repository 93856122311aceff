package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A task that writes faster than its own disk, so that staging holds the end of one run and the start of the next. */
class OwnDiskSeekTest {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int STAGING_CHUNK_COUNT = 128;
    private static final int RUN_BYTES = 2 * STAGING_CHUNK_COUNT * CHUNK_BYTES;
    private static final int RUN_COUNT = 10;

    private final EventQueue queue = new EventQueue(1);
    private final List<Failure> failures = new ArrayList<>();

    @Test
    void writesConsecutiveRunsOneAfterAnother() {
        SimulatedNode node = new SimulatedNode(
                queue,
                new SimulatedNetwork(queue),
                new NodeInfo("n0", "m0", "r0"),
                new NodeParameters(
                        List.of("n0"),
                        CHUNK_BYTES,
                        8,
                        STAGING_CHUNK_COUNT,
                        48,
                        false,
                        Duration.ofSeconds(10),
                        Long.MAX_VALUE,
                        118_000_000),
                ScaleScenarios.create("peak", 5).workers().get(0).hardware());
        node.start();
        queue.runFor(20 * SECOND);
        SimulatedClient client = new SimulatedClient(node, 1, failures::add);
        long initialSeekCount = node.disk.device.getSeekCount();

        for (int fileId = 0; fileId < RUN_COUNT; fileId++) {
            for (int offset = 0; offset < RUN_BYTES; offset += CHUNK_BYTES) {
                boolean last = offset + CHUNK_BYTES == RUN_BYTES;
                client.append(fileId, offset, CHUNK_BYTES, last, Callback.of(length -> {}, failures::add));
                assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 60 * SECOND))
                        .isTrue();
            }
        }

        assertThat(failures).isEmpty();
        assertThat(node.disk.device.getSeekCount() - initialSeekCount).isLessThan(3 * RUN_COUNT);
    }
}

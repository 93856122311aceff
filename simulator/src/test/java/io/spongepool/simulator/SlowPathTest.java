package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.simulator.model.SimulatedNode;
import org.junit.jupiter.api.Test;

/** An owner without a disk needs both of its holders, whose network paths are faulty. */
class SlowPathTest {
    private final StatusFixture cluster = new StatusFixture(1, 3);
    private final SimulatedNode holder = cluster.nodes.get(1);

    @Test
    void appendsUseHoldersThatAreAllSlow() {
        cluster.nodes.forEach(node -> {
            node.execute(core -> core.getAdminService().setLendLimit(0));
            node.extraLatencyNanos = 600 * MILLISECOND;
        });
        cluster.queue.runFor(10 * SECOND);
        appendChunks(60);
        assertThat(cluster.failures).isEmpty();
    }

    @Test
    void appendIsRefusedIfNoPutReachesHolder() {
        stallPuts();
        appendChunks(12);
        assertThat(cluster.failures).extracting(Failure::kind).containsExactly(Failure.Kind.NO_SPACE);
    }

    @Test
    void appendWaitsForHolderWhosePutsStallBriefly() {
        stallPuts();
        cluster.queue.schedule(
                25 * SECOND, () -> cluster.network.interceptor = (receiver, message, delivery) -> delivery.run());
        appendChunks(StatusFixture.CHUNK_COUNT);
        assertThat(cluster.failures).isEmpty();
    }

    /** As the real transport does, this breaks the connection 5 s after a payload has stalled. */
    private void stallPuts() {
        cluster.network.interceptor = (receiver, message, delivery) -> {
            if (receiver == holder && message instanceof PeerMessage.Put) {
                cluster.queue.schedule(
                        5 * SECOND,
                        () -> cluster.owner.execute(
                                core -> core.getPeerListener().onDisconnect(holder.info.address())));
            } else {
                delivery.run();
            }
        };
    }

    /** Stops at the first failure. No call may take 60 s. */
    private void appendChunks(int chunkCount) {
        int length = StatusFixture.CHUNK_BYTES;
        for (long index = 0; index < chunkCount && cluster.failures.isEmpty(); index++) {
            cluster.client.append(0, index * length, length, false, Callback.of(unused -> {}, cluster.failures::add));
            assertThat(cluster.queue.runUntil(() -> !cluster.client.hasPendingRequests(), 60 * SECOND))
                    .isTrue();
        }
    }
}

package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lenders, and owners whose tasks each write one file of {@link #fileBytes} and read it back. */
abstract class LargeFileTestBase {
    static final int MIB = 1 << 20;
    static final int CHUNK_BYTES = 4 * MIB;
    static final long GIB = 1L << 30;
    EventQueue queue = new EventQueue(1);
    final List<SimulatedNode> lenders = new ArrayList<>();
    final List<SimulatedNode> owners = new ArrayList<>();
    final List<SimulatedClient> clients = new ArrayList<>();
    final List<Failure> failures = new ArrayList<>();
    long fileBytes;
    private int finishedCount;

    void waitForClients() {
        queue.runUntil(() -> finishedCount == clients.size() || !failures.isEmpty(), 1000 * SECOND);
        assertThat(failures).isEmpty();
        assertThat(finishedCount).isEqualTo(clients.size());
        finishedCount = 0;
    }

    void appendChunks(SimulatedClient client, long offset) {
        if (offset == fileBytes) {
            finishedCount++;
        } else {
            client.append(
                    0,
                    offset,
                    CHUNK_BYTES,
                    offset + CHUNK_BYTES == fileBytes,
                    Callback.of(length -> appendChunks(client, length), failures::add));
        }
    }

    void readChunks(SimulatedClient client, long offset) {
        if (offset == fileBytes) {
            finishedCount++;
        } else {
            Consumer<Boolean> readNext = intact -> {
                assertThat(intact).isTrue();
                readChunks(client, offset + CHUNK_BYTES);
            };
            client.read(0, offset, CHUNK_BYTES, ReadMode.SEQUENTIAL, Callback.of(readNext, failures::add));
        }
    }

    static long sumMetric(List<SimulatedNode> nodes, Metric metric) {
        return nodes.stream().mapToLong(node -> node.getStatus().get(metric)).sum();
    }
}

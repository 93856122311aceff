package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with three trackers, whose first nodes run tasks and have no pool. */
final class TenantCluster {
    static final int CHUNK_BYTES = 1 << 20;
    private static final long LINK_RATE = 100L * CHUNK_BYTES;
    static final long DISK_RATE = 40L * CHUNK_BYTES;
    static final long DISK_BYTES = 1L << 40;

    /** A task that appends until it has its bytes or is refused. */
    final class Writer {
        final SimulatedClient client;
        long writtenBytes;

        @Nullable
        Failure refusal;

        private final long endBytes;

        private Writer(SimulatedNode node, String tenant, long endBytes) {
            this.endBytes = endBytes;
            client = new SimulatedClient(node, writers.size() + 1, failure -> refusal = failure);
            client.assignTenant(tenant);
            appendChunk();
        }

        boolean isFinished() {
            return refusal != null || writtenBytes == endBytes;
        }

        /** Seals the file, and requires that all acknowledged bytes are correct. */
        void verifyBytes() {
            client.append(0, writtenBytes, 0, true, Callback.of(length -> verifyChunk(0), Writer::rejectFailure));
            assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 300 * SECOND))
                    .isTrue();
        }

        private void verifyChunk(long offset) {
            if (offset < writtenBytes) {
                client.read(
                        0,
                        offset,
                        CHUNK_BYTES,
                        ReadMode.SEQUENTIAL,
                        Callback.of(
                                correct -> {
                                    assertThat(correct).isTrue();
                                    verifyChunk(offset + CHUNK_BYTES);
                                },
                                Writer::rejectFailure));
            }
        }

        private void appendChunk() {
            client.append(
                    0,
                    writtenBytes,
                    CHUNK_BYTES,
                    writtenBytes + CHUNK_BYTES == endBytes,
                    Callback.of(
                            length -> {
                                writtenBytes = length;
                                if (writtenBytes < endBytes) {
                                    appendChunk();
                                }
                            },
                            failure -> refusal = failure));
        }

        private static void rejectFailure(Failure failure) {
            throw new AssertionError(failure.toString());
        }
    }

    private record Settings(List<String> seeds, Map<String, TenantPolicy> policies) implements CoreSettings {
        @Override
        public List<String> getSeeds() {
            return seeds;
        }

        @Override
        public long getLinkBytesPerSecond() {
            return LINK_RATE;
        }

        @Override
        public long getStagingBytes() {
            return 24L * CHUNK_BYTES;
        }

        @Override
        public TenantPolicy getTenantPolicy(String tenant) {
            return policies.getOrDefault(tenant, TenantPolicy.DEFAULT);
        }

        @Override
        public boolean hasTenantLimits() {
            return policies.values().stream().anyMatch(TenantPolicy::hasLimit);
        }
    }

    final EventQueue queue = new EventQueue(1);
    final SimulatedNetwork network = new SimulatedNetwork(queue);
    final List<SimulatedNode> nodes = new ArrayList<>();
    final List<Writer> writers = new ArrayList<>();
    private final int ownerCount;

    TenantCluster(int ownerCount, int lenderCount, long lenderBytes, Map<String, TenantPolicy> policies) {
        this(ownerCount, lenderCount, new SimulatedNode.Hardware(lenderBytes, DISK_BYTES, DISK_RATE), policies);
    }

    TenantCluster(int ownerCount, int lenderCount, SimulatedNode.Hardware lender, Map<String, TenantPolicy> policies) {
        this.ownerCount = ownerCount;
        int nodeCount = ownerCount + lenderCount;
        Settings settings = new Settings(
                IntStream.range(nodeCount - 3, nodeCount)
                        .mapToObj(index -> "n" + index)
                        .toList(),
                policies);
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new SimulatedNode(
                    queue,
                    network,
                    new NodeInfo("n" + index, "m" + index, "r" + index / 25),
                    settings,
                    index < ownerCount
                            ? new SimulatedNode.Hardware(0, lender.dirtyBytes(), DISK_BYTES, DISK_RATE)
                            : lender));
        }
        nodes.forEach(SimulatedNode::start);
        queue.runFor(3 * SECOND);
    }

    Writer startWriter(int nodeIndex, String tenant, long bytes) {
        Writer writer = new Writer(nodes.get(nodeIndex), tenant, bytes);
        writers.add(writer);
        return writer;
    }

    void waitForWriters() {
        assertThat(queue.runUntil(() -> writers.stream().allMatch(Writer::isFinished), 300 * SECOND))
                .isTrue();
    }

    /** Returns the memory that the simulated kernels really use for other nodes' chunks. */
    long getLentBytes() {
        return nodes.stream().mapToLong(SimulatedNode::getLentBytes).sum();
    }

    long sumUsages(String tenant, ToLongFunction<TenantUsage> field) {
        return nodes.subList(0, ownerCount).stream()
                .flatMap(node -> node.getStatus().summary().inferDetails().tenants().stream())
                .filter(usage -> usage.name().equals(tenant))
                .mapToLong(field)
                .sum();
    }
}

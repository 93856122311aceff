package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.admin.ClusterAdministration;
import io.spongepool.core.admin.HealthVerdict;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.Roster;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A simulated cluster whose node 0 is the tracker, and whose last node has no space and owns one file. */
final class StatusFixture {
    static final int CHUNK_BYTES = 4096;
    static final int CHUNK_COUNT = 24;
    private static final long RATE = 1000L * CHUNK_BYTES;

    final EventQueue queue;
    final SimulatedNetwork network;
    final List<SimulatedNode> nodes = new ArrayList<>();
    final SimulatedNode owner;
    final SimulatedClient client;
    final List<Failure> failures = new ArrayList<>();
    private Roster storedRoster = new Roster(0, List.of());

    StatusFixture(long seed, int nodeCount) {
        this(seed, nodeCount, List.of("n0"), 0);
    }

    /** The owner gets a pool of {@code ownerBytes}, and a disk of twice that. */
    StatusFixture(long seed, int nodeCount, List<String> seeds, long ownerBytes) {
        queue = new EventQueue(seed);
        network = new SimulatedNetwork(queue);
        NodeParameters settings =
                new NodeParameters(seeds, CHUNK_BYTES, 2, 8, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, RATE);
        for (int index = 0; index < nodeCount; index++) {
            long bytes = index == nodeCount - 1 ? ownerBytes : 100L * CHUNK_BYTES;
            nodes.add(new SimulatedNode(
                    queue,
                    network,
                    new NodeInfo("n" + index, "m" + index, "r0"),
                    settings,
                    new SimulatedNode.Hardware(bytes, 2 * bytes, RATE)));
        }
        nodes.forEach(this::startNode);
        owner = nodes.get(nodeCount - 1);
        client = new SimulatedClient(owner, 1, failures::add);
        queue.runFor(40 * SECOND);
    }

    void writeFile() {
        for (long index = 0; index < CHUNK_COUNT; index++) {
            client.append(
                    0,
                    index * CHUNK_BYTES,
                    CHUNK_BYTES,
                    index == CHUNK_COUNT - 1,
                    Callback.of(length -> {}, failures::add));
        }
        queue.runFor(3 * SECOND);
        assertThat(owner.getStatus().get(Metric.HOLDERS)).isGreaterThan(2);
    }

    void readFile() {
        for (long index = 0; index < CHUNK_COUNT; index++) {
            client.read(
                    0,
                    index * CHUNK_BYTES,
                    CHUNK_BYTES,
                    ReadMode.RANDOM,
                    Callback.of(correct -> assertThat(correct).isTrue(), failures::add));
        }
        assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 300 * SECOND))
                .isTrue();
    }

    void startNode(SimulatedNode node) {
        node.start();
        if (node == nodes.get(0)) {
            node.execute(core -> core.getSilentMembers()
                    .restoreRoster(
                            storedRoster,
                            (roster, onStored) -> node.process.schedule(SECOND / 100, () -> {
                                storedRoster = roster;
                                onStored.run();
                            })));
        }
    }

    void killNode(SimulatedNode node) {
        node.faultyUntilNanos = Long.MAX_VALUE;
        if (node == owner) {
            node.dataLossAllowedUntilNanos = Long.MAX_VALUE;
        }
        node.kill();
    }

    /** Restarts {@code node} without its metadata log, and so without its chunks and leases. */
    void rebootNode(SimulatedNode node) {
        killNode(node);
        node.log.erase();
        node.localMemory.erase();
        startNode(node);
    }

    void eraseRoster() {
        storedRoster = new Roster(0, List.of());
    }

    /** Runs an administrative request on {@code node} and returns its result or its {@link Failure}. */
    <T> Object callCluster(SimulatedNode node, BiConsumer<ClusterAdministration, Callback<T>> request) {
        List<Object> results = new ArrayList<>();
        node.execute(
                core -> request.accept(core.getAdminService().getCluster(), Callback.of(results::add, results::add)));
        assertThat(queue.runUntil(() -> !results.isEmpty(), 20 * SECOND)).isTrue();
        return results.get(0);
    }

    /** Polls one health check as the command does, and returns the obstacles at the timeout, or an empty list. */
    List<String> waitUntilHealthy(SimulatedNode node, long timeoutSeconds) {
        String checkId = "check-" + queue.getNanos();
        long deadlineNanos = queue.getNanos() + timeoutSeconds * SECOND;
        while (true) {
            HealthVerdict verdict = (HealthVerdict) this.<HealthVerdict>callCluster(
                    node, (cluster, callback) -> callback.onSuccess(cluster.advanceHealthCheck(checkId)));
            if (verdict.obstacles().isEmpty() || queue.getNanos() > deadlineNanos) {
                return verdict.obstacles();
            }
            queue.runFor(SECOND / 5);
        }
    }
}

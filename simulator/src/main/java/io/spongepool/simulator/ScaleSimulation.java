package io.spongepool.simulator;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs a {@link ScaleScenario}: all tasks start together, write their spills and read them back. */
public final class ScaleSimulation {
    static final int TRACKER_COUNT = 3;

    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Long> spillNanos = new ArrayList<>();
    private final ScaleScenario scenario;
    private final EventQueue queue;
    private final int chunkBytes;
    private final int taskCount;

    private ScaleSimulation(ScaleScenario scenario, long seed) {
        this.scenario = scenario;
        this.queue = new EventQueue(seed);
        this.chunkBytes = scenario.chunkBytes();
        this.taskCount = scenario.taskBytes().size();
    }

    /** Returns figures by name. */
    public static Map<String, Double> run(ScaleScenario scenario, long seed) {
        ScaleSimulation simulation = new ScaleSimulation(scenario, seed);
        simulation.startNodes();
        simulation.runTasks();
        return new ScaleResult(scenario, simulation.nodes, simulation.spillNanos).computeFigures();
    }

    private void startNodes() {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        int nodeCount = scenario.nodeCount();
        List<String> seeds = IntStream.range(nodeCount - TRACKER_COUNT, nodeCount)
                .mapToObj(index -> "n" + index)
                .toList();
        NodeParameters settings = new NodeParameters(
                seeds,
                chunkBytes,
                8,
                (int) Math.max(48, Math.min(128, (128L << 20) / chunkBytes)),
                48,
                false,
                Duration.ofSeconds(10),
                Long.MAX_VALUE,
                scenario.linkRate());

        int machineCount = Math.max(1, nodeCount / scenario.nodesPerMachine());
        int rackCount = Math.max(1, nodeCount / scenario.rackSize());
        for (int index = 0; index < nodeCount; index++) {
            int machine = index % machineCount;
            NodeInfo info = new NodeInfo("n" + index, "m" + machine, "r" + machine % rackCount);
            nodes.add(new SimulatedNode(
                    queue, network, info, settings, index < taskCount ? scenario.owner() : scenario.lender()));
        }
        nodes.forEach(SimulatedNode::start);
        queue.runFor(25 * Durations.SECOND);
    }

    private void runTasks() {
        for (SimulatedNode node : nodes) {
            node.traffic.controlMessageCount = 0;
        }
        for (int index = 0; index < taskCount; index++) {
            startTask(index, scenario.taskBytes().get(index));
        }
        Violation.check(
                queue.runUntil(() -> spillNanos.size() == taskCount, 7200 * Durations.SECOND),
                "Liveness: tasks never finish");
    }

    private void startTask(int index, long bytes) {
        SimulatedClient client = new SimulatedClient(nodes.get(index), index + 1L, ScaleSimulation::rejectFailure);
        appendFrom(client, 0, bytes / chunkBytes * chunkBytes, queue.getNanos());
    }

    private void appendFrom(SimulatedClient client, long offset, long length, long startNanos) {
        client.append(
                0,
                offset,
                chunkBytes,
                offset + chunkBytes == length,
                Callback.of(
                        end -> {
                            if (end < length) {
                                appendFrom(client, end, length, startNanos);
                            } else {
                                readFrom(client, 0, length, startNanos);
                            }
                        },
                        ScaleSimulation::rejectFailure));
    }

    private void readFrom(SimulatedClient client, long offset, long length, long startNanos) {
        if (offset == length) {
            client.exit(true);
            spillNanos.add(queue.getNanos() - startNanos);
            return;
        }
        client.read(
                0,
                offset,
                chunkBytes,
                ReadMode.SEQUENTIAL,
                Callback.of(
                        correct -> {
                            Violation.check(correct, "P2: a read returns wrong bytes");
                            queue.schedule(0, () -> readFrom(client, offset + chunkBytes, length, startNanos));
                        },
                        ScaleSimulation::rejectFailure));
    }

    private static void rejectFailure(Failure failure) {
        throw new Violation("P1: " + failure);
    }
}

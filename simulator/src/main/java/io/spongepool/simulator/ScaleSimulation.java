package io.spongepool.simulator;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import io.spongepool.simulator.model.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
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
        return simulation.summarize();
    }

    private void startNodes() {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        int nodeCount = scenario.nodeCount();
        List<String> seeds = IntStream.range(nodeCount - TRACKER_COUNT, nodeCount)
                .mapToObj(index -> "n" + index)
                .toList();
        NodeParameters settings = new NodeParameters(
                seeds, chunkBytes, 8, 48, 48, false, Duration.ofSeconds(10), Long.MAX_VALUE, scenario.linkRate());
        Hardware lender = scenario.lender();
        Hardware owner = new Hardware(scenario.ownerPoolBytes(), lender.diskBytes(), lender.diskRate());
        int machineCount = Math.max(1, nodeCount / scenario.nodesPerMachine());
        int rackCount = Math.max(1, nodeCount / scenario.rackSize());
        for (int index = 0; index < nodeCount; index++) {
            int machine = index % machineCount;
            NodeInfo info = new NodeInfo("n" + index, "m" + machine, "r" + machine % rackCount);
            nodes.add(new SimulatedNode(queue, network, info, settings, index < taskCount ? owner : lender));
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
        append(client, 0, bytes / chunkBytes * chunkBytes, queue.getNanos());
    }

    private void append(SimulatedClient client, long offset, long length, long startNanos) {
        client.append(
                0,
                offset,
                chunkBytes,
                offset + chunkBytes == length,
                Callback.of(
                        end -> {
                            if (end < length) {
                                append(client, end, length, startNanos);
                            } else {
                                read(client, 0, length, startNanos);
                            }
                        },
                        ScaleSimulation::rejectFailure));
    }

    private void read(SimulatedClient client, long offset, long length, long startNanos) {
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
                            queue.schedule(0, () -> read(client, offset + chunkBytes, length, startNanos));
                        },
                        ScaleSimulation::rejectFailure));
    }

    private static void rejectFailure(Failure failure) {
        throw new Violation("P1: " + failure);
    }

    private Map<String, Double> summarize() {
        double seconds = Collections.max(spillNanos) / 1e9;
        List<SimulatedNode> nonSeeds = nodes.subList(0, nodes.size() - TRACKER_COUNT);
        var admitted = nodes.stream()
                .skip(taskCount)
                .mapToLong(node -> node.getStatus().get(Metric.ADMITTED_BYTES_TOTAL))
                .summaryStatistics();
        var peers =
                nonSeeds.stream().mapToInt(node -> node.traffic.peers.size()).summaryStatistics();
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put(
                "speedup of the slowest task",
                2.0 * scenario.taskBytes().get(0) / scenario.lender().diskRate() / seconds);
        figures.put("busiest lender over the mean", admitted.getMax() / admitted.getAverage());
        figures.put(
                "rejected puts",
                nodes.stream()
                        .mapToDouble(node -> (double) node.getStatus().get(Metric.REJECTED_PLACEMENTS_TOTAL))
                        .sum());
        figures.put(
                "share of puts to other racks",
                nodes.stream()
                                .mapToDouble(node -> (double) node.traffic.crossRackPutCount)
                                .sum()
                        / Math.max(
                                1,
                                nodes.stream()
                                        .mapToLong(node -> node.traffic.putCount)
                                        .sum()));
        figures.put("mean peers of a node", peers.getAverage());
        figures.put("most peers of a node", (double) peers.getMax());
        figures.put(
                "control messages of a node per second",
                nonSeeds.stream()
                                .mapToLong(node -> node.traffic.controlMessageCount)
                                .average()
                                .orElseThrow()
                        / seconds);
        figures.put(
                "control messages of a tracker per second",
                nodes.get(nodes.size() - 1).traffic.controlMessageCount / seconds);
        figures.put(
                "most log records of a node",
                nodes.stream()
                        .mapToDouble(node -> node.log.getMaxSnapshotRecordCount())
                        .max()
                        .orElseThrow());
        return figures;
    }
}

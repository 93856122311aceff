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
import io.spongepool.simulator.model.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A fault-free cluster at true size: 10 Gbit/s links, one 150 MiB/s disk each, and simultaneous spills of 30 to 80 GB. */
public final class ScaleSimulation {
    /** The chunk size at true size, which keeps the number of events manageable. */
    private static final int COARSE_CHUNK_BYTES = 32 << 20;

    private static final long DISK_RATE = 150L << 20;
    private static final int RACK_SIZE = 40;
    private static final int SEED_COUNT = 3;
    private static final long GIGABYTE = 1_000_000_000L;

    private final EventQueue queue = new EventQueue(1);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Long> spillNanos = new ArrayList<>();

    private final int chunkBytes;

    private ScaleSimulation(int chunkBytes) {
        this.chunkBytes = chunkBytes;
    }

    /** Returns figures by name. Spills and chunks are divided by {@code sizeDivisor}, a power of two. */
    public static Map<String, Double> run(int machineCount, int taskCount, int sizeDivisor) {
        ScaleSimulation simulation = new ScaleSimulation(COARSE_CHUNK_BYTES / sizeDivisor);
        simulation.startNodes(machineCount, taskCount);
        simulation.queue.runFor(15 * Durations.SECOND);
        for (SimulatedNode node : simulation.nodes) {
            node.traffic.controlMessageCount = 0;
        }
        long maxBytes = 80 * GIGABYTE / sizeDivisor;
        for (int index = 0; index < taskCount; index++) {
            simulation.startTask(index, maxBytes - maxBytes * 5 / 8 * index / taskCount);
        }
        Violation.check(
                simulation.queue.runUntil(() -> simulation.spillNanos.size() == taskCount, 7200 * Durations.SECOND),
                "Liveness: tasks never finish");
        return simulation.summarize(maxBytes, taskCount);
    }

    private void startNodes(int machineCount, int taskCount) {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        List<String> seeds = IntStream.range(machineCount - SEED_COUNT, machineCount)
                .mapToObj(index -> "n" + index)
                .toList();
        NodeParameters settings = new NodeParameters(
                seeds, chunkBytes, 8, 48, 48, false, Duration.ofSeconds(10), Long.MAX_VALUE, 1_180_000_000L);
        // 10 TB of idle memory for each 300 tasks, all on the machines without a task.
        long poolBytes = 10_000 * GIGABYTE / 300 * taskCount / (machineCount - taskCount);
        for (int index = 0; index < machineCount; index++) {
            NodeInfo info = new NodeInfo("n" + index, "m" + index, "r" + index % Math.max(1, machineCount / RACK_SIZE));
            nodes.add(new SimulatedNode(
                    queue,
                    network,
                    info,
                    settings,
                    new SimulatedNode.Hardware(index < taskCount ? 0 : poolBytes, 2000 * GIGABYTE, DISK_RATE)));
        }
        nodes.forEach(SimulatedNode::start);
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

    private Map<String, Double> summarize(long maxBytes, int taskCount) {
        double seconds = Collections.max(spillNanos) / 1e9;
        List<SimulatedNode> nonSeeds = nodes.subList(0, nodes.size() - SEED_COUNT);
        var admitted = nodes.stream()
                .skip(taskCount)
                .mapToLong(node -> node.getStatus().get(Metric.ADMITTED_BYTES_TOTAL))
                .summaryStatistics();
        var peers =
                nonSeeds.stream().mapToInt(node -> node.traffic.peers.size()).summaryStatistics();
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("speedup of the slowest task", 2.0 * maxBytes / DISK_RATE / seconds);
        figures.put("busiest lender over the mean", admitted.getMax() / admitted.getAverage());
        figures.put(
                "rejected puts",
                nodes.stream()
                        .mapToDouble(node -> (double) node.getStatus().get(Metric.REJECTED_PLACEMENTS_TOTAL))
                        .sum());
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

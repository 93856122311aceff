package io.spongepool.simulator;

import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.ProcessStaller;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs a {@link ScaleScenario}. */
public final class ScaleSimulation {
    static final int TRACKER_COUNT = 3;

    /** Replaces the scenario's rack size, if positive. */
    private static final int RACK_SIZE = Integer.getInteger("spongepool.rack-size", 0);

    /** The rate of a rack's links together over that of its uplink, or 0 for no limit. */
    private static final int OVERSUBSCRIPTION = Integer.getInteger("spongepool.oversubscription", 0);

    private static final ScaleFault.Action FAULT =
            ScaleFault.Action.parse(System.getProperty("spongepool.fault", "none"));
    private static final long FAULT_NANOS = Integer.getInteger("spongepool.fault-seconds", 6) * Durations.SECOND;

    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<MergeTask> tasks = new ArrayList<>();
    private final ScaleScenario scenario;
    private final EventQueue queue;
    private int exitCount;

    private ScaleSimulation(ScaleScenario scenario, long seed) {
        this.scenario = scenario;
        this.queue = new EventQueue(seed);
    }

    /** Returns figures by name. */
    public static Map<String, Double> run(ScaleScenario scenario, long seed) {
        ScaleSimulation simulation = new ScaleSimulation(scenario, seed);
        simulation.startNodes();
        ScaleFault fault = new ScaleFault(simulation.queue, simulation.nodes, simulation.listLenders());
        if (FAULT != ScaleFault.Action.NONE) {
            simulation.queue.schedule(FAULT_NANOS, () -> fault.injectFault(FAULT));
        }
        double seconds = simulation.runTasks();
        Map<String, Double> figures =
                new ScaleResult(scenario, simulation.nodes, simulation.tasks, seconds).computeFigures();
        figures.putAll(fault.getFigures());
        return figures;
    }

    private List<ScaleScenario.Task> listTasks() {
        return scenario.tasks().stream()
                .filter(task -> FAULT != ScaleFault.Action.RACK_LOSS
                        || !nodes.get(task.workerIndex()).info.rack().equals(ScaleFault.LOST_RACK))
                .toList();
    }

    private List<SimulatedNode> listLenders() {
        List<SimulatedNode> lenders = new ArrayList<>(nodes);
        listTasks().forEach(task -> lenders.remove(nodes.get(task.workerIndex())));
        return lenders;
    }

    private void startNodes() {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        int nodeCount = scenario.workers().size();
        List<String> seeds = IntStream.range(nodeCount - TRACKER_COUNT, nodeCount)
                .mapToObj(index -> "n" + index)
                .toList();
        NodeParameters settings = new NodeParameters(
                seeds,
                scenario.chunkBytes(),
                8,
                scenario.bufferChunks(),
                48,
                false,
                Duration.ofSeconds(10),
                Long.MAX_VALUE,
                scenario.linkRate(),
                scenario.backingTime());
        int machineCount = Math.max(1, nodeCount / scenario.nodesPerMachine());
        int rackSize = RACK_SIZE > 0 ? RACK_SIZE : scenario.rackSize();
        int rackCount = Math.max(1, nodeCount / rackSize);
        network.uplinkBytesPerSecond = OVERSUBSCRIPTION == 0 ? 0 : scenario.linkRate() * rackSize / OVERSUBSCRIPTION;
        for (ScaleScenario.Worker worker : scenario.workers()) {
            int machine = nodes.size() % machineCount;
            NodeInfo info = new NodeInfo("n" + nodes.size(), "m" + machine, "r" + machine % rackCount);
            SimulatedNode node = new SimulatedNode(queue, network, info, settings, worker.hardware());
            nodes.add(node);
            node.disk.pageCache.setIdleEviction(worker.eviction());
            node.disk.device.setJobEnabled(worker.job() == ScaleScenario.Job.DIRECT_READER);
            if (worker.job() == ScaleScenario.Job.BUFFERED_SCAN) {
                node.disk.pageCache.startScan(worker.hardware().diskRate() / 2);
            } else if (worker.job() == ScaleScenario.Job.COMPUTATION) {
                ScaleFault.throttleLink(node, 3);
                new ProcessStaller(node, 0.75, Durations.MILLISECOND);
            }
        }
        nodes.forEach(SimulatedNode::start);
        queue.runFor(25 * Durations.SECOND);
    }

    /** Returns the seconds until the last task has exited. */
    private double runTasks() {
        long startNanos = queue.getNanos();
        for (SimulatedNode node : nodes) {
            node.traffic.controlMessageCount = 0;
        }
        for (ScaleScenario.Task specification : listTasks()) {
            MergeTask task = new MergeTask(nodes.get(specification.workerIndex()), specification);
            tasks.add(task);
            long processId = tasks.size();
            queue.schedule(specification.startNanos(), () -> task.start(processId, () -> exitCount++));
        }
        Violation.check(
                queue.runUntil(() -> exitCount == tasks.size(), 7200 * Durations.SECOND),
                "Liveness: tasks never finish");
        return (queue.getNanos() - startNanos) / 1e9;
    }
}

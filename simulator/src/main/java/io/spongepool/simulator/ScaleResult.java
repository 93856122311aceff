package io.spongepool.simulator;

import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The nodes after a {@link ScaleSimulation} whose slowest task took {@code spillSeconds}. */
record ScaleResult(ScaleScenario scenario, List<SimulatedNode> nodes, double spillSeconds) {
    Map<String, Double> computeFigures() {
        List<SimulatedNode> lenders = nodes.subList(scenario.taskBytes().size(), nodes.size());
        List<SimulatedNode> nonTrackers = nodes.subList(0, nodes.size() - ScaleSimulation.TRACKER_COUNT);
        SimulatedNode tracker = nodes.get(nodes.size() - 1);
        var admittedBytes = computeStatistics(lenders, node -> node.getStatus().get(Metric.ADMITTED_BYTES_TOTAL));
        var peerCounts = computeStatistics(nonTrackers, node -> node.traffic.peers.size());
        var controlMessageCounts = computeStatistics(nonTrackers, node -> node.traffic.controlMessageCount);
        var logRecordCounts = computeStatistics(nodes, node -> node.log.getMaxSnapshotRecordCount());
        double diskSeconds =
                2.0 * scenario.taskBytes().get(0) / scenario.lender().diskRate();
        double putCount = Math.max(1, computeSum(node -> node.traffic.putCount));

        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("speedup of the slowest task", diskSeconds / spillSeconds);
        figures.put("busiest lender over the mean", admittedBytes.getMax() / admittedBytes.getAverage());
        figures.put("rejected puts", computeSum(node -> node.getStatus().get(Metric.REJECTED_PLACEMENTS_TOTAL)));
        figures.put("share of puts to other racks", computeSum(node -> node.traffic.crossRackPutCount) / putCount);
        figures.put("mean peers of a node", peerCounts.getAverage());
        figures.put("most peers of a node", (double) peerCounts.getMax());
        figures.put("control messages of a node per second", controlMessageCounts.getAverage() / spillSeconds);
        figures.put("control messages of a tracker per second", tracker.traffic.controlMessageCount / spillSeconds);
        figures.put("most log records of a node", (double) logRecordCounts.getMax());
        return figures;
    }

    private double computeSum(ToLongFunction<SimulatedNode> value) {
        return (double) computeStatistics(nodes, value).getSum();
    }

    private static LongSummaryStatistics computeStatistics(
            List<SimulatedNode> nodes, ToLongFunction<SimulatedNode> value) {
        return nodes.stream().mapToLong(value).summaryStatistics();
    }
}

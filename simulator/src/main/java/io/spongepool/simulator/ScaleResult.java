package io.spongepool.simulator;

import io.spongepool.core.status.Metric;
import io.spongepool.protocol.Tier;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The nodes after a {@link ScaleSimulation} whose tasks took {@code spillNanos}. */
record ScaleResult(ScaleScenario scenario, List<SimulatedNode> nodes, List<Long> spillNanos) {
    Map<String, Double> computeFigures() {
        double spillSeconds = Collections.max(spillNanos) / 1e9;
        long totalBytes =
                scenario.taskBytes().stream().mapToLong(bytes -> bytes).sum();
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
        figures.put(
                "speedup of the mean task",
                2e9
                        * totalBytes
                        / scenario.lender().diskRate()
                        / spillNanos.stream().mapToLong(nanos -> nanos).sum());
        figures.put(
                "disk transfers per spilled byte", computeSum(node -> node.disk.getTransferredBytes()) / totalBytes);
        for (Tier tier : Tier.values()) {
            figures.put(
                    "share of " + tier,
                    computeSum(node -> node.getStatus().placedBytes().get(tier)) / totalBytes);
        }
        figures.put(
                "share read from clean copies",
                computeSum(node -> node.getStatus().get(Metric.CLEAN_COPY_READ_BYTES_TOTAL)) / totalBytes);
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

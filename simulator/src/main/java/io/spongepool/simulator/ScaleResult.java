package io.spongepool.simulator;

import io.spongepool.core.status.Metric;
import io.spongepool.protocol.Tier;
import io.spongepool.simulator.model.SimulatedDevice;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes and tasks after a {@link ScaleSimulation} that lasted {@code seconds}. */
record ScaleResult(ScaleScenario scenario, List<SimulatedNode> nodes, List<MergeTask> tasks, double seconds) {
    /** The benchmarks' baseline reads and writes this many bytes for each seek, in units of the seek time. */
    private static final double BASELINE_EXTENT_SEEKS = 8;

    Map<String, Double> computeFigures() {
        long totalBytes =
                scenario.tasks().stream().mapToLong(ScaleScenario.Task::bytes).sum();
        Set<Integer> ownerIndexes =
                scenario.tasks().stream().map(ScaleScenario.Task::workerIndex).collect(Collectors.toSet());
        List<SimulatedNode> lenders = IntStream.range(0, nodes.size())
                .filter(index -> !ownerIndexes.contains(index))
                .mapToObj(nodes::get)
                .toList();
        List<SimulatedNode> nonTrackers = nodes.subList(0, nodes.size() - ScaleSimulation.TRACKER_COUNT);
        SimulatedNode tracker = nodes.get(nodes.size() - 1);
        var admittedBytes = computeStatistics(lenders, node -> node.getStatus().get(Metric.ADMITTED_BYTES_TOTAL));
        var peerCounts = computeStatistics(nonTrackers, node -> node.traffic.peers.size());
        var controlMessageCounts = computeStatistics(nonTrackers, node -> node.traffic.controlMessageCount);
        var logRecordCounts = computeStatistics(nodes, node -> node.log.getMaxSnapshotRecordCount());
        double putCount = Math.max(1, computeSum(node -> node.traffic.putCount));

        Map<String, Double> figures = new LinkedHashMap<>();
        ToDoubleFunction<MergeTask> speedup = task -> estimateLocalSeconds(task) / task.getSpillSeconds();
        figures.put("seconds of the slowest 1%", computeTailMean(MergeTask::getSpillSeconds, getSlowestCount()));
        figures.put("seconds of the mean task", computeTailMean(MergeTask::getSpillSeconds, tasks.size()));
        figures.put(
                "seconds of the fastest task",
                tasks.stream().mapToDouble(MergeTask::getSpillSeconds).min().orElseThrow());
        figures.put("seconds of the longest merges", computeTailMean(MergeTask::getMergeSeconds, getSlowestCount()));
        figures.put("seconds of the mean merge", computeTailMean(MergeTask::getMergeSeconds, tasks.size()));
        figures.put("seconds of the longest call", computeTailMean(MergeTask::getMaxCallSeconds, 1));
        figures.put("speedup of the slowest task", computeSpeedup(1));
        figures.put("speedup of the slowest 1%", computeSpeedup(getSlowestCount()));
        figures.put("speedup of the mean task", computeSpeedup(tasks.size()));
        figures.put(
                "lowest speedup of a task",
                tasks.stream().mapToDouble(speedup).min().orElseThrow());
        figures.put(
                "disk writes per spilled byte", computeSum(node -> node.disk.device.getWrittenBytes()) / totalBytes);
        figures.put("disk reads per spilled byte", computeSum(node -> node.disk.device.getReadBytes()) / totalBytes);
        figures.put("seeks", computeSum(node -> node.disk.device.getSeekCount()));
        for (Tier tier : Tier.values()) {
            figures.put(
                    "share of " + tier,
                    computeSum(node -> node.getStatus().placedBytes().get(tier)) / totalBytes);
        }
        figures.put(
                "share read from clean copies",
                computeSum(node -> node.getStatus().get(Metric.CLEAN_COPY_READ_BYTES_TOTAL)) / totalBytes);
        figures.put(
                "share read from the own disk",
                computeSum(node -> node.getStatus().activity().readBytes().localDisk()) / totalBytes);
        figures.put(
                "percent rebuilt",
                100 * computeSum(node -> node.getStatus().get(Metric.REBUILT_BYTES_TOTAL)) / totalBytes);
        figures.put(
                "percent fetched",
                100 * computeSum(node -> node.getStatus().get(Metric.FETCHED_BYTES_TOTAL)) / totalBytes);
        figures.put("busiest lender over the mean", admittedBytes.getMax() / admittedBytes.getAverage());
        figures.put("rejected puts", computeSum(node -> node.getStatus().get(Metric.REJECTED_PLACEMENTS_TOTAL)));
        figures.put("share of puts to other racks", computeSum(node -> node.traffic.crossRackPutCount) / putCount);
        figures.put("mean peers of a node", peerCounts.getAverage());
        figures.put("most peers of a node", (double) peerCounts.getMax());
        figures.put("control messages of a node per second", controlMessageCounts.getAverage() / seconds);
        figures.put("control messages of a tracker per second", tracker.traffic.controlMessageCount / seconds);
        figures.put("most log records of a node", (double) logRecordCounts.getMax());
        return figures;
    }

    private int getSlowestCount() {
        return Math.max(3, tasks.size() / 100);
    }

    private double computeSpeedup(int slowestCount) {
        return computeTailMean(this::estimateLocalSeconds, slowestCount)
                / computeTailMean(MergeTask::getSpillSeconds, slowestCount);
    }

    private double computeTailMean(ToDoubleFunction<MergeTask> value, int count) {
        return tasks.stream()
                .mapToDouble(value)
                .sorted()
                .skip(Math.max(0, tasks.size() - count))
                .average()
                .orElseThrow();
    }

    /** Local files are written and read once, apart from what the page cache holds. Computing hides that time. */
    private double estimateLocalSeconds(MergeTask mergeTask) {
        ScaleScenario.Task task = mergeTask.task;
        ScaleScenario.Worker worker = scenario.workers().get(task.workerIndex());
        SimulatedNode.Hardware hardware = worker.hardware();
        double idleShare = hardware.seekNanos() > 0 ? BASELINE_EXTENT_SEEKS / (BASELINE_EXTENT_SEEKS + 1) : 1;
        double rate = hardware.diskRate()
                * (worker.job() == ScaleScenario.Job.NONE || worker.job() == ScaleScenario.Job.COMPUTATION
                        ? idleShare
                        : SimulatedDevice.estimateBusyShare(hardware.diskRate(), hardware.seekNanos()));
        double computeSeconds = task.computeRate() == 0 ? 0 : (double) task.bytes() / task.computeRate();
        return Math.max(0, (task.bytes() - hardware.dirtyBytes()) / rate - computeSeconds)
                + Math.max(0, (task.bytes() - hardware.poolBytes()) / rate - computeSeconds);
    }

    private double computeSum(ToLongFunction<SimulatedNode> value) {
        return (double) computeStatistics(nodes, value).getSum();
    }

    private static LongSummaryStatistics computeStatistics(
            List<SimulatedNode> nodes, ToLongFunction<SimulatedNode> value) {
        return nodes.stream().mapToLong(value).summaryStatistics();
    }
}

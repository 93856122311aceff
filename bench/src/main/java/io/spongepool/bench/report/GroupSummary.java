package io.spongepool.bench.report;

import io.spongepool.bench.scenario.TaskSpec;
import io.spongepool.bench.task.TaskResult;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One task group of a sweep. {@code spillSeconds} is the median of its tasks. */
public record GroupSummary(double spillSeconds, double cpuSecondsPerGibibyte, double fetchedBytesPerSpilledByte) {
    /** Returns no groups unless the tasks ran one at a time. */
    static Map<String, GroupSummary> summarizeGroups(List<TaskResult> tasks, Map<String, Double> measurements) {
        Map<String, GroupSummary> groups = new TreeMap<>();
        tasks.stream()
                .collect(Collectors.groupingBy(task -> TaskSpec.getGroup(task.name())))
                .forEach((group, members) -> {
                    Double serverCpuSeconds = measurements.get("server_cpu_seconds." + group);
                    if (serverCpuSeconds != null) {
                        groups.put(
                                group,
                                summarize(
                                        members,
                                        serverCpuSeconds,
                                        measurements.getOrDefault("fetched_bytes." + group, 0.0)));
                    }
                });
        return groups;
    }

    private static GroupSummary summarize(List<TaskResult> tasks, double serverCpuSeconds, double fetchedBytes) {
        double bytes =
                (double) tasks.stream().mapToLong(TaskResult::writtenBytes).sum();
        double cpuSeconds = serverCpuSeconds
                + tasks.stream().mapToDouble(TaskResult::cpuSeconds).sum();
        return new GroupSummary(
                tasks.stream().mapToDouble(TaskResult::spillSeconds).sorted().toArray()[tasks.size() / 2],
                RunSummary.divide(cpuSeconds, bytes / (1 << 30)),
                RunSummary.divide(fetchedBytes, bytes));
    }
}

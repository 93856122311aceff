package io.spongepool.systemtests.history;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks P5: ended tasks lose their sessions, and after the last task every reachable node returns to idle. */
final class CleanupCheck {
    static final Duration LIMIT = Duration.ofSeconds(60);
    /** Allows for a metadata log that has grown. */
    private static final long TMPFS_GROWTH_BYTES = 8L << 20;

    private static final long DISK_GROWTH_BYTES = 1L << 20;
    /** A warm JVM has more compiled code, heap and thread stacks than a new one. */
    static final long PROCESS_GROWTH_BYTES = 128L << 20;

    static final List<String> ZERO_WHEN_IDLE = List.of(
            "SESSIONS",
            "FILES",
            "STAGING_BYTES",
            "READ_BUFFER_BYTES",
            "LOCAL_MEMORY_BYTES",
            "LENT_BYTES",
            "LENT_RESIDENT_BYTES",
            "HELD_CHUNKS",
            "HELD_DISK_BYTES",
            "BACKING_BYTES");

    private CleanupCheck() {}

    static void checkNode(History history, int nodeIndex, Report report) {
        List<Sample> samples = history.listSamples(nodeIndex, 0, Long.MAX_VALUE);
        checkSessionCount(history, nodeIndex, samples, report);

        long lastTaskMillis = history.getTasks().stream()
                .mapToLong(history::getTaskEndMillis)
                .max()
                .orElse(Long.MAX_VALUE);
        long startMillis = history.listNodeFaults().stream()
                .filter(fault -> fault.getNodeIndex() == nodeIndex && fault.getOperation() != Operation.STORAGE_FAULT)
                .mapToLong(Interval::getEndMillis)
                .reduce(lastTaskMillis, Math::max);
        List<Sample> laterSamples = history.listSamples(nodeIndex, startMillis, Long.MAX_VALUE);
        if (laterSamples.isEmpty()) {
            long lastSampleMillis = samples.get(samples.size() - 1).timeMillis();
            if (history.listNodeFaults().stream()
                    .noneMatch(
                            fault -> fault.getNodeIndex() == nodeIndex && fault.getEndMillis() >= lastSampleMillis)) {
                report.addViolation(
                        Report.Rule.EVIDENCE, "Node " + nodeIndex + " has no sample after the end of the last task");
            }
            return;
        }
        Sample last = laterSamples.stream()
                .filter(sample -> listExcess(samples.get(0), sample).isEmpty())
                .findFirst()
                .orElse(laterSamples.get(laterSamples.size() - 1));
        long durationMillis = last.timeMillis() - startMillis;
        List<String> excess = listExcess(samples.get(0), last);
        report.updateMaximum("max_cleanup_millis", durationMillis);
        boolean late = durationMillis > LIMIT.toMillis();
        if (late || !excess.isEmpty()) {
            report.addViolation(
                    late ? Report.Rule.P5 : Report.Rule.EVIDENCE,
                    "Node " + nodeIndex + " was not idle for " + durationMillis + " ms after the last task: " + excess);
        }
    }

    /** Lists the values of {@code sample} that are above the idle level; {@code baseline} precedes all tasks. */
    static List<String> listExcess(Sample baseline, Sample sample) {
        Map<String, Long> limits = new TreeMap<>();
        ZERO_WHEN_IDLE.forEach(name -> limits.put(name, 0L));
        Map.of(
                        Sample.TMPFS_BYTES,
                        TMPFS_GROWTH_BYTES,
                        Sample.DISK_BYTES,
                        DISK_GROWTH_BYTES,
                        Sample.ANONYMOUS_BYTES,
                        PROCESS_GROWTH_BYTES)
                .forEach((name, growthBytes) -> limits.put(name, baseline.getValue(name) + growthBytes));
        return sample.listValuesAbove(limits);
    }

    private static void checkSessionCount(History history, int nodeIndex, List<Sample> samples, Report report) {
        record Lifetime(long startMillis, long endMillis) {}
        List<Lifetime> lifetimes = history.getTasks().stream()
                .filter(calls -> calls.get(0).getNodeIndex() == nodeIndex)
                .map(calls -> new Lifetime(calls.get(0).getStartMillis(), history.getTaskEndMillis(calls)))
                .toList();
        for (Sample sample : samples) {
            long taskCount = lifetimes.stream()
                    .filter(task -> task.startMillis() <= sample.timeMillis()
                            && task.endMillis() >= sample.timeMillis() - LIMIT.toMillis())
                    .count();
            if (sample.getValue("SESSIONS") > taskCount) {
                report.addViolation(
                        Report.Rule.P5,
                        "Node %d has %d sessions at %s, but %d tasks ran in the preceding 60 s"
                                .formatted(
                                        nodeIndex,
                                        sample.getValue("SESSIONS"),
                                        Instant.ofEpochMilli(sample.timeMillis()),
                                        taskCount));
                return;
            }
        }
    }
}

package io.spongepool.systemtests.history;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks tenants' limits, which hold within 10% and 10 s. The stored bytes follow from the tasks' calls alone. The memory is the
 * nodes' own figure.
 */
final class TenantCheck {
    private static final long TOLERANCE_PERCENT = 10;
    private static final long DELAY_MILLIS = 10_000;
    /** The bytes of a dead task, or on a node that is down, count for up to this long. */
    private static final long CLEANUP_MILLIS = CleanupCheck.LIMIT.toMillis();

    /** Bounds on the stored bytes of a tenant's tasks, as changes by time. */
    private static final class Usage {
        final long limitBytes;
        final Set<Integer> ownerIndexes = new HashSet<>();
        /** Acknowledged bytes until their deletion or discarding starts. */
        final NavigableMap<Long, Long> minBytes = new TreeMap<>(Map.of(0L, 0L));
        /** Bytes from the start of their write until their deletion has returned. */
        final NavigableMap<Long, Long> maxBytes = new TreeMap<>(Map.of(0L, 0L));

        Usage(long limitBytes) {
            this.limitBytes = limitBytes;
        }
    }

    private static final class FileUsage {
        long writtenBytes;
        long acknowledgedBytes;
        long discardedBytes;

        long getMinBytes() {
            return Math.max(0, acknowledgedBytes - discardedBytes);
        }
    }

    private final History history;
    private final Map<String, Usage> usageByTask = new HashMap<>();

    TenantCheck(History history) {
        this.history = history;
        Map<String, Usage> usageByTenant = new HashMap<>();
        for (List<Interval> calls : history.getTasks()) {
            for (Interval assignment : history.listTaskFaults(Operation.TOTAL_LIMIT, calls.get(0))) {
                Usage usage = usageByTenant.computeIfAbsent(
                        assignment.begin().detail(),
                        unused -> new Usage(assignment.begin().extent().length()));
                usageByTask.put(calls.get(0).begin().actor(), usage);
                addTask(usage, calls);
            }
        }
        for (Usage usage : usageByTenant.values()) {
            accumulateChanges(usage.minBytes);
            accumulateChanges(usage.maxBytes);
        }
    }

    /** Returns whether the total limit explains the refusal of bytes that {@code call} or an earlier write has sent. */
    boolean isAtLimit(Interval call, long unacknowledgedMillis) {
        Usage usage = usageByTask.get(call.begin().actor());
        if (usage == null) {
            return false;
        }
        long fromMillis = Math.min(unacknowledgedMillis, call.getStartMillis()) - DELAY_MILLIS;
        if (hasOwnerFault(usage, fromMillis, call.getEndMillis())) {
            fromMillis -= CLEANUP_MILLIS;
        }
        return listValues(usage.maxBytes, fromMillis, call.getEndMillis()).stream()
                .anyMatch(bytes -> bytes * 100 >= usage.limitBytes * (100 - TOLERANCE_PERCENT));
    }

    void checkLimits(Report report) {
        history.getTasks().forEach(calls -> checkTotalLimit(calls, report));
        history.getSampledNodes().forEach(nodeIndex -> checkMemoryLimit(nodeIndex, report));
    }

    /** An excess may stay after a fault, but it must not grow. */
    private void checkTotalLimit(List<Interval> calls, Report report) {
        Usage usage = usageByTask.get(calls.get(0).begin().actor());
        if (usage == null) {
            return;
        }
        for (int index = 1; index < calls.size(); index++) {
            Interval write = calls.get(index - 1);
            Interval sync = calls.get(index);
            long fromMillis = write.getStartMillis() - DELAY_MILLIS;
            if (write.getOperation() != Operation.WRITE
                    || write.begin().extent().length() == 0
                    || sync.getOperation() != Operation.SYNC
                    || !sync.isSuccessful()
                    || hasOwnerFault(usage, fromMillis, sync.getEndMillis())) {
                continue;
            }
            long percent = listValues(usage.minBytes, fromMillis, sync.getEndMillis()).stream()
                            .reduce(Long.MAX_VALUE, Math::min)
                    * 100
                    / usage.limitBytes;
            report.updateMaximum("max_total_limit_percent", percent);
            if (percent > 100 + TOLERANCE_PERCENT) {
                report.addViolation(
                        Report.Rule.TENANT, write + " was stored after 10 s at " + percent + "% of the total limit");
            }
        }
    }

    private void checkMemoryLimit(int nodeIndex, Report report) {
        long compliantMillis = Long.MAX_VALUE;
        for (Sample sample : history.listSamples(nodeIndex, 0, Long.MAX_VALUE)) {
            long percent = sample.values().getOrDefault(Sample.MEMORY_LIMIT_PERCENT, 0L);
            long nowMillis = sample.timeMillis();
            if (percent > 0) {
                report.updateMaximum("max_memory_limit_percent", percent);
            }
            if (percent <= 100 + TOLERANCE_PERCENT || hasNodeFault(nowMillis - DELAY_MILLIS, nowMillis)) {
                compliantMillis = Long.MAX_VALUE;
                continue;
            }
            compliantMillis = Math.min(compliantMillis, nowMillis);
            if (nowMillis - compliantMillis > DELAY_MILLIS) {
                report.addViolation(
                        Report.Rule.TENANT,
                        "Node %d has shown a tenant above its memory limit for over 10 s, with %d%% at %s"
                                .formatted(nodeIndex, percent, Instant.ofEpochMilli(nowMillis)));
                return;
            }
        }
    }

    private void addTask(Usage usage, List<Interval> calls) {
        usage.ownerIndexes.add(calls.get(0).getNodeIndex());
        Map<Integer, FileUsage> files = new HashMap<>();
        for (Interval call : calls) {
            Event.Extent extent = call.begin().extent();
            FileUsage file = files.computeIfAbsent(extent.fileIndex(), unused -> new FileUsage());
            long previousMinBytes = file.getMinBytes();
            switch (call.getOperation()) {
                case WRITE -> {
                    file.writtenBytes += extent.length();
                    usage.maxBytes.merge(call.getStartMillis(), extent.length(), Long::sum);
                }
                case SYNC -> file.acknowledgedBytes = call.isSuccessful() ? extent.length() : file.acknowledgedBytes;
                // The client may keep a closed file of up to 1 MiB in its own memory.
                case SEAL ->
                    file.acknowledgedBytes =
                            call.isSuccessful() && extent.length() > 1 << 20 ? extent.length() : file.acknowledgedBytes;
                case READ_ONCE, DISCARD ->
                    file.discardedBytes = Math.max(file.discardedBytes, extent.offset() + extent.length());
                case DELETE -> {
                    usage.maxBytes.merge(call.getEndMillis(), -file.writtenBytes, Long::sum);
                    file.writtenBytes = 0;
                    file.acknowledgedBytes = 0;
                }
                default -> {}
            }
            long changeBytes = file.getMinBytes() - previousMinBytes;
            if (changeBytes != 0) {
                usage.minBytes.merge(
                        changeBytes > 0 ? call.getEndMillis() : call.getStartMillis(), changeBytes, Long::sum);
            }
        }
        Interval lastCall = calls.get(calls.size() - 1);
        long freeMillis = Math.min(history.getTaskEndMillis(calls), history.getEndMillis())
                + (lastCall.getOperation() == Operation.CLOSE_SESSION ? 0 : CLEANUP_MILLIS);
        for (FileUsage file : files.values()) {
            usage.minBytes.merge(lastCall.getStartMillis(), -file.getMinBytes(), Long::sum);
            usage.maxBytes.merge(freeMillis, -file.writtenBytes, Long::sum);
        }
    }

    /** It assumes that one tracker answers while no owner is faulty. */
    private boolean hasOwnerFault(Usage usage, long fromMillis, long toMillis) {
        return history.listNodeFaults().stream()
                .anyMatch(fault ->
                        usage.ownerIndexes.contains(fault.getNodeIndex()) && fault.hasOverlap(fromMillis, toMillis));
    }

    private boolean hasNodeFault(long fromMillis, long toMillis) {
        return history.listNodeFaults().stream().anyMatch(fault -> fault.hasOverlap(fromMillis, toMillis));
    }

    private static void accumulateChanges(NavigableMap<Long, Long> bytesByMillis) {
        long sum = 0;
        for (Map.Entry<Long, Long> entry : bytesByMillis.entrySet()) {
            sum += entry.getValue();
            entry.setValue(sum);
        }
    }

    private static List<Long> listValues(NavigableMap<Long, Long> bytesByMillis, long fromMillis, long toMillis) {
        return List.copyOf(bytesByMillis
                .subMap(bytesByMillis.floorKey(Math.max(0, fromMillis)), true, toMillis, true)
                .values());
    }
}

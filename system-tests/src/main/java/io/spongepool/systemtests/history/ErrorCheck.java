package io.spongepool.systemtests.history;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides whether the recorded faults permit a failed call (P1, P4, P6), and whether its error is explicit (P2). */
final class ErrorCheck {
    private static final long RESTART_LIMIT_MILLIS = 30_000;
    /** The default lease of 45 s, less the renewal interval of 3 s and 2 s to connect again. */
    private static final long LEASE_LIMIT_MILLIS = 40_000;

    private static final long SAMPLE_WINDOW_MILLIS = 2_000;
    /** A refusal takes up to one request timeout of 3 s, and is then thrown by the stream's next call. */
    private static final long MAX_REFUSAL_DELAY_MILLIS = 5_000;
    /** A session that has timed out does not wait for the node again. */
    private static final long MAX_IMMEDIATE_FAILURE_MILLIS = 1_000;
    /** Covers the largest chunk, the writes in flight and the allocation unit of a disk. */
    private static final long MIN_FREE_BYTES = 64L << 20;

    private final History history;
    private final Report report;
    /** The task's session has timed out, after which its calls fail at once. */
    private boolean sessionUnusable;

    ErrorCheck(History history, Report report) {
        this.history = history;
        this.report = report;
    }

    /** Checks one task's errors in order. Its file's bytes are unacknowledged since {@code unacknowledgedMillis}. */
    void checkError(Interval call, String error, long fileCreateMillis, long unacknowledgedMillis) {
        List<Interval> faults = history.listNodeFaults().stream()
                .filter(fault -> fault.hasOverlap(fileCreateMillis, call.getEndMillis()))
                .toList();
        List<Interval> ownerFaults = faults.stream()
                .filter(fault -> fault.getNodeIndex() == call.getNodeIndex())
                .toList();
        Report.Rule rule = ownerFaults.stream().anyMatch(fault -> fault.getOperation() == Operation.CRASH)
                ? Report.Rule.P6
                : Report.Rule.P1;
        boolean permitted = false;
        switch (error.split(":", 2)[0]) {
            case "CapacityExceededException" -> {
                rule = Report.Rule.P4;
                long appendMillis = Math.max(unacknowledgedMillis, call.getStartMillis() - MAX_REFUSAL_DELAY_MILLIS);
                permitted = isClusterFull(call, Math.min(appendMillis, call.getStartMillis()));
            }
            case "NodeUnavailableException" -> {
                boolean timedOut = ownerFaults.stream().anyMatch(fault -> isNodeUnresponsive(fault, call));
                permitted = timedOut
                        || (sessionUnusable
                                && call.getEndMillis() - call.getStartMillis() <= MAX_IMMEDIATE_FAILURE_MILLIS);
                sessionUnusable |= timedOut;
            }
            case "DataUnavailableException" ->
                permitted = hasDoubleFault(faults, call.getNodeIndex())
                        || ownerFaults.stream().anyMatch(fault -> canLoseData(fault, call));
            default -> rule = Report.Rule.P2;
        }
        if (permitted) {
            report.addCount("permitted_error_count", 1);
        } else {
            report.addViolation(rule, call + " failed with " + error);
        }
    }

    /** Records that the node has acknowledged the task's bytes, which shows that the session has not timed out. */
    void recordAcknowledgment() {
        sessionUnusable = false;
    }

    private static boolean isNodeUnresponsive(Interval ownerFault, Interval call) {
        return (ownerFault.getOperation() == Operation.CRASH || ownerFault.getOperation() == Operation.PAUSE)
                && ownerFault.getOverlapMillis(0, call.getEndMillis()) > RESTART_LIMIT_MILLIS;
    }

    private static boolean canLoseData(Interval ownerFault, Interval call) {
        return ownerFault.getOperation() == Operation.STORAGE_FAULT
                || ownerFault.getOverlapMillis(0, call.getEndMillis()) > LEASE_LIMIT_MILLIS;
    }

    private static boolean hasDoubleFault(List<Interval> faults, int ownerIndex) {
        List<Interval> holderFaults = faults.stream()
                .filter(fault -> fault.getNodeIndex() != ownerIndex)
                .toList();
        return holderFaults.stream()
                .anyMatch(first -> holderFaults.stream()
                        .anyMatch(second ->
                                !first.begin().actor().equals(second.begin().actor())
                                        && first.getOverlapMillis(second.getStartMillis(), second.getEndMillis()) > 0));
    }

    /** There is room if the owner, or two other machines, had disk space throughout the call. Appends are asynchronous, so the machines must have been reachable since {@code appendMillis}. */
    private boolean isClusterFull(Interval call, long appendMillis) {
        Set<String> machinesWithRoom = new HashSet<>();
        boolean ownerFull = false;
        for (int nodeIndex : history.getSampledNodes()) {
            List<Sample> samples = history.listSamples(
                    nodeIndex,
                    call.getStartMillis() - SAMPLE_WINDOW_MILLIS,
                    call.getEndMillis() + SAMPLE_WINDOW_MILLIS);
            String metric = nodeIndex == call.getNodeIndex() ? "DISK_AVAILABLE_BYTES" : "DISK_LENDABLE_BYTES";
            boolean full = samples.stream().anyMatch(sample -> sample.getValue(metric) < MIN_FREE_BYTES);
            if (nodeIndex == call.getNodeIndex()) {
                ownerFull = full;
            } else if (!full && !samples.isEmpty() && isReachable(nodeIndex, call, appendMillis)) {
                machinesWithRoom.add(samples.get(0).machineId());
            }
        }
        return ownerFull && machinesWithRoom.size() < 2;
    }

    private boolean isReachable(int nodeIndex, Interval call, long appendMillis) {
        return history.listNodeFaults().stream()
                .noneMatch(fault -> (fault.getNodeIndex() == nodeIndex || fault.getNodeIndex() == call.getNodeIndex())
                        && fault.hasOverlap(appendMillis, call.getEndMillis()));
    }
}

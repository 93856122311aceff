package io.spongepool.systemtests.history;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Decides whether the recorded faults permit a failed call (P1, P4, P6, P8), and whether its error is explicit (P2). */
final class ErrorCheck {
    static final long RESTART_LIMIT_MILLIS = 30_000;
    /** The default lease of 45 s, less the renewal interval of 3 s and 2 s to connect again. */
    private static final long LEASE_LIMIT_MILLIS = 40_000;

    /** The time in which an owner notices that a holder is back. */
    private static final long RECONNECT_MILLIS = 10_000;
    /** A session that has timed out does not wait for the node again. */
    private static final long MAX_IMMEDIATE_FAILURE_MILLIS = 1_000;

    private final History history;
    private final TenantCheck tenantCheck;
    private final Report report;
    /** The task's session has timed out, after which its calls fail at once. */
    private boolean sessionUnusable;

    ErrorCheck(History history, TenantCheck tenantCheck, Report report) {
        this.tenantCheck = tenantCheck;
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
                if (tenantCheck.isAtLimit(call, unacknowledgedMillis)) {
                    report.addCount("limit_refusal_count", 1);
                    return;
                }
                if (!new RefusalCheck(history, call.getNodeIndex(), report)
                        .checkRefusedCall(call, unacknowledgedMillis)) {
                    return;
                }
                permitted = true;
            }
            case "NodeUnavailableException" -> {
                boolean timedOut = ownerFaults.stream().anyMatch(fault -> isNodeUnresponsive(fault, call));
                permitted = timedOut
                        || (sessionUnusable
                                && call.getEndMillis() - call.getStartMillis() <= MAX_IMMEDIATE_FAILURE_MILLIS);
                sessionUnusable |= timedOut;
            }
            case "DataUnavailableException" -> {
                permitted = hasDoubleFault(
                                faults, call, (first, second) -> !isCoveredByP8(first, second, call, fileCreateMillis))
                        || ownerFaults.stream().anyMatch(fault -> canLoseData(fault, call));
                rule = hasDoubleFault(faults, call, (first, second) -> true) ? Report.Rule.P8 : rule;
            }
            default -> rule = Report.Rule.P2;
        }
        if (permitted) {
            report.addCount("permitted_error_count", 1);
            if (ownerFaults.stream().anyMatch(fault -> fault.getOperation() == Operation.STORAGE_FAULT)) {
                report.addCount("own_storage_error_count", 1);
            }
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

    private static boolean canLoseData(Interval fault, Interval call) {
        return fault.getOperation() == Operation.STORAGE_FAULT
                || fault.getOverlapMillis(0, call.getEndMillis()) > LEASE_LIMIT_MILLIS;
    }

    /** Returns whether two other machines have failed together, and each has lost its chunks or outlasted the read's wait. */
    private static boolean hasDoubleFault(
            List<Interval> faults, Interval call, BiPredicate<Interval, Interval> filter) {
        List<Interval> holderFaults = faults.stream()
                .filter(fault -> fault.getNodeIndex() != call.getNodeIndex() && canFailRead(fault, call))
                .toList();
        return holderFaults.stream()
                .anyMatch(first -> holderFaults.stream()
                        .anyMatch(second ->
                                !first.begin().actor().equals(second.begin().actor())
                                        && first.getOverlapMillis(second.getStartMillis(), second.getEndMillis()) > 0
                                        && filter.test(first, second)));
    }

    /** Returns whether both faults are in one rack other than the owner's, and the owner has reported no stripe without P8. */
    private boolean isCoveredByP8(Interval first, Interval second, Interval call, long fileCreateMillis) {
        Set<Long> faultRacks = listValues(first, Sample.RACK_HASH, fileCreateMillis, call);
        faultRacks.addAll(listValues(second, Sample.RACK_HASH, fileCreateMillis, call));
        return faultRacks.size() == 1
                && Collections.disjoint(faultRacks, listValues(call, Sample.RACK_HASH, fileCreateMillis, call))
                && listValues(call, "RACK_SHARING_STRIPES", fileCreateMillis, call)
                        .equals(Set.of(0L));
    }

    /** Returns the values of {@code name} on the node of {@code subject}, from {@code fromMillis} until the end of {@code call}. */
    private Set<Long> listValues(Interval subject, String name, long fromMillis, Interval call) {
        return history.listSurroundingSamples(subject.getNodeIndex(), fromMillis, call.getEndMillis()).stream()
                .map(sample -> sample.values().getOrDefault(name, 0L))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** A holder keeps its chunks through a crash or a pause, but frees them when a partition outlasts the lease. */
    private static boolean canFailRead(Interval holderFault, Interval call) {
        return canLoseData(holderFault, call)
                && (holderFault.getOperation() == Operation.STORAGE_FAULT
                        || holderFault.getOperation() == Operation.PARTITION
                        || holderFault.getEndMillis() > call.getStartMillis() - RECONNECT_MILLIS);
    }
}

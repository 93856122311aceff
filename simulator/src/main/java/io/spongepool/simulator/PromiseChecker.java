package io.spongepool.simulator;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.log.Location;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.UrgentEvictions;
import io.spongepool.simulator.model.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the results of tasks, and the final state of the nodes, against the injected faults. */
final class PromiseChecker {
    static final long CLEANUP_DEADLINE_NANOS = 60 * Durations.SECOND;

    private static final long DRAIN_DEADLINE_NANOS = 600 * Durations.SECOND;
    /** How long a fault or a freed slot may take to be known to an owner. */
    private static final long STALENESS_NANOS = 10 * Durations.SECOND;

    private static final List<Metric> USAGE_GAUGES = List.of(
            Metric.SESSIONS,
            Metric.METADATA_BYTES,
            Metric.STAGING_BYTES,
            Metric.READ_BUFFER_BYTES,
            Metric.LOCAL_MEMORY_BYTES,
            Metric.LENT_BYTES,
            Metric.HELD_CHUNKS,
            Metric.HELD_DISK_BYTES,
            Metric.BACKING_BYTES,
            Metric.DEGRADED_STRIPES,
            Metric.HOLDERS);

    /** Several machines have failed without a repair in between, so explicit errors are allowed. */
    boolean multipleFailures;
    /** No disk can fill. */
    boolean disksNeverFill;

    /** The end of each node's latest fault of any kind. */
    final Map<SimulatedNode, Long> faultEndNanos = new HashMap<>();

    /** When each node's lend limit has last changed. */
    final Map<SimulatedNode, Long> limitChangeNanos = new HashMap<>();

    /**
     * The end of the latest rack fault during which each owner had stripes without P8. Its tasks that started earlier may
     * get explicit errors.
     */
    private final Map<SimulatedNode, Long> exposureEndNanos = new HashMap<>();

    private boolean rackFailing;
    private boolean rackHasFailed;
    private final List<SimulatedNode> nodes;

    PromiseChecker(List<SimulatedNode> nodes) {
        this.nodes = nodes;
    }

    void checkDataLoss(SimulatedNode owner, long taskStartNanos, Failure failure, boolean ownerFailed) {
        boolean exposed = taskStartNanos < exposureEndNanos.getOrDefault(owner, Durations.NEVER);
        boolean unavailable = failure.kind() == Failure.Kind.UNAVAILABLE;
        Violation.check(
                ownerFailed || ((multipleFailures || exposed) && unavailable),
                "{0}: a task on {1} got {2}",
                unavailable ? (rackHasFailed ? "P1 or P8" : "P1") : "P6",
                owner.info,
                failure);
    }

    boolean isExposed(SimulatedNode owner) {
        return exposureEndNanos.containsKey(owner);
    }

    /** Runs a fault of a whole rack. Only an owner that has reported stripes without P8 may lose data to it. */
    void runRackFault(Runnable fault) {
        for (SimulatedNode node : nodes) {
            if (node.log.countRackSharingStripes() > 0) {
                exposureEndNanos.put(node, Long.MAX_VALUE);
                Violation.check(
                        node.getStatus().summary().inferDetails().problems().stream()
                                        .anyMatch(problem -> problem.title().equals(Problem.RACK_LOSS_NOT_COVERED))
                                || node.dataLossAllowedUntilNanos != Durations.NEVER,
                        "P8: {0} does not report its stripes that share a rack",
                        node.info);
            }
        }
        rackFailing = true;
        rackHasFailed = true;
        fault.run();
        rackFailing = false;
        exposureEndNanos.replaceAll((owner, endNanos) -> Math.min(endNanos, owner.queue.getNanos()));
    }

    /** Checks that {@code owner} had no choice when it moved a member from {@code source} into the rack of another. */
    void checkRackSharing(SimulatedNode owner, @Nullable Location source) {
        if (rackFailing) {
            exposureEndNanos.put(owner, Long.MAX_VALUE);
        }
        List<SimulatedNode> withSpace = listKnownNodesWithSpace(owner);
        long domainCount = withSpace.stream()
                .map(node -> node.info.rack().equals(owner.info.rack()) ? node.info.machineId() : node.info.rack())
                .distinct()
                .count();
        // A repair takes any machine, and only a fault causes one.
        boolean mayBeRepair = source != null && !(source instanceof Location.Staged) && !faultEndNanos.isEmpty();
        Violation.check(
                !withSpace.contains(owner) && (domainCount < 2 || mayBeRepair),
                "P8: {0} puts two members of a stripe in one other rack although {1} failure domains have space",
                owner.info,
                domainCount);
    }

    private List<SimulatedNode> listKnownNodesWithSpace(SimulatedNode owner) {
        long now = owner.queue.getNanos();
        Predicate<SimulatedNode> isFaulty =
                node -> now - STALENESS_NANOS < faultEndNanos.getOrDefault(node, Durations.NEVER);
        // Without a tracker, the owner may never have learned of the other members.
        if (isFaulty.test(owner)
                || nodes.stream().limit(owner.settings.getSeeds().size()).anyMatch(isFaulty)) {
            return List.of();
        }

        return nodes.stream()
                .filter(isFaulty.negate())
                .filter(node -> hasKnownDiskSpace(node) || (node != owner && hasKnownReservedSpace(node)))
                .toList();
    }

    private static boolean hasKnownDiskSpace(SimulatedNode node) {
        return node.disk.getAvailableBytes() >= 2L * node.settings.getChunkBytes()
                && node.queue.getNanos() - node.disk.getLastFreeNanos() > STALENESS_NANOS;
    }

    private boolean hasKnownReservedSpace(SimulatedNode node) {
        long freeBytes = Math.min(
                node.reservedBytes - node.reservedMemory.getUsedBytes(), node.lendLimitBytes - node.getLentBytes());
        long changeNanos =
                Math.max(node.reservedMemory.getLastFreeNanos(), limitChangeNanos.getOrDefault(node, Durations.NEVER));
        return freeBytes >= 2L * node.settings.getChunkBytes() && node.queue.getNanos() - changeNanos > STALENESS_NANOS;
    }

    /**
     * Returns whether {@code lender} is within its limit apart from reserved memory that has nowhere to go, and reports that.
     * A chunk can always go to the disk of its holder or of its owner.
     */
    boolean isReclaimBlocked(SimulatedNode lender) {
        return !disksNeverFill
                && lender.getLentBytes() - lender.reservedMemory.getUsedBytes() <= lender.lendLimitBytes
                && !hasKnownDiskSpace(lender)
                && nodes.stream().anyMatch(node -> node != lender && !hasKnownDiskSpace(node))
                && lender.getStatus().summary().inferDetails().problems().stream()
                        .anyMatch(problem -> problem.title().equals(Problem.RECLAIM_BLOCKED)
                                || problem.title().equals(Problem.RECLAIM_OVERDUE));
    }

    void checkRefusal(SimulatedNode owner) {
        List<SimulatedNode> withSpace = listKnownNodesWithSpace(owner);
        Violation.check(
                !withSpace.contains(owner)
                        && withSpace.stream()
                                        .map(node -> node.info.machineId())
                                        .distinct()
                                        .count()
                                < 2,
                "P4: {0} refuses an append although {1} nodes have space",
                owner.info,
                withSpace.size());
    }

    /**
     * Checks in 2 s that {@code lender} has started to evict what exceeds {@code limitBytes}. Earlier evictions count only
     * if they are urgent and cover the whole excess, so that none is left to start, and the device writes one in those 2 s.
     * P3 exempts refused pages, which the node writes again 30 s after the failure.
     */
    static void expectEvictionStart(SimulatedNode lender, long limitBytes) {
        long startNanos = lender.queue.getNanos();
        UrgentEvictions earlierEvictions = lender.getUrgentEvictions();
        lender.queue.schedule(2 * Durations.SECOND, () -> {
            long coveredBytes = earlierEvictions.hasTransferBetween(startNanos, lender.queue.getNanos())
                    ? lender.getUrgentEvictions().getBytes()
                    : 0;
            Violation.check(
                    lender.getLentCacheBytes() - lender.disk.getRefusedLentBytes() - coveredBytes
                                    <= Math.max(limitBytes, lender.lendLimitBytes)
                            || lender.lastEvictionNanos >= startNanos
                            || lender.faultyUntilNanos >= startNanos,
                    "P3: {0} has not started to evict after 2 s",
                    lender.info);
            // A restarted lender learns its owners from their next renewals.
            Violation.check(
                    lender.reservedMemory.getUsedBytes() <= Math.max(limitBytes, lender.lendLimitBytes)
                            || lender.lastMoveRequestNanos >= startNanos
                            || lender.faultyUntilNanos >= startNanos - STALENESS_NANOS,
                    "P3: {0} has not started to empty its reserved memory after 2 s",
                    lender.info);
        });
    }

    /** Checks in 60 s that the bytes of {@code source} are gone from every node that has been reachable since. */
    void expectCleanup(SimulatedNode owner, long source) {
        long startNanos = owner.queue.getNanos();
        owner.queue.schedule(CLEANUP_DEADLINE_NANOS, () -> {
            // A lease runs from the owner's failure, so a failure after the file's end restarts the deadline.
            if (owner.faultyUntilNanos > startNanos) {
                expectCleanup(owner, source);
            } else {
                checkFreed(owner, source, startNanos);
            }
        });
    }

    /** The same for a file that is discarded to its end. A restart of the owner may leave chunks that it was placing. */
    void expectDiscard(SimulatedNode owner, long source) {
        long startNanos = owner.queue.getNanos();
        owner.queue.schedule(CLEANUP_DEADLINE_NANOS, () -> {
            if (owner.faultyUntilNanos <= startNanos) {
                checkFreed(owner, source, startNanos);
            }
        });
    }

    private void checkFreed(SimulatedNode owner, long source, long startNanos) {
        for (SimulatedNode node : nodes) {
            Violation.check(
                    node.faultyUntilNanos >= startNanos
                            || !(node.localMemory.containsSource(source)
                                    || node.reservedMemory.containsSource(source)
                                    || node.cleanCopies.containsSource(source)
                                    || node.poolCopies.containsSource(source)
                                    || node.prefetchedChunks.containsSource(source)
                                    || node.disk.containsSource(source)),
                    "P5: {0} still stores a file of {1} 60 s after its end",
                    node.info,
                    owner.info);
        }
    }

    void waitForDrain(List<SimulatedNode> drainingNodes) {
        EventQueue queue = drainingNodes.get(0).queue;
        long deadlineNanos = queue.getNanos() + DRAIN_DEADLINE_NANOS;
        while (disksNeverFill
                && !multipleFailures
                && drainingNodes.stream()
                        .anyMatch(node -> node.getStatus().summary().state() != HolderState.DRAINED)) {
            Violation.check(
                    queue.getNanos() < deadlineNanos, "Liveness: a drain never ends although the disks have space");
            queue.runFor(Durations.SECOND);
        }
    }

    void checkCleanup() {
        for (SimulatedNode node : nodes) {
            long usedBytes = node.localMemory.getUsedBytes()
                    + node.reservedMemory.getUsedBytes()
                    + node.cleanCopies.getUsedBytes()
                    + node.poolCopies.getUsedBytes()
                    + node.prefetchedChunks.getUsedBytes()
                    + node.disk.getUsedBytes()
                    + node.taskDirectory.getUsedBytes();
            Violation.check(usedBytes == 0, "P5: {0} still stores {1} bytes", node.info, usedBytes);
            Violation.check(
                    node.process.getReferenceCount() == 0,
                    "Accounting: {0} leaks {1} payloads",
                    node.info,
                    node.process.getReferenceCount());
            NodeStatus status = node.getStatus();
            USAGE_GAUGES.forEach(gauge -> Violation.check(
                    status.get(gauge) == 0, "Accounting: {0} of {1} is {2}", gauge, node.info, status.get(gauge)));
        }
    }
}

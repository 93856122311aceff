package io.spongepool.simulator;

import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.NodeStatus;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.util.List;

/** Judges what tasks observe, and what is left afterwards, against the injected faults. */
final class PromiseChecker {
    /** How long a fault or a freed slot may take to be known to an owner. */
    private static final long STALENESS_NANOS = 10 * Durations.SECOND;

    private static final List<Metric> USAGE_GAUGES = List.of(
            Metric.SESSIONS,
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

    boolean corruptionInjected;
    long faultyUntilNanos = Durations.NEVER;
    private final List<SimulatedNode> nodes;
    private final SimulatedNetwork network;

    PromiseChecker(List<SimulatedNode> nodes, SimulatedNetwork network) {
        this.nodes = nodes;
        this.network = network;
    }

    void checkDataLoss(SimulatedNode owner, Failure failure, boolean ownerFailed) {
        boolean unavailable = failure.kind() == Failure.Kind.UNAVAILABLE;
        Violation.check(
                ownerFailed || (multipleFailures && unavailable),
                "{0}: a task on {1} got {2}",
                unavailable ? "P1" : "P6",
                owner.info,
                failure);
    }

    void checkMismatch() {
        Violation.check(corruptionInjected, "P2: a read returns wrong bytes without injected corruption");
    }

    void checkRefusal(SimulatedNode owner) {
        long now = owner.queue.getNanos();
        if (now - STALENESS_NANOS < faultyUntilNanos || network.lossProbability > 0) {
            return;
        }
        // Generously assumes that any one disk may be backing all lent memory.
        long requiredBytes =
                nodes.stream().mapToLong(node -> node.hardware.poolBytes()).sum() + 2L * owner.settings.getChunkBytes();
        List<SimulatedNode> withSpace = nodes.stream()
                .filter(node -> node.disk.getAvailableBytes() >= requiredBytes
                        && now - node.disk.getLastFreeNanos() > STALENESS_NANOS)
                .toList();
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

    void checkCleanup() {
        for (SimulatedNode node : nodes) {
            long usedBytes =
                    node.localMemory.getUsedBytes() + node.lentMemory.getUsedBytes() + node.disk.getUsedBytes();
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

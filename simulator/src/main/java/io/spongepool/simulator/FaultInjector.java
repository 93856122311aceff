package io.spongepool.simulator;

import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.EnumSet;
import java.util.List;

/** Injects one fault into a machine, advances the clock, and reverts the fault. */
final class FaultInjector {
    /** An owner that is unavailable for longer may lose its leases. */
    private static final long TOLERATED_OUTAGE_NANOS = 30 * Durations.SECOND;

    enum Fault {
        CRASH,
        CRASH_WITHIN_TASK,
        REBOOT,
        EMPTY_DISK,
        OLD_DISK,
        PAUSE,
        PARTITION,
        PARTIAL_PARTITION,
        SEND_PARTITION,
        RECEIVE_PARTITION,
        SLOW_LINK,
        FULL_DISK,
        FAILING_DISK,
        CONTENDED_DISK,
        SLOW_DISK,
        MEMORY_PRESSURE,
        FULL_MEMORY,
        FULL_LOG,
        POOL_SHRINK,
        BIT_FLIPS,
        DRAIN,
        CHANGED_RACK,
        CHANGED_MACHINE_ID,
        WRITE_BACK_ERROR_WITH_RESTART,
        THROTTLED_LINK,
        /** A machine restarts in the rack of a random node. */
        MOVE_TO_RACK;

        /** The faults of {@link SeededSimulation#run}. A change would give its seeds other events. */
        static final List<Fault> BASIC = List.copyOf(EnumSet.range(CRASH, DRAIN));

        /** The faults that may hit a whole rack. */
        static final List<Fault> RACK_FAULTS = List.of(CRASH, REBOOT, EMPTY_DISK, PAUSE, PARTITION);

        /** Returns whether the machine's own tasks may lose data. */
        boolean destroysLocalData() {
            return this == REBOOT
                    || this == EMPTY_DISK
                    || this == OLD_DISK
                    || this == FAILING_DISK
                    || this == BIT_FLIPS;
        }

        /** Returns whether damage stays unnoticed until a read, so that any later fault is a second one. */
        boolean isLatent() {
            return this == BIT_FLIPS;
        }

        /** Returns whether the node may lose copies or miss messages. */
        boolean isFailure() {
            return this != DRAIN
                    && this != POOL_SHRINK
                    && this != CONTENDED_DISK
                    && this != SLOW_DISK
                    && this != MEMORY_PRESSURE
                    && this != FULL_DISK;
        }

        /** Returns whether the fault is no machine's failure, and may therefore hit all machines at once. */
        boolean canHitAllMachines() {
            return this == SLOW_DISK || this == MEMORY_PRESSURE || (changesIdentity() && this != MOVE_TO_RACK);
        }

        /** Returns whether the fault is a restart within the limit of P6, after which a node describes itself differently. */
        boolean changesIdentity() {
            return this == CHANGED_RACK || this == CHANGED_MACHINE_ID || this == MOVE_TO_RACK;
        }
    }

    private final EventQueue queue;
    private final List<SimulatedNode> cluster;
    private final PromiseChecker checker;
    private String targetRack = "";

    FaultInjector(EventQueue queue, List<SimulatedNode> cluster, PromiseChecker checker) {
        this.cluster = cluster;
        this.queue = queue;
        this.checker = checker;
    }

    void runFault(Fault fault, List<SimulatedNode> nodes) {
        // The kernel writes pages back after 30 s, so a write-back error needs a long fault.
        long durationNanos =
                (queue.drawBoolean(0.3) && !fault.changesIdentity()) || fault == Fault.WRITE_BACK_ERROR_WITH_RESTART
                        ? queue.random.nextLong(70 * Durations.SECOND)
                        : queue.drawLogUniform(Durations.MILLISECOND, TOLERATED_OUTAGE_NANOS);
        boolean dataLossAllowed = fault.destroysLocalData()
                || (durationNanos > TOLERATED_OUTAGE_NANOS
                        && fault != Fault.WRITE_BACK_ERROR_WITH_RESTART
                        && fault != Fault.THROTTLED_LINK);
        nodes.forEach(node -> checker.faultEndNanos.put(node, Long.MAX_VALUE));

        if (fault.isFailure()) {
            nodes.forEach(node -> node.faultyUntilNanos = Long.MAX_VALUE);
        }
        if (fault == Fault.MOVE_TO_RACK) {
            targetRack = queue.drawElement(cluster).info.rack();
        }
        if (fault == Fault.CRASH_WITHIN_TASK) {
            nodes.forEach(node -> node.process.scheduleCrash((int) queue.drawLogUniform(1, 300)));
            queue.runUntil(() -> nodes.stream().anyMatch(node -> !node.process.isAlive()), 10 * Durations.SECOND);
        }
        for (SimulatedNode node : nodes) {
            node.info("Injecting " + fault + " for " + durationNanos / Durations.MILLISECOND + " ms");
            if (dataLossAllowed) {
                node.dataLossAllowedUntilNanos = queue.getNanos() + durationNanos;
            }
            setFault(fault, node, true);
        }
        if (fault == Fault.WRITE_BACK_ERROR_WITH_RESTART) {
            runWithRestart(nodes, durationNanos);
        } else {
            queue.runFor(durationNanos);
        }
        if (fault == Fault.THROTTLED_LINK) {
            // The queued transfers keep their rate.
            for (SimulatedNode node : nodes) {
                setLinkRate(node, node.settings.getLinkBytesPerSecond());
            }
            queue.runUntil(() -> nodes.stream().noneMatch(SimulatedNode::isThrottledLinkBusy), 300 * Durations.SECOND);
        }
        if (fault == Fault.DRAIN && queue.drawBoolean(0.5)) {
            checker.waitForDrain(nodes);
        }
        nodes.forEach(node -> setFault(fault, node, false));
        nodes.forEach(node -> checker.faultEndNanos.put(node, queue.getNanos()));
        nodes.forEach(node -> node.faultyUntilNanos = Math.min(node.faultyUntilNanos, queue.getNanos()));
    }

    void setFault(Fault fault, SimulatedNode node, boolean active) {
        switch (fault) {
            case CRASH, CRASH_WITHIN_TASK, REBOOT, EMPTY_DISK, OLD_DISK -> {
                node.poweredOff = active && fault == Fault.REBOOT;
                if (active) {
                    crashNode(fault, node);
                } else {
                    node.start();
                }
            }
            case CHANGED_RACK, CHANGED_MACHINE_ID, MOVE_TO_RACK -> {
                if (active) {
                    node.kill();
                } else {
                    NodeInfo info = node.info;
                    node.info = switch (fault) {
                        case CHANGED_RACK -> new NodeInfo(info.address(), info.machineId(), info.rack() + "x");
                        case MOVE_TO_RACK -> new NodeInfo(info.address(), info.machineId(), targetRack);
                        default -> new NodeInfo(info.address(), info.machineId() + "x", info.rack());
                    };
                    node.start();
                }
            }
            case WRITE_BACK_ERROR_WITH_RESTART -> node.disk.refusingWrites = active;
            case THROTTLED_LINK -> {
                node.linkThrottled = active;
                setLinkRate(
                        node,
                        active
                                ? queue.drawLogUniform(1, 30) * node.settings.getChunkBytes()
                                : node.settings.getLinkBytesPerSecond());
            }
            case PAUSE -> node.process.setPaused(active);
            case PARTITION, SEND_PARTITION, RECEIVE_PARTITION -> {
                node.sendingBlocked = active && fault != Fault.RECEIVE_PARTITION;
                node.receivingBlocked = active && fault != Fault.SEND_PARTITION;
            }
            case SLOW_LINK ->
                node.extraLatencyNanos =
                        active ? queue.drawLogUniform(50 * Durations.MILLISECOND, 5 * Durations.SECOND) : 0;
            case PARTIAL_PARTITION ->
                node.blockedPeers = cluster.stream()
                        .filter(peer -> active && peer != node && queue.drawBoolean(0.5))
                        .toList();
            case CONTENDED_DISK -> node.disk.device.setJobEnabled(active);
            case FULL_LOG -> node.log.full = active;
            case POOL_SHRINK ->
                node.execute(core -> core.getAdminService()
                        .setPoolLimits(
                                node.hardware.poolBytes() * (active ? queue.random.nextInt(2) : 2) / 2,
                                node.hardware.dirtyBytes()));
            case SLOW_DISK -> node.disk.device.slowdownFactor = active ? 2 + queue.random.nextInt(4) : 1;
            case MEMORY_PRESSURE -> {
                // The kernel takes the clean pages before the node has noticed anything.
                node.disk.dropCleanSlots(queue.random.nextDouble());
                double probability = queue.random.nextDouble();
                node.cleanCopies.dropSlots(probability);
                node.poolCopies.dropSlots(probability);
                node.prefetchedChunks.dropSlots(probability);
                node.execute(core -> core.getAdminService()
                        .setPoolLimits(
                                active ? 0 : node.hardware.poolBytes(), active ? 0 : node.hardware.dirtyBytes()));
            }
            case FULL_DISK -> node.disk.full = active;
            case FAILING_DISK -> node.disk.failing = active;
            case FULL_MEMORY -> {
                node.localMemory.full = active;
                node.reservedMemory.full = active;
            }
            case BIT_FLIPS -> {
                node.corruptionNanos = queue.getNanos();
                node.disk.corruptSlots(0.2);
                node.cleanCopies.corruptSlots(0.2);
                node.reservedMemory.corruptSlots(0.2);
            }
            case DRAIN ->
                node.execute(core -> {
                    if (active) {
                        core.getAdminService().drain();
                    } else {
                        core.getAdminService().setLendLimit(node.lendLimitBytes);
                    }
                });
        }
    }

    /** Kills {@code nodes} within {@code durationNanos}. The disk may recover before they start again. */
    private void runWithRestart(List<SimulatedNode> nodes, long durationNanos) {
        long killDelayNanos = queue.random.nextLong(durationNanos + 1);
        long outageNanos = Math.min(
                durationNanos - killDelayNanos, queue.drawLogUniform(Durations.MILLISECOND, TOLERATED_OUTAGE_NANOS));
        queue.runFor(killDelayNanos);
        nodes.forEach(SimulatedNode::kill);
        queue.runFor(outageNanos);
        boolean refusingWrites = queue.drawBoolean(0.5);
        for (SimulatedNode node : nodes) {
            node.info("Restarting with refusingWrites=" + refusingWrites);
            node.disk.refusingWrites = refusingWrites;
            node.start();
        }
        queue.runFor(durationNanos - killDelayNanos - outageNanos);
    }

    private static void setLinkRate(SimulatedNode node, long bytesPerSecond) {
        node.egress.bytesPerSecond = bytesPerSecond;
        node.ingress.bytesPerSecond = bytesPerSecond;
    }

    private static void crashNode(Fault fault, SimulatedNode node) {
        node.kill();
        if (fault == Fault.REBOOT) {
            node.log.erase();
            node.localMemory.erase();
            node.reservedMemory.erase();
        } else if (fault == Fault.EMPTY_DISK) {
            node.disk.erase();
            node.reservedMemory.erase();
        } else if (fault == Fault.OLD_DISK) {
            node.disk.corruptSlots(0.7);
        } else if (node.hardware.reservedBytes() > 0) {
            // The operator removes, lowers or restores the setting.
            node.reservedBytes = node.hardware.reservedBytes() * node.queue.drawElement(List.of(0, 1, 2, 2)) / 2;
        }
    }
}

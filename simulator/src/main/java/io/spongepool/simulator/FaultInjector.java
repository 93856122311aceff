package io.spongepool.simulator;

import io.spongepool.core.common.Durations;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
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
        DRAIN;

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
            return this == SLOW_DISK || this == MEMORY_PRESSURE;
        }
    }

    private final EventQueue queue;
    private final List<SimulatedNode> cluster;
    private final PromiseChecker checker;

    FaultInjector(EventQueue queue, List<SimulatedNode> cluster, PromiseChecker checker) {
        this.cluster = cluster;
        this.queue = queue;
        this.checker = checker;
    }

    void runFault(Fault fault, List<SimulatedNode> nodes) {
        long durationNanos = queue.drawBoolean(0.3)
                ? queue.random.nextLong(70 * Durations.SECOND)
                : queue.drawLogUniform(Durations.MILLISECOND, TOLERATED_OUTAGE_NANOS);
        boolean dataLossAllowed = fault.destroysLocalData() || durationNanos > TOLERATED_OUTAGE_NANOS;
        nodes.forEach(node -> checker.faultEndNanos.put(node, Long.MAX_VALUE));

        if (fault.isFailure()) {
            nodes.forEach(node -> node.faultyUntilNanos = Long.MAX_VALUE);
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
        queue.runFor(durationNanos);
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
                node.cleanCopies.dropSlots(queue.random.nextDouble());
                node.execute(core -> core.getAdminService()
                        .setPoolLimits(
                                active ? 0 : node.hardware.poolBytes(), active ? 0 : node.hardware.dirtyBytes()));
            }
            case FULL_DISK -> node.disk.full = active;
            case FAILING_DISK -> node.disk.failing = active;
            case FULL_MEMORY -> node.localMemory.full = active;
            case BIT_FLIPS -> {
                node.silentlyCorrupt = true;
                node.disk.corruptSlots(0.2);
                node.cleanCopies.corruptSlots(0.2);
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

    private static void crashNode(Fault fault, SimulatedNode node) {
        node.kill();
        if (fault == Fault.REBOOT) {
            node.log.erase();
            node.localMemory.erase();
        } else if (fault == Fault.EMPTY_DISK) {
            node.disk.erase();
        } else if (fault == Fault.OLD_DISK) {
            node.disk.corruptSlots(0.7);
        }
    }
}

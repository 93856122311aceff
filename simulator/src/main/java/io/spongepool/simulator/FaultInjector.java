package io.spongepool.simulator;

import io.spongepool.core.common.Durations;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.List;

/** Injects one fault into a machine, lets time pass, and undoes it. */
final class FaultInjector {
    /** An owner that is away for longer may lose its leases. */
    private static final long TOLERATED_OUTAGE_NANOS = 30 * Durations.SECOND;

    enum Fault {
        CRASH,
        GRACEFUL_STOP,
        REBOOT,
        EMPTY_DISK,
        OLD_DISK,
        PAUSE,
        PARTITION,
        SEND_PARTITION,
        RECEIVE_PARTITION,
        SLOW_LINK,
        FULL_DISK,
        FAILING_DISK,
        FULL_MEMORY,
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

        boolean takesDiskBacking() {
            return this == FULL_DISK || this == FAILING_DISK;
        }
    }

    private final EventQueue queue;
    private final PromiseChecker checker;

    FaultInjector(EventQueue queue, PromiseChecker checker) {
        this.queue = queue;
        this.checker = checker;
    }

    void runFault(Fault fault, List<SimulatedNode> nodes) {
        long durationNanos = queue.drawChance(0.3)
                ? queue.random.nextLong(70 * Durations.SECOND)
                : queue.drawScale(Durations.MILLISECOND, TOLERATED_OUTAGE_NANOS);
        boolean excused = fault.destroysLocalData() || durationNanos > TOLERATED_OUTAGE_NANOS;
        checker.faultyUntilNanos = Long.MAX_VALUE;
        checker.corruptionInjected |= fault == Fault.BIT_FLIPS || fault == Fault.OLD_DISK;
        if (fault == Fault.GRACEFUL_STOP) {
            nodes.forEach(node -> node.execute(core -> core.getAdminService().prepareStop()));
            queue.runUntil(
                    () -> nodes.stream().allMatch(node -> node.lentMemory.getUsedBytes() == 0), 10 * Durations.SECOND);
        }
        for (SimulatedNode node : nodes) {
            node.info("Injecting " + fault + " for " + durationNanos / Durations.MILLISECOND + " ms");
            if (excused) {
                node.excusedUntilNanos = queue.getNanos() + durationNanos;
            }
            setFault(fault, node, true);
        }
        queue.runFor(durationNanos);
        nodes.forEach(node -> setFault(fault, node, false));
        checker.faultyUntilNanos = queue.getNanos();
    }

    private void setFault(Fault fault, SimulatedNode node, boolean active) {
        switch (fault) {
            case CRASH, GRACEFUL_STOP, REBOOT, EMPTY_DISK, OLD_DISK -> {
                if (active) {
                    crash(fault, node);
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
                node.extraLatencyNanos = active ? queue.drawScale(50 * Durations.MILLISECOND, 5 * Durations.SECOND) : 0;
            case FULL_DISK -> node.disk.full = active;
            case FAILING_DISK -> node.disk.failing = active;
            case FULL_MEMORY -> {
                node.localMemory.full = active;
                node.lentMemory.full = active;
            }
            case BIT_FLIPS -> {
                node.lentMemory.corruptSlots(0.2);
                node.disk.corruptSlots(0.2);
            }
            case DRAIN ->
                node.execute(core -> {
                    if (active) {
                        core.getAdminService().drain();
                    } else {
                        core.getAdminService().setLendLimit(node.lentMemory.allowedBytes);
                    }
                });
        }
    }

    private static void crash(Fault fault, SimulatedNode node) {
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

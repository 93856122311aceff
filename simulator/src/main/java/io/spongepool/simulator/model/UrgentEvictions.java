package io.spongepool.simulator.model;

import io.spongepool.simulator.model.SimulatedFile.Slot;
import java.util.List;

/** A snapshot of one node's lent slots that are still cached and whose urgent eviction is in progress. */
public final class UrgentEvictions {
    private final List<Slot> slots;

    UrgentEvictions(List<Slot> slots) {
        this.slots = slots;
    }

    public long getBytes() {
        return slots.stream().mapToLong(slot -> slot.range.length()).sum();
    }

    /** Returns whether the device was writing one of these slots at some time between {@code startNanos} and {@code endNanos}. */
    public boolean hasTransferBetween(long startNanos, long endNanos) {
        return slots.stream()
                .anyMatch(slot -> slot.transferStartNanos < endNanos && slot.transferEndNanos > startNanos);
    }
}

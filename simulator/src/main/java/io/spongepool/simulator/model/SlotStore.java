package io.spongepool.simulator.model;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkStore;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Slots whose addresses are reused at once, so that a stale address yields another chunk's bytes. */
public abstract class SlotStore implements ChunkStore {
    static final class Slot {
        final int capacity;
        Content content;
        boolean restored;
        int pinCount;

        Slot(int capacity, Content content) {
            this.capacity = capacity;
            this.content = content;
        }
    }

    /** Leaves addresses for the pieces of a split slot. */
    private static final long ADDRESS_STRIDE = 1L << 32;

    final SimulatedNode node;
    private final NavigableMap<Long, Slot> slots = new TreeMap<>();
    private final Deque<Long> freeAddresses = new ArrayDeque<>();

    /** The addresses that the node's log names as locations of its own chunks. */
    final Set<Long> committedAddresses = new HashSet<>();

    private long nextAddress;
    private long usedBytes;
    private long lastFreeNanos = Durations.NEVER;

    SlotStore(SimulatedNode node) {
        this.node = node;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getLastFreeNanos() {
        return lastFreeNanos;
    }

    /** Changes one byte in each slot, with the given probability. */
    public void corruptSlots(double probability) {
        for (Slot slot : slots.values()) {
            if (node.queue.drawBoolean(probability)) {
                replaceContent(slot, slot.content.flipByte(node.queue.random));
            }
        }
    }

    /** Returns whether any slot has bytes or parity of {@code source}. */
    public boolean containsSource(long source) {
        return slots.values().stream().anyMatch(slot -> slot.content.hasSource(source));
    }

    /** The payloads of a process end with it. */
    void unpinSlots() {
        slots.values().forEach(slot -> slot.pinCount = 0);
    }

    public void erase() {
        List.copyOf(slots.keySet()).forEach(this::removeSlot);
    }

    @Override
    public void free(long address, int capacity) {
        Violation.check(
                getSlot(address).capacity == capacity, "Accounting: slot {0} is freed with another capacity", address);
        Violation.check(!committedAddresses.contains(address), "P6: slot {0} is freed while the log names it", address);
        removeSlot(address);
    }

    @Override
    public boolean restore(long address, int capacity) {
        Slot slot = slots.get(address);
        if (slot != null) {
            Violation.check(
                    !slot.restored && slot.capacity == capacity,
                    "P6: the log names slot {0} twice or after its reuse",
                    address);
            slot.restored = true;
        }
        return slot != null;
    }

    @Override
    public void finishRestore() {
        slots.keySet().stream()
                .filter(address -> !getSlot(address).restored)
                .toList()
                .forEach(this::removeSlot);
        slots.values().forEach(slot -> slot.restored = false);
    }

    long allocateSlot(Content content, int capacity) {
        Violation.check(
                content.length() > 0 && content.length() <= capacity,
                "Accounting: {0} bytes do not fit a slot of {1}",
                content.length(),
                capacity);
        long address = freeAddresses.isEmpty() ? nextAddress++ * ADDRESS_STRIDE : freeAddresses.pop();
        slots.put(address, new Slot(capacity, content));
        usedBytes += capacity;
        node.audit.addCopies(content, 1);
        return address;
    }

    void replaceWithPieces(long address, int pieceBytes, int length) {
        Content content = getSlot(address).content;
        usedBytes -= getSlot(address).capacity;
        node.audit.addCopies(content, -1);
        for (int offset = 0; offset < length; offset += pieceBytes) {
            Slot piece = new Slot(pieceBytes, content.slice(offset, Math.min(pieceBytes, length - offset)));
            slots.put(address + offset, piece);
            usedBytes += pieceBytes;
            node.audit.addCopies(piece.content, 1);
        }
    }

    @Nullable
    Slot findSlot(long address) {
        return slots.get(address);
    }

    void replaceContent(Slot slot, Content content) {
        node.audit.addCopies(slot.content, -1);
        node.audit.addCopies(content, 1);
        slot.content = content;
    }

    Collection<Slot> getSlots() {
        return slots.values();
    }

    Slot getSlot(long address) {
        Slot slot = slots.get(address);
        if (slot == null) {
            throw new Violation("Accounting: slot " + address + " is used after it was freed");
        }
        return slot;
    }

    void removeSlot(long address) {
        usedBytes -= getSlot(address).capacity;
        node.audit.addCopies(getSlot(address).content, -1);
        slots.remove(address);
        long baseAddress = address & -ADDRESS_STRIDE;
        if (slots.subMap(baseAddress, baseAddress + ADDRESS_STRIDE).isEmpty()) {
            freeAddresses.push(baseAddress);
        }
        lastFreeNanos = node.queue.getNanos();
    }
}

package io.spongepool.node.storage;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** Defers the freeing of slots that pending operations or payloads still use. Thread-safe. */
public final class PinTable {
    /** Frees a slot that nothing uses. It is called without the table's lock. */
    public interface Deallocator {
        void deallocateSlot(long address, int capacity);
    }

    private static final class Pin {
        int count;

        /** The slot's capacity once it is freed, and 0 before. */
        int freedCapacity;
    }

    private final Map<Long, Pin> pins = new HashMap<>();
    private final Deallocator deallocator;

    public PinTable(Deallocator deallocator) {
        this.deallocator = deallocator;
    }

    public synchronized void pinSlot(long address) {
        pins.computeIfAbsent(address, key -> new Pin()).count++;
    }

    public void unpinSlot(long address) {
        int freedCapacity;
        synchronized (this) {
            Pin pin = requireNonNull(pins.get(address));
            if (--pin.count > 0) {
                return;
            }
            pins.remove(address);
            freedCapacity = pin.freedCapacity;
        }
        if (freedCapacity != 0) {
            deallocator.deallocateSlot(address, freedCapacity);
        }
    }

    public void freeSlot(long address, int capacity) {
        synchronized (this) {
            Pin pin = pins.get(address);
            if (pin != null) {
                if (pin.freedCapacity != 0) {
                    throw new IllegalStateException("Slot at address " + address + " is already free");
                }
                pin.freedCapacity = capacity;
                return;
            }
        }
        deallocator.deallocateSlot(address, capacity);
    }

    public synchronized boolean isPinned(long address) {
        return pins.containsKey(address);
    }

    public synchronized boolean isEmpty() {
        return pins.isEmpty();
    }
}

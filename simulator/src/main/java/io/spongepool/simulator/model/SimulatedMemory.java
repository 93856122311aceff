package io.spongepool.simulator.model;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A memory store that checks the limit that the core must enforce. */
public final class SimulatedMemory extends SlotStore implements MemoryStore {
    /** An allocation beyond this is a violation. */
    public long allowedBytes;

    /** The operating system refuses every allocation. */
    public boolean full;

    /** What such a refusal reports. */
    public Failure.Kind failureKind = Failure.Kind.NO_SPACE;

    /** Runs the completion of each write to a new slot. A test replaces it to choose their order. */
    public Consumer<Runnable> completionScheduler = completion -> node.process.scheduleWork(completion);

    private final List<Slot> pinnedFreeSlots = new ArrayList<>();

    SimulatedMemory(SimulatedNode node, long allowedBytes) {
        super(node);
        this.allowedBytes = allowedBytes;
    }

    @Override
    public void write(Payload data, int capacity, Callback<Long> callback) {
        Content content = SimulatedProcess.consumeContent(data);
        if (full) {
            completionScheduler.accept(() -> callback.onFailure(new Failure(failureKind, "injected")));
            return;
        }
        long address = allocateSlot(content, capacity);
        Violation.check(
                getUsedBytes() <= allowedBytes,
                "P3: {0} allocates {1} bytes of memory, above {2}",
                node.info,
                getUsedBytes(),
                allowedBytes);
        completionScheduler.accept(() -> callback.onSuccess(address));
    }

    @Override
    public void append(long address, int offset, Payload data, Runnable onComplete) {
        Slot slot = getSlot(address);
        Violation.check(offset + data.length() <= slot.capacity, "Accounting: an append overflows slot {0}", address);
        // The bytes may reach the slot although the process dies before it logs them.
        replaceContent(slot, slot.content.slice(0, offset).concat(SimulatedProcess.consumeContent(data)));
        node.process.scheduleWork(onComplete);
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        Slot slot = getSlot(address);
        Payload data = node.process.createPayload(slot.content.slice(offset, length), slot);
        node.process.scheduleWork(() -> callback.onSuccess(data));
    }

    @Override
    public boolean isInUse(long address) {
        return getSlot(address).pinCount > 0;
    }

    @Override
    public void splitSlot(long address, int capacity, int pieceBytes, int length) {
        Violation.check(
                getSlot(address).capacity == capacity && !isInUse(address),
                "Accounting: slot {0} is split while in use or with another capacity",
                address);
        replaceWithPieces(address, pieceBytes, length);
    }

    @Override
    public boolean restore(long address, int capacity) {
        // The process may have died between the record of a split and the split.
        Slot slot = findSlot(address);
        if (slot != null && !slot.restored && slot.capacity > capacity) {
            replaceWithPieces(address, capacity, slot.content.length());
        }
        return super.restore(address, capacity);
    }

    @Override
    public void setResidentLimit(long bytes) {
        Violation.check(bytes >= 0, "Accounting: the resident limit is {0}", bytes);
    }

    @Override
    public long getResidentBytes() {
        pinnedFreeSlots.removeIf(slot -> slot.pinCount == 0);
        long bytes = getUsedBytes();
        for (Slot slot : pinnedFreeSlots) {
            bytes += slot.capacity;
        }
        return bytes;
    }

    @Override
    public void free(long address, int capacity) {
        if (getSlot(address).pinCount > 0) {
            pinnedFreeSlots.add(getSlot(address));
        }
        super.free(address, capacity);
    }

    @Override
    void unpinSlots() {
        super.unpinSlots();
        pinnedFreeSlots.clear();
    }

    @Override
    public void erase() {
        super.erase();
        pinnedFreeSlots.clear();
    }
}

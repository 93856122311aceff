package io.spongepool.simulator.model;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.ChunkStore;
import io.spongepool.core.port.DiskStore;

/** A disk with one queue for reads and writes, and no seek time. */
public final class SimulatedDisk extends SlotStore implements DiskStore {
    /** Every operation fails. */
    public boolean failing;

    /** The kind of a failing read. */
    public Failure.Kind readFailureKind = Failure.Kind.UNAVAILABLE;

    /** Other users have taken the free space. */
    public boolean full;
    /** Other jobs use the disk. */
    public boolean contended;

    private final long sizeBytes;
    public final RateQueue device;

    SimulatedDisk(SimulatedNode node, long sizeBytes, RateQueue device) {
        super(node);
        this.sizeBytes = sizeBytes;
        this.device = device;
    }

    @Override
    public void write(Payload data, boolean urgent, Callback<Long> callback) {
        if (urgent) {
            node.lastEvictionNanos = node.queue.getNanos();
        }
        Content content = SimulatedProcess.consumeContent(data);
        int capacity = ChunkStore.getSlotBytes(content.length());
        if (failing || getAvailableBytes() < capacity) {
            node.process.scheduleWork(
                    () -> callback.onFailure(new Failure(Failure.Kind.NO_SPACE, "the disk is full or failing")));
            return;
        }
        long address = allocateSlot(content, capacity);
        node.process.schedule(device.enqueueTransfer(content.length()), () -> callback.onSuccess(address));
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        Content content = getSlot(address).content.slice(offset, length);
        if (failing) {
            node.process.scheduleWork(() -> callback.onFailure(new Failure(readFailureKind, "the disk is failing")));
        } else {
            Payload data = node.process.createPayload(content);
            node.process.schedule(device.enqueueTransfer(length), () -> callback.onSuccess(data));
        }
    }

    @Override
    public long getAvailableBytes() {
        return full ? 0 : sizeBytes - getUsedBytes();
    }

    @Override
    public long getWriteBytesPerSecond() {
        return device.bytesPerSecond;
    }

    @Override
    public int countFailedDirectories() {
        return failing ? 1 : 0;
    }

    @Override
    public boolean isContended() {
        return contended;
    }
}

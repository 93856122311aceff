package io.spongepool.core.holder;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.PeerMessage.Put;
import io.spongepool.core.message.PeerMessage.PutResult;
import io.spongepool.core.message.PeerMessage.PutTarget;
import io.spongepool.core.port.ChunkStore;
import io.spongepool.core.status.Metric;
import java.util.function.Consumer;

/** Answers puts from the capacity that this node really has, and sets the owners' windows. */
final class Admission {
    private static final int MAX_WINDOW_CHUNKS = 8;
    private static final long MIN_WINDOW_LIMIT_BYTES = 1 << 20;
    private static final long LINK_QUEUE_NANOS = 30 * Durations.MILLISECOND;
    private static final long MAX_DISK_QUEUE_NANOS = Durations.SECOND;
    private static final long ACTIVE_OWNER_NANOS = 2 * NodeContext.TICK_NANOS;

    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final Reclaimer reclaimer;
    private final long incarnation;
    private final ByteCounter inboundBytes = new ByteCounter("inbound buffers");

    private int activeOwnerCount;

    Admission(NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases, Reclaimer reclaimer) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
        this.reclaimer = reclaimer;
        this.incarnation = context.environment.random().nextLong(1, Long.MAX_VALUE);
    }

    Load getLoad() {
        boolean diskBusy = reclaimer.isEvicting() || capacity.isDiskBusy();
        return new Load(
                incarnation,
                reclaimer.getAdmissionLimitBytes(),
                getLenderBackedFreeBytes(),
                getOwnerBackedFreeBytes(),
                getDiskFreeBytes(),
                diskBusy ? Load.DISK_BUSY : (int) Math.min(Load.DISK_BUSY, getDiskQueueNanos() / Durations.MILLISECOND),
                getWindowBytes());
    }

    void onPut(NodeInfo owner, Put put) {
        int length = put.data().length();
        if (inboundBytes.get() > 0 && inboundBytes.get() + length > context.settings.getInboundBufferBytes()) {
            put.release();
            sendReply(owner, put, PutResult.BUSY);
            return;
        }
        inboundBytes.add(length);
        Consumer<PutResult> respond = result -> {
            inboundBytes.subtract(length);
            sendReply(owner, put, result);
        };
        context.environment.processor().computeChecksum(put.data().share(), checksum -> {
            if (checksum == put.checksum()) {
                admitPut(leases.renewLease(owner, put.ownerId(), put.leaseMillis()), put, respond);
            } else {
                context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
                put.release();
                respond.accept(PutResult.BUSY);
            }
        });
    }

    void onTick() {
        activeOwnerCount = 0;
        for (Lease lease : leases.getLeases()) {
            activeOwnerCount += isActive(lease) ? 1 : 0;
        }
    }

    private void admitPut(Lease lease, Put put, Consumer<PutResult> respond) {
        activeOwnerCount += isActive(lease) ? 0 : 1;
        lease.lastPutNanos = context.getRunningNanos();
        HeldCopy existing = lease.copies.get(put.sequence());
        PutResult decision = existing == null ? decidePutResult(lease, put) : getResult(existing);
        if (existing != null || decision == PutResult.BUSY || decision == PutResult.FULL) {
            put.release();
            respond.accept(decision);
            return;
        }
        HeldCopy copy = new HeldCopy(
                lease, put.sequence(), put.data().length(), put.checksum(), decision == PutResult.STORED_OWNER_BACKED);
        lease.copies.put(copy.sequence, copy);
        int queuedBytes = decision == PutResult.STORED_ON_DISK ? copy.length : 0;
        capacity.inboundDiskQueue.add(queuedBytes);
        Runnable onComplete = () -> {
            capacity.inboundDiskQueue.subtract(queuedBytes);
            if (copy.state != HeldCopy.State.FREED) {
                context.metrics.add(Metric.ADMITTED_BYTES_TOTAL, copy.length);
            }
            respond.accept(getResult(copy));
            reclaimer.requestProgress();
        };
        if (decision == PutResult.STORED_ON_DISK) {
            store.writeToDisk(copy, put.data(), onComplete);
        } else {
            store.writeToMemory(copy, put.data(), onComplete);
        }
    }

    private PutResult decidePutResult(Lease lease, Put put) {
        int slotBytes = ChunkStore.getSlotBytes(put.data().length());
        if (put.sequence() < lease.horizon) {
            return PutResult.BUSY;
        }
        if (put.target() == PutTarget.DISK) {
            if (getDiskFreeBytes() < slotBytes) {
                return PutResult.FULL;
            }
            // Half of the inbound buffer stays free for puts to memory.
            boolean backedUp = getDiskQueueNanos() > MAX_DISK_QUEUE_NANOS
                    || capacity.inboundDiskQueue.get() > context.settings.getInboundBufferBytes() / 2;
            return backedUp || reclaimer.isEvicting() ? PutResult.BUSY : PutResult.STORED_ON_DISK;
        }
        if (put.target() == PutTarget.MEMORY_OWNER_BACKED && getOwnerBackedFreeBytes() >= slotBytes) {
            return PutResult.STORED_OWNER_BACKED;
        }
        return getLenderBackedFreeBytes() >= slotBytes ? PutResult.STORED_IN_MEMORY : PutResult.FULL;
    }

    private static PutResult getResult(HeldCopy copy) {
        if (copy.isInMemory()) {
            return copy.ownerBacked ? PutResult.STORED_OWNER_BACKED : PutResult.STORED_IN_MEMORY;
        }
        return copy.isOnDisk() ? PutResult.STORED_ON_DISK : PutResult.BUSY;
    }

    private void sendReply(NodeInfo owner, Put put, PutResult result) {
        context.send(owner, new PeerMessage.PutReply(put.requestId(), getLoad(), result));
    }

    private boolean isActive(Lease lease) {
        return context.getRunningNanos() - lease.lastPutNanos <= ACTIVE_OWNER_NANOS;
    }

    private long getMemoryFreeBytes() {
        return Math.max(
                0,
                Math.min(capacity.getPoolFreeBytes(), reclaimer.getAdmissionLimitBytes() - capacity.lentMemory.get()));
    }

    private long getLenderBackedFreeBytes() {
        return context.environment.metadataLog().canGrow()
                ? Math.min(getMemoryFreeBytes(), capacity.getBackingFreeBytes())
                : 0;
    }

    private long getOwnerBackedFreeBytes() {
        long linkBytes = Durations.getBytesIn(
                context.settings.getBackingTime().toNanos(), context.settings.getLinkBytesPerSecond());
        return Math.max(0, Math.min(getMemoryFreeBytes(), linkBytes - store.ownerBackedBytes.get()));
    }

    private long getDiskFreeBytes() {
        return reclaimer.isAdmittingToDisk()
                        && context.environment.metadataLog().canGrow()
                ? capacity.getDiskFreeBytes()
                : 0;
    }

    private long getDiskQueueNanos() {
        return Durations.getTransferNanos(
                capacity.inboundDiskQueue.get(), context.environment.disk().getWriteBytesPerSecond());
    }

    private int getWindowBytes() {
        long sharedBytes = Math.min(
                context.settings.getInboundBufferBytes(),
                Durations.getBytesIn(LINK_QUEUE_NANOS, context.settings.getLinkBytesPerSecond()));
        long limitBytes = Math.max(MIN_WINDOW_LIMIT_BYTES, (long) MAX_WINDOW_CHUNKS * context.settings.getChunkBytes());
        return (int) Math.min(Integer.MAX_VALUE, Math.min(limitBytes, sharedBytes / Math.max(1, activeOwnerCount)));
    }
}

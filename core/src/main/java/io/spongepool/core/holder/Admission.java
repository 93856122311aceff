package io.spongepool.core.holder;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.DiskService;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.PeerMessage.Put;
import io.spongepool.core.message.PeerMessage.PutResult;
import io.spongepool.core.message.PeerMessage.PutTarget;
import io.spongepool.core.message.Priority;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.DiskOutage;
import io.spongepool.core.pool.RepairReserve;
import io.spongepool.core.pool.ReservedMemory;
import io.spongepool.core.pool.WriteQueue;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.status.Metric;
import java.util.function.BiConsumer;

/** Answers puts from the capacity that this node really has, and sets the owners' windows. */
final class Admission {
    private static final long LINK_QUEUE_NANOS = 30 * Durations.MILLISECOND;
    private static final long MAX_DISK_QUEUE_NANOS = Durations.SECOND;

    private final NodeContext context;
    private final Capacity capacity;
    private final RepairReserve repairReserve;
    private final DiskOutage outage;
    private final WriteQueue writeQueue;
    private final ReservedMemory reservedMemory;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final Reclaimer reclaimer;
    private final CleanCopyHolder cleanCopies;
    private final long incarnation;
    private final ByteCounter inboundBytes = new ByteCounter("inbound buffers");

    private final WriterRanking ranking = new WriterRanking();
    private final WriteForecast forecast = new WriteForecast();
    private final DelayedEvictor evictor;
    private long lastCleanCopyNanos = Durations.NEVER;

    Admission(
            NodeContext context,
            Capacity capacity,
            RepairReserve repairReserve,
            HeldCopyStore store,
            LeaseTable leases,
            Reclaimer reclaimer,
            CleanCopyHolder cleanCopies) {
        this.context = context;
        this.capacity = capacity;
        this.repairReserve = repairReserve;

        this.outage = new DiskOutage(context, capacity);
        this.writeQueue = capacity.getWriteQueue();
        this.reservedMemory = capacity.getReservedMemory();
        // An earlier eviction would write each copy out of order.
        this.evictor = new DelayedEvictor(
                context,
                capacity.getLentMemory(),
                (ageNanos, copyCount) ->
                        ageNanos >= context.settings.getBackingTime().toNanos());
        this.store = store;
        this.leases = leases;
        this.cleanCopies = cleanCopies;
        this.reclaimer = reclaimer;
        this.incarnation = context.environment.random().nextLong(1, Long.MAX_VALUE);
    }

    Load getLoad() {
        long diskFreeBytes = getDiskFreeBytes();
        long reservedFreeBytes = getReservedFreeBytes(false);
        long memoryFreeBytes = combineFreeMemory(getMemoryFreeBytes(diskFreeBytes), reservedFreeBytes);
        boolean hasMemory = memoryFreeBytes >= context.settings.getChunkBytes();
        long burstBytes = writeQueue.getBurstBytes(hasMemory);
        boolean hasReservedMemory = reservedFreeBytes >= context.settings.getChunkBytes();
        if (hasReservedMemory) {
            burstBytes = Math.max(0, burstBytes) + reservedFreeBytes;
        }
        int congestionPercent = (int) Math.max(0, 100 - 200.0 * burstBytes / writeQueue.getMaxBurstBytes(hasMemory));
        // Memory below the write-back threshold takes no disk time from the node's own tasks.
        boolean needsDisks = (isSpaceReserved() && !hasReservedMemory)
                || (capacity.isDiskBusy() && (!hasMemory || congestionPercent > 0));
        return new Load(
                incarnation,
                reclaimer.getTotalLimitBytes(),
                memoryFreeBytes,
                burstBytes,
                isSpaceReserved() ? getReservedBytes() : diskFreeBytes,
                congestionPercent,
                getWindowBytes(),
                context.environment.disk().getWriteBytesPerSecond(),
                context.environment.cleanCopies().getMaxSlotBytes() > 0 ? getLendableMemoryBytes() : 0,
                needsDisks ? Priority.HOLDER : getMinPriority(congestionPercent, memoryFreeBytes),
                forecast.getWriteNanos(),
                context.ids);
    }

    /** A chunk cannot span both kinds of memory. An owner would repeat for ever a put that fits only in the sum of two remainders. */
    private long combineFreeMemory(long poolBytes, long reservedBytes) {
        long largerBytes = Math.max(poolBytes, reservedBytes);
        return largerBytes < 2L * context.settings.getChunkBytes() ? largerBytes : poolBytes + reservedBytes;
    }

    private long getMinPriority(int congestionPercent, long memoryFreeBytes) {
        long forecastBytes = Durations.getBytesIn(
                forecast.getWriteNanos(), context.environment.disk().getWriteBytesPerSecond());
        return Load.isEndOfPeak(forecastBytes, memoryFreeBytes)
                ? ranking.getFinalMinPriority(congestionPercent)
                : ranking.getMinPriority(congestionPercent);
    }

    /** Returns whether owners are writing, and the lent memory is nearly full. */
    boolean isMemoryScarce() {
        return (ranking.getWriterCount() > 0 || context.getRunningNanos() - lastCleanCopyNanos < Durations.SECOND)
                && getLendableMemoryBytes() < reclaimer.getAdmissionLimitBytes() / 4;
    }

    void onPut(NodeInfo owner, Put put) {
        int length = put.data().length();
        if (inboundBytes.get() > 0 && inboundBytes.get() + length > context.settings.getInboundBufferBytes()) {
            put.release();
            sendReply(owner, put, PutResult.BUSY, DiskService.NONE);
            return;
        }
        inboundBytes.add(length);
        BiConsumer<PutResult, DiskService> respond = (result, service) -> {
            inboundBytes.subtract(length);
            sendReply(owner, put, result, service);
        };
        if (put.target() == PutTarget.CLEAN_COPY) {
            lastCleanCopyNanos = context.getRunningNanos();
            cleanCopies.storeCopy(
                    owner, put, getLendableMemoryBytes(), result -> respond.accept(result, DiskService.NONE));
            return;
        }
        context.environment.processor().computeChecksum(put.data().share(), checksum -> {
            if (checksum == put.checksum()) {
                admitPut(leases.renewLease(owner, put.ownerId(), put.leaseMillis()), put, respond);
            } else {
                context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
                put.release();
                inboundBytes.subtract(length);
                // The owner would take BUSY as proof that the path works.
                context.send(owner, new PeerMessage.LoadReply(put.requestId(), getLoad()));
            }
        });
    }

    void onAnnouncement(PeerMessage.AnnounceWrites announcement) {
        forecast.addAnnouncement(announcement, context.getRunningNanos());
        ranking.recordPriority(announcement.ownerId(), announcement.priority(), context.getRunningNanos());
    }

    void onTick() {
        forecast.expireAnnouncements(context.getRunningNanos());
        outage.onTick();
        evictor.evictDueCopies();
        ranking.update(context.getRunningNanos());
        cleanCopies.releaseReadCopies(this::isMemoryScarce);
    }

    private void admitPut(Lease lease, Put put, BiConsumer<PutResult, DiskService> respond) {
        ranking.recordPut(put.ownerId(), put.priority(), context.getRunningNanos());
        HeldCopy existing = lease.copies.get(put.sequence());
        boolean reserved = existing == null && put.sequence() >= lease.horizon && usesReservedMemory(put);
        PutResult decision = reserved
                ? PutResult.STORED_IN_MEMORY
                : existing == null ? decidePutResult(lease, put) : getResult(existing);
        if (existing != null || decision == PutResult.BUSY || decision == PutResult.FULL) {
            put.release();
            respond.accept(decision, DiskService.NONE);
            return;
        }
        HeldCopy copy = new HeldCopy(lease, put.sequence(), put.data().length(), put.checksum());
        lease.copies.put(copy.sequence, copy);
        if (reserved) {
            store.writeReserved(copy, put.data(), () -> finishPut(copy, DiskService.NONE, respond));
            return;
        }
        if (put.target() == PutTarget.MEMORY_UNTIL_WRITTEN) {
            evictor.addCopy(copy);
        }
        long startNanos = context.getNanos();
        boolean backlogged = writeQueue.getBurstBytes(decision == PutResult.STORED_IN_MEMORY) <= 0;
        // Owners choose stream ids independently of each other.
        store.write(
                copy,
                decision == PutResult.STORED_IN_MEMORY,
                put.ownerId() + put.streamId(),
                put.data(),
                () -> finishPut(copy, context.diskTimer.finishWrite(startNanos, copy.length, backlogged), respond));
    }

    private void finishPut(HeldCopy copy, DiskService service, BiConsumer<PutResult, DiskService> respond) {
        if (copy.state != HeldCopy.State.FREED) {
            context.metrics.add(Metric.ADMITTED_BYTES_TOTAL, copy.length);
        }
        respond.accept(getResult(copy), service);
        reclaimer.requestProgress();
    }

    /** Reserved memory goes before the page cache. It takes a chunk for the disk tier only if the disks have no room. */
    private boolean usesReservedMemory(Put put) {
        int slotBytes = DiskStore.getSlotBytes(put.data().length());
        boolean repair = put.priority() == Priority.REPAIR;
        return getReservedFreeBytes(repair) >= slotBytes
                && (put.target() != PutTarget.DISK || (repair ? getRepairDiskBytes() : getDiskFreeBytes()) < slotBytes);
    }

    private long getReservedFreeBytes(boolean repair) {
        long bytes = repair ? reservedMemory.getRepairBytes() : reservedMemory.getFreeBytes();
        return bytes > 0 && canHoldChunk() ? Math.min(bytes, reclaimer.getBytesBelowLendLimit()) : 0;
    }

    private PutResult decidePutResult(Lease lease, Put put) {
        int slotBytes = DiskStore.getSlotBytes(put.data().length());
        if (put.sequence() < lease.horizon) {
            return PutResult.BUSY;
        }
        boolean inMemory = put.target() != PutTarget.DISK;
        long diskFreeBytes = put.priority() == Priority.REPAIR ? getRepairDiskBytes() : getDiskFreeBytes();
        if ((inMemory ? getMemoryFreeBytes(diskFreeBytes) : diskFreeBytes) < slotBytes) {
            return isSpaceReserved() ? PutResult.BUSY : PutResult.FULL;
        }
        // A quarter of the inbound buffer stays free for puts that need not wait.
        long waitNanos = getWaitNanos(inMemory);
        long pendingBytes = writeQueue.getPendingBytes(false);
        if (pendingBytes > 0
                && waitNanos > 0
                && (waitNanos > MAX_DISK_QUEUE_NANOS
                        || pendingBytes > context.settings.getInboundBufferBytes() / 4 * 3)) {
            return PutResult.BUSY;
        }
        return inMemory ? PutResult.STORED_IN_MEMORY : PutResult.STORED_ON_DISK;
    }

    private static PutResult getResult(HeldCopy copy) {
        if (!copy.isStored()) {
            return PutResult.BUSY;
        }
        return copy.inMemory ? PutResult.STORED_IN_MEMORY : PutResult.STORED_ON_DISK;
    }

    private void sendReply(NodeInfo owner, Put put, PutResult result, DiskService service) {
        context.send(owner, new PeerMessage.PutReply(put.requestId(), getLoad(), result, service));
    }

    private long getMemoryFreeBytes(long diskFreeBytes) {
        return Math.min(diskFreeBytes, getLendableMemoryBytes());
    }

    private long getLendableMemoryBytes() {
        long usedBytes = capacity.getLentBytes()
                + context.environment.disk().getFreedPoolBytes()
                + context.environment.disk().getCommittedCacheBytes();
        return context.metadata.canHoldChunk() && context.environment.network().acceptsConnections()
                ? Math.max(0, reclaimer.getAdmissionLimitBytes() - usedBytes)
                : 0;
    }

    private long getDiskFreeBytes() {
        return canHoldChunk() ? capacity.getLendableDiskBytes() : 0;
    }

    private long getRepairDiskBytes() {
        return canHoldChunk() ? repairReserve.getLendableBytes() : 0;
    }

    /** Returns the space that is reported in place of reserved space. Repairs may use it at once. */
    private long getReservedBytes() {
        return Math.max(
                context.settings.getChunkBytes(),
                getRepairDiskBytes() + (reservedMemory.isWithheld() ? getReservedFreeBytes(true) : 0));
    }

    /** Reserved space may be left over, and an outage may end, so owners see a busy disk and refuse no append meanwhile. */
    private boolean isSpaceReserved() {
        return (capacity.isSpaceReserved()
                        || capacity.isLendableSpaceGranted()
                        || (getDiskFreeBytes() < context.settings.getChunkBytes()
                                && (outage.isRecoveryExpected() || reservedMemory.isWithheld())))
                && canHoldChunk();
    }

    private boolean canHoldChunk() {
        // A restarted owner must be able to connect to its holders.
        return !reclaimer.isDraining()
                && context.environment.network().acceptsConnections()
                && context.metadata.canHoldChunk()
                && context.environment.metadataLog().canGrow();
    }

    private long getWaitNanos(boolean inMemory) {
        return Durations.getTransferNanos(
                Math.max(0, -writeQueue.getBurstBytes(inMemory)),
                context.environment.disk().getWriteBytesPerSecond());
    }

    private int getWindowBytes() {
        long sharedBytes = Math.min(
                context.settings.getInboundBufferBytes(),
                Durations.getBytesIn(LINK_QUEUE_NANOS, context.settings.getLinkBytesPerSecond()));
        return (int) Math.min(Integer.MAX_VALUE, sharedBytes / Math.max(1, ranking.getWriterCount()));
    }
}

package io.spongepool.core.holder;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteSemaphore;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.message.DiskService;
import io.spongepool.core.message.HeldChunks;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.RepairReserve;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The role of a node that stores other nodes' chunks. */
public final class Holder {

    private static final int MAX_DELETES_PER_TASK = 128;
    private final NodeContext context;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final MovedOwnerFinder ownerFinder;
    private final CleanCopyHolder cleanCopies;
    private final Reclaimer reclaimer;
    private final Admission admission;
    private final DelayedEvictor readEvictor;
    private final CopyReleaser releaser;
    private final RepairReserve repairReserve;
    private final Scrubber scrubber;
    private final ByteSemaphore memoryReadBuffers;
    private final ByteSemaphore diskReadBuffers;

    public Holder(NodeContext context, Capacity capacity, RepairReserve repairReserve, Membership membership) {
        this.context = context;
        this.repairReserve = repairReserve;
        this.store = new HeldCopyStore(context, capacity);
        this.leases = new LeaseTable(context, store);
        this.ownerFinder = new MovedOwnerFinder(context, leases, membership);
        capacity.addWriteBackFailureListener(leases::onWriteBackFailure);
        this.cleanCopies = new CleanCopyHolder(context, capacity);
        this.reclaimer = new Reclaimer(context, capacity, store, leases, cleanCopies);
        readEvictor = new DelayedEvictor(
                context,
                capacity.getLentMemory(),
                (ageNanos, copyCount) -> RereadWindow.hasEnded(context, capacity, ageNanos, copyCount));
        this.admission = new Admission(context, capacity, repairReserve, store, leases, reclaimer, cleanCopies);
        this.releaser = new CopyReleaser(context, capacity, store, leases);
        this.scrubber = new Scrubber(context, capacity, store, leases);
        this.memoryReadBuffers = new ByteSemaphore("memory read buffers", context.settings.getInboundBufferBytes() / 4);
        this.diskReadBuffers = new ByteSemaphore("disk read buffers", context.settings.getInboundBufferBytes() / 2);
    }

    public Reclaimer getReclaimer() {
        return reclaimer;
    }

    public OwnerAddresses getOwnerAddresses() {
        return leases.ownerAddresses;
    }

    public Load getLoad() {
        return admission.getLoad();
    }

    public boolean hasLeases() {
        return !leases.getLeases().isEmpty() || !cleanCopies.isEmpty();
    }

    public HeldChunks describeHeldChunks() {
        return new HeldChunks(leases.listOwners(), scrubber.countPendingCopies());
    }

    public void requestVerification() {
        scrubber.requestVerification();
    }

    public long getHeldDiskBytes() {
        return store.diskBytes.get();
    }

    public void onRequest(NodeInfo owner, PeerMessage request) {
        if (request instanceof PeerMessage.Put put) {
            admission.onPut(owner, put);
        } else if (request instanceof PeerMessage.Get get) {
            onGet(owner, get);
        } else if (request instanceof PeerMessage.Delete delete) {
            deleteCopies(owner, delete, 0);
        } else if (request instanceof PeerMessage.Renew renew && renew.getReserveBytes() > 0) {
            repairReserve.recordRequest(renew.ownerId(), renew.getReserveBytes());
            context.send(owner, new PeerMessage.LoadReply(renew.requestId(), getLoad()));
        } else if (request instanceof PeerMessage.Renew renew) {
            context.send(owner, leases.reconcile(owner, renew, getLoad()));
        } else if (request instanceof PeerMessage.RetainCleanCopies retain) {
            cleanCopies.retainGroups(owner, retain);
        } else if (request instanceof PeerMessage.AnnounceReads announcement) {
            onAnnouncement(announcement);
        } else if (request instanceof PeerMessage.AnnounceWrites announcement) {
            admission.onAnnouncement(announcement);
        } else if (request instanceof PeerMessage.ReleaseCopies release) {
            releaser.releaseCopies(release);
        } else if (request instanceof PeerMessage.Probe probe) {
            context.send(owner, new PeerMessage.LoadReply(probe.requestId(), getLoad()));
        }
    }

    public void onTick() {
        leases.expireLeases();
        ownerFinder.onTick();
        cleanCopies.onTick();
        admission.onTick();
        readEvictor.evictDueCopies();
        reclaimer.onTick();
        scrubber.onTick();
    }

    public void replay(LogRecord record) {
        leases.replay(record);
        reclaimer.replay(record);
        if (record instanceof LogRecord.CopyMoved moved) {
            requireNonNull(leases.findCopy(moved.ownerId(), moved.sequence())).address = moved.address();
        }
    }

    public void finishRecovery() {
        leases.finishRecovery();
    }

    public Snapshot createSnapshot() {
        return new HolderSnapshot(reclaimer, leases);
    }

    public void updateGauges() {
        context.metrics.set(Metric.HELD_CHUNKS, leases.countCopies());
        context.metrics.set(Metric.HELD_DISK_BYTES, store.diskBytes.get());
        context.metrics.set(Metric.LEASES, leases.getLeases().size());
        reclaimer.updateGauges();
    }

    private void onGet(NodeInfo owner, PeerMessage.Get get) {
        long startNanos = context.getNanos();
        HeldCopy copy = leases.findCopy(get.ownerId(), get.sequence());
        if (copy == null && cleanCopies.hasCopy(get)) {
            int bytes = Math.max(0, get.length());
            memoryReadBuffers.acquire(
                    bytes,
                    () -> cleanCopies.readCopy(
                            get,
                            createGetCallback(
                                    owner,
                                    get,
                                    data -> DiskService.NONE,
                                    () -> true,
                                    () -> memoryReadBuffers.release(bytes))));
        } else if (copy == null || !get.isWithin(copy.length)) {
            sendGetFailure(owner, get, PeerMessage.GetError.MISSING);
        } else if (getReadBuffers(copy).getWaiterCount() >= context.settings.getMaxQueuedReads()) {
            sendGetFailure(owner, get, PeerMessage.GetError.BUSY);
        } else {
            // A get that held a buffer during the load would delay the gets of loaded chunks.
            store.waitForAnnouncedLoad(copy, () -> readCopy(owner, get, copy, startNanos));
        }
    }

    private void readCopy(NodeInfo owner, PeerMessage.Get get, HeldCopy copy, long startNanos) {
        int bytes = copy.state == HeldCopy.State.UNVERIFIED ? copy.length : get.length();
        ByteSemaphore buffers = getReadBuffers(copy);
        boolean cached = copy.inMemory;
        Callback<Payload> callback = createGetCallback(
                owner,
                get,
                data -> context.diskTimer.finishRead(startNanos, data, cached),
                () -> copy.state == HeldCopy.State.FREED,
                () -> {
                    buffers.release(bytes);
                    releaseIfRead(copy, get);
                });
        buffers.acquire(bytes, () -> store.read(copy, get.offset(), get.length(), callback));
    }

    private void onAnnouncement(PeerMessage.AnnounceReads announcement) {
        List<Long> addresses = new ArrayList<>();
        for (long sequence : announcement.sequences()) {
            HeldCopy copy = leases.findCopy(announcement.ownerId(), sequence);
            if (copy != null && copy.isInDiskStore()) {
                addresses.add(copy.address);
            }
        }
        // Owners number their sessions independently of each other.
        context.environment
                .disk()
                .announceReads(
                        addresses,
                        announcement.ownerId() + announcement.sessionNumber(),
                        Math.max(DiskStore.LOCAL_READER_RANK + 1, announcement.remainingBytes()));
    }

    /** A spill is usually read once, so scarce memory serves new chunks better than one that has been read. */
    private void releaseIfRead(HeldCopy copy, PeerMessage.Get get) {
        if (get.retained()) {
            return;
        }
        // The last range may be read before the others, which would then wait for the disk.
        copy.servedBytes += get.length();
        if (copy.servedBytes >= copy.length) {
            copy.servedBytes = 0;
            if (copy.isInDiskStore() && admission.isMemoryScarce()) {
                readEvictor.addCopy(copy);
            }
        }
    }

    /** Reads from memory have their own buffers, so that they never wait for a disk. */
    private ByteSemaphore getReadBuffers(HeldCopy copy) {
        return copy.inMemory || store.isAnnounced(copy) ? memoryReadBuffers : diskReadBuffers;
    }

    private Callback<Payload> createGetCallback(
            NodeInfo owner,
            PeerMessage.Get get,
            Function<Payload, DiskService> service,
            BooleanSupplier isMissing,
            Runnable onComplete) {
        return Callback.of(
                data -> {
                    context.send(
                            owner,
                            new PeerMessage.GetReply(
                                    get.requestId(),
                                    getLoad(),
                                    data,
                                    get.encrypted(),
                                    service.apply(data),
                                    get.scrambled()));
                    onComplete.run();
                },
                failure -> {
                    sendGetFailure(
                            owner,
                            get,
                            isMissing.getAsBoolean() ? PeerMessage.GetError.MISSING : PeerMessage.GetError.RETRY);
                    onComplete.run();
                });
    }

    private void sendGetFailure(NodeInfo owner, PeerMessage.Get get, PeerMessage.GetError error) {
        context.send(owner, new PeerMessage.GetFailure(get.requestId(), getLoad(), error));
    }

    /** Frees the copies from {@code startIndex} on, in several tasks, so that other owners' gets do not wait for all. */
    private void deleteCopies(NodeInfo owner, PeerMessage.Delete delete, int startIndex) {
        int endIndex = Math.min(delete.sequences().size(), startIndex + MAX_DELETES_PER_TASK);
        for (long sequence : delete.sequences().subList(startIndex, endIndex)) {
            HeldCopy copy = leases.findCopy(delete.ownerId(), sequence);
            if (copy != null) {
                store.free(copy);
            } else {
                cleanCopies.deleteCopy(delete.ownerId(), sequence);
            }
        }
        if (endIndex < delete.sequences().size()) {
            context.schedule(0, () -> deleteCopies(owner, delete, endIndex));
            return;
        }
        context.send(owner, new PeerMessage.LoadReply(delete.requestId(), getLoad()));
        reclaimer.requestProgress();
    }
}

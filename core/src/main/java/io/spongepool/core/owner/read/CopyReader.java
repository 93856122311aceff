package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.PeerMessage.GetError;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.LinkWindow;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.PayloadProber;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.wait.TransferRecorder;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.Tier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads stored bytes from the chunk's own copy, wherever that is. Concurrent reads of one range share a transfer. */
public final class CopyReader {
    private static final String UNREACHABLE = "is unreachable";
    private static final Failure CANCELED = new Failure(Failure.Kind.UNAVAILABLE, "the read was canceled");
    private static final int WINDOW_CHUNKS = 8;
    private static final long MIN_WINDOW_BYTES = 4 << 20;
    private static final long SOURCE_EXPIRY_NANOS = 10 * Durations.SECOND;

    /** The work that the local disks are given at once, which is how long a small task waits behind a large one. */
    private static final long DISK_WINDOW_NANOS = 100 * Durations.MILLISECOND;

    /** A read that must avoid a corrupt clean copy does not share the transfer from it. */
    private record ReadKey(StoredRange range, boolean hasCleanCopy) {}

    private record Waiter(boolean forTask, BooleanSupplier isNeeded, Callback<Payload> callback) {}

    private final NodeContext context;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final CopyLedger ledger;
    private final CleanCopyTable cleanCopies;
    private final PayloadProber prober;
    private final TransferRecorder transfers;
    private final Map<ReadKey, List<Waiter>> pendingReads = new HashMap<>();
    private final Map<NodeInfo, ReadSource> holderSources = new HashMap<>();
    private final ReadSource diskSource;
    private final LinkWindow link;
    private final FairQueue linkQueue;

    public CopyReader(
            NodeContext context,
            HolderTable holders,
            OwnerIdentity identity,
            CopyLedger ledger,
            CleanCopyTable cleanCopies,
            PayloadProber prober,
            TransferRecorder transfers) {
        this.context = context;
        this.transfers = transfers;
        this.holders = holders;
        this.identity = identity;
        this.ledger = ledger;
        this.cleanCopies = cleanCopies;
        this.prober = prober;
        this.diskSource = new ReadSource(context, this::getDiskWindowBytes);
        this.link = new LinkWindow(context);
        this.linkQueue = new FairQueue("link queue", link::getLimitBytes);
    }

    /** Fails without a transfer if {@code isNeeded} has become false by the time the source's window has room. Only after a read {@code forTask} may a holder take the copy out of scarce memory. */
    void readRange(StoredRange range, boolean forTask, BooleanSupplier isNeeded, Callback<Payload> callback) {
        ReadKey key = new ReadKey(range, cleanCopies.hasCopy(range.chunk()));
        List<Waiter> waiters = pendingReads.computeIfAbsent(key, unused -> new ArrayList<>(1));
        waiters.add(new Waiter(forTask, isNeeded, callback));
        if (waiters.size() > 1) {
            return;
        }
        Callback<Payload> completion = Callback.of(
                data -> {
                    pendingReads.remove(key);
                    waiters.forEach(waiter -> waiter.callback().onSuccess(data.share()));
                    data.release();
                },
                failure -> {
                    pendingReads.remove(key);
                    waiters.forEach(waiter -> waiter.callback().onFailure(failure));
                });
        readCurrentCopy(range, () -> tryCancel(waiters, completion), completion);
    }

    /** Reads only the clean copy, however slow its holder is. Returns false, and never calls {@code callback}, if there is none. */
    boolean tryReadCleanCopy(StoredRange range, Callback<Payload> callback) {
        CleanCopyTable.Copy copy = cleanCopies.findCopy(range.chunk());
        if (copy != null) {
            readRemoteCopy(range, new Location.Remote(copy.holder(), copy.sequence(), true), () -> false, callback);
        }
        return copy != null;
    }

    /** Returns the source of {@code chunk} if it has been read from recently. */
    @Nullable
    ReadSource findSource(Chunk chunk) {
        if (chunk.getLocation() instanceof Location.Remote remote) {
            return holderSources.get(remote.holder());
        }
        return chunk.getLocation().tier() == Tier.LOCAL_DISK ? diskSource : null;
    }

    /** Returns the other node from which {@code chunk} would be read, if any. */
    @Nullable
    NodeInfo findHolder(Chunk chunk) {
        if (chunk.getLocation() instanceof Location.Remote remote) {
            return remote.holder();
        }
        CleanCopyTable.Copy cleanCopy = cleanCopies.findReadableCopy(chunk);
        return cleanCopy == null || isPreloaded(chunk) ? null : cleanCopy.holder();
    }

    long getLinkLimitBytes() {
        return link.getLimitBytes();
    }

    /** Makes later reads of {@code chunk} use its committed location. */
    void discardCleanCopy(Chunk chunk) {
        cleanCopies.discardCopy(chunk);
    }

    void onTick() {
        holderSources
                .values()
                .removeIf(source -> source.isIdle() && source.getProgressAgeNanos() > SOURCE_EXPIRY_NANOS);
    }

    private static boolean tryCancel(List<Waiter> waiters, Callback<Payload> completion) {
        for (Waiter waiter : waiters) {
            if (waiter.isNeeded().getAsBoolean()) {
                return false;
            }
        }
        completion.onFailure(CANCELED);
        return true;
    }

    private boolean isAwaitedByTask(StoredRange range) {
        List<Waiter> waiters = pendingReads.get(new ReadKey(range, cleanCopies.hasCopy(range.chunk())));
        return waiters != null && waiters.stream().anyMatch(Waiter::forTask);
    }

    private long getHolderWindowBytes() {
        return Math.min(getMaxHolderWindowBytes(), link.getHolderShareBytes());
    }

    private long getMaxHolderWindowBytes() {
        return Math.max(MIN_WINDOW_BYTES, (long) WINDOW_CHUNKS * context.settings.getChunkBytes());
    }

    private long getDiskWindowBytes() {
        return Math.max(
                getMaxHolderWindowBytes(),
                Durations.getBytesIn(
                        DISK_WINDOW_NANOS, context.environment.disk().getWriteBytesPerSecond()));
    }

    private void readCurrentCopy(StoredRange range, BooleanSupplier tryCancel, Callback<Payload> callback) {
        CleanCopyTable.Copy cleanCopy = cleanCopies.findReadableCopy(range.chunk());
        if (cleanCopy == null) {
            readCommittedCopy(range, tryCancel, callback);
            return;
        }
        CleanCopyRead copyRead = new CleanCopyRead(range, cleanCopy, tryCancel, callback);
        if (isPreloaded(range.chunk())) {
            // The page cache has the chunk already, which saves the link its transfer.
            readCommittedCopy(range, tryCancel, Callback.of(callback::onSuccess, failure -> copyRead.start()));
        } else {
            copyRead.start();
        }
    }

    private boolean isPreloaded(Chunk chunk) {
        return chunk.getLocation() instanceof Location.LocalDisk slot
                && context.environment.disk().isPreloaded(slot.address());
    }

    private void readCommittedCopy(StoredRange range, BooleanSupplier tryCancel, Callback<Payload> callback) {
        Chunk chunk = range.chunk();
        Location location = chunk.getLocation();
        // A move frees its source, so a read that was under way follows the chunk.
        Consumer<Failure> onFailure = failure -> {
            if (chunk.getLocation().equals(location)) {
                callback.onFailure(failure);
            } else {
                readCommittedCopy(range, tryCancel, callback);
            }
        };
        Consumer<Failure> onDamage = failure -> {
            ledger.markDamaged(chunk, location);
            onFailure.accept(failure);
        };

        if (location instanceof Location.LocalMemory slot) {
            context.environment
                    .localMemory()
                    .read(
                            slot.address(),
                            range.offset(),
                            range.length(),
                            transfers.trackLocalRead(chunk, true, Callback.of(callback::onSuccess, onDamage)));
        } else if (location instanceof Location.LocalDisk slot && slot.cached()) {
            context.environment
                    .disk()
                    .readCached(
                            slot.address(),
                            range.offset(),
                            range.length(),
                            transfers.trackLocalRead(chunk, true, Callback.of(callback::onSuccess, onDamage)));

        } else if (location instanceof Location.LocalDisk slot) {
            readDiskCopy(range, slot, tryCancel, Callback.of(callback::onSuccess, onDamage));
        } else if (location instanceof Location.Remote remote) {
            readRemoteCopy(range, remote, tryCancel, Callback.of(callback::onSuccess, onFailure));
        } else {
            context.schedule(
                    0,
                    () -> onFailure.accept(
                            chunk.isDeleted()
                                    ? chunk.createDeletedFailure()
                                    : new Failure(
                                            Failure.Kind.UNAVAILABLE,
                                            "its local storage was gone when the node restarted")));
        }
    }

    private void readDiskCopy(
            StoredRange range, Location.LocalDisk slot, BooleanSupplier tryCancel, Callback<Payload> callback) {
        diskSource.enqueueRead(range, null, tryCancel, transfer -> {
            Callback<Payload> completion = Callback.of(
                    data -> {
                        transfer.finish();
                        callback.onSuccess(data);
                    },
                    failure -> {
                        transfer.finish();
                        callback.onFailure(failure);
                    });
            if (!range.chunk().getLocation().equals(slot)) {
                // The slot was freed during the wait, and may hold another chunk by now.
                context.schedule(0, () -> completion.onFailure(CANCELED));
            } else if (cleanCopies.isAmongCopies(range.chunk())) {
                context.environment
                        .disk()
                        .readCached(
                                slot.address(),
                                range.offset(),
                                range.length(),
                                transfers.trackLocalRead(range.chunk(), false, completion));
            } else {
                context.environment
                        .disk()
                        .read(
                                slot.address(),
                                range.offset(),
                                range.length(),
                                transfers.trackLocalRead(range.chunk(), false, completion));
            }
        });
    }

    /** Reads a clean copy, and the disk too if the copy is gone or its holder is slow. The first answer counts. */
    private final class CleanCopyRead {
        private final StoredRange range;
        private final CleanCopyTable.Copy copy;
        private final BooleanSupplier tryCancel;
        private final Callback<Payload> callback;
        private boolean finished;
        private boolean readingDisk;

        CleanCopyRead(
                StoredRange range, CleanCopyTable.Copy copy, BooleanSupplier tryCancel, Callback<Payload> callback) {
            this.range = range;
            this.copy = copy;
            this.tryCancel = tryCancel;
            this.callback = callback;
        }

        void start() {
            readRemoteCopy(
                    range,
                    new Location.Remote(copy.holder(), copy.sequence(), true),
                    () -> finished,
                    Callback.of(this::onCopyRead, failure -> {
                        cleanCopies.recordLoss(range.chunk());
                        readDisk();
                    }));
            holders.watchGet(
                    holders.getOrCreate(copy.holder()), () -> !finished, holders.startStuckTimer(), this::readDisk);
        }

        private void onCopyRead(Payload data) {
            context.metrics.add(Metric.CLEAN_COPY_READ_BYTES_TOTAL, finished ? 0 : range.length());
            onSuccess(data);
        }

        private void onSuccess(Payload data) {
            if (finished) {
                data.release();
                return;
            }
            finished = true;
            callback.onSuccess(data);
        }

        private void readDisk() {
            if (!finished && !readingDisk) {
                readingDisk = true;
                readCommittedCopy(range, this::tryCancelDiskRead, Callback.of(this::onSuccess, this::onDiskFailure));
            }
        }

        private boolean tryCancelDiskRead() {
            finished = finished || tryCancel.getAsBoolean();
            return finished;
        }

        private void onDiskFailure(Failure failure) {
            if (!finished) {
                finished = true;
                callback.onFailure(failure);
            }
        }
    }

    private static Failure createHolderFailure(RemoteHolder holder, String problem) {
        return new Failure(
                Failure.Kind.UNAVAILABLE, "holder " + holder.getNode().address() + " " + problem);
    }

    private boolean hasOutlastedLease(RemoteHolder holder) {
        return holder.isUnreachableFor(context.settings.getLeaseDuration().toNanos(), context);
    }

    private void readRemoteCopy(
            StoredRange range, Location.Remote location, BooleanSupplier tryCancel, Callback<Payload> callback) {
        RemoteHolder holder = holders.getOrCreate(location.holder());
        if (hasOutlastedLease(holder)) {
            // Probes go on, and notice if it returns.
            context.schedule(0, () -> callback.onFailure(createHolderFailure(holder, UNREACHABLE)));
            return;
        }
        ReadSource source = holderSources.computeIfAbsent(
                location.holder(), unused -> new ReadSource(context, this::getHolderWindowBytes));
        // A get to an unreachable holder only waits for its timeout, which must not delay the rebuild's gets.
        boolean usesLink = !holder.isUnreachable();
        source.enqueueRead(range, usesLink ? linkQueue : null, tryCancel, transfer -> {
            if (hasOutlastedLease(holder)) {
                // Otherwise each read in the holder's queue would wait for a timeout in turn.
                context.schedule(0, () -> {
                    transfer.finish();
                    callback.onFailure(createHolderFailure(holder, UNREACHABLE));
                });
                return;
            }
            long startNanos = context.getNanos();
            Runnable finishOnLink = usesLink ? link.startTransfer(location.holder(), range.length()) : () -> {};
            holders.sendRequest(
                    holder,
                    id -> new PeerMessage.Get(
                            id,
                            identity.getOwnerId(),
                            location.sequence(),
                            range.offset(),
                            range.length(),
                            range.chunk().isEncrypted(),
                            holder.getPathIntegrity().isScrambling(),
                            !isAwaitedByTask(range)),
                    holder.isUnreachable() ? RequestTable.CONTROL_TIMEOUT_NANOS : RequestTable.DATA_TIMEOUT_NANOS,
                    reply -> {
                        transfers.recordGet(range.chunk(), holder, location.inMemory(), startNanos, reply);
                        finishOnLink.run();
                        transfer.finish();
                        if (reply instanceof PeerMessage.GetReply result
                                && result.data().length() == range.length()) {
                            if (location.inMemory()) {
                                holders.recordLatency(context.getNanos() - startNanos);
                            }
                            prober.recordTransfer(holder, range.length());
                            callback.onSuccess(result.data());
                            return;
                        }
                        GetError error = reply instanceof PeerMessage.GetFailure failure ? failure.error() : null;
                        String problem = UNREACHABLE;
                        if (error == GetError.BUSY) {
                            holder.recordOverload(context.getRunningNanos());
                            problem = "is overloaded";
                        } else if (reply != null) {
                            reply.release();
                            ledger.markDamaged(range.chunk(), location);
                            problem = error == GetError.MISSING ? "no longer has the chunk" : "cannot read the chunk";
                        }
                        callback.onFailure(createHolderFailure(holder, problem));
                    });
        });
    }
}

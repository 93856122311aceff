package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.wait.TransferRecorder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Obtains stored bytes from the chunk's own copy or by a rebuild, whichever succeeds first. */
public final class RangeFetcher {
    private static final long RETRY_DELAY_NANOS = 200 * Durations.MILLISECOND;

    /** The rounds that may fail with two members lost before the read fails, since a read error can be transient. */
    private static final int MAX_CONCLUSIVE_ROUNDS = 3;
    /** Bounds a read, in leases, when holders answer probes but their data never arrives. */
    private static final int MAX_LEASE_COUNT = 4;

    public enum Mode {
        /** For a task; decoding or the client verifies the bytes. Waits up to a lease for unreachable holders. */
        READ,
        /** The same, but verifies the whole chunk here. */
        VERIFIED_READ,
        /** Verifies the whole chunk and tries each source once, since the caller retries. */
        MOVE
    }

    private final NodeContext context;
    private final HolderTable holders;
    private final CopyLedger ledger;
    private final CopyReader copyReader;
    private final Rebuilder rebuilder;
    private final TransferRecorder transfers;
    private final FetchWindow window;

    /** The running time at which a read last failed after waiting for a whole lease. */
    private long lastTimeoutNanos = Durations.NEVER;

    /** The first of the latest such failures that are less than a lease apart. */
    private long firstTimeoutNanos = Durations.NEVER;

    public RangeFetcher(
            NodeContext context,
            HolderTable holders,
            CopyLedger ledger,
            CopyReader copyReader,
            Rebuilder rebuilder,
            TransferRecorder transfers) {
        this.context = context;
        this.transfers = transfers;
        this.holders = holders;
        this.ledger = ledger;
        this.copyReader = copyReader;
        this.rebuilder = rebuilder;
        this.window = new FetchWindow(context);
    }

    /** Fetches {@code range}. The callback runs in a later task. */
    public void fetchRange(StoredRange range, Mode mode, Callback<Payload> callback) {
        if (mode != Mode.READ || findHolder(range.chunk()) == null) {
            startFetch(range, mode, callback);
            return;
        }
        window.enqueueFetch(
                range.chunk().getFile().getSession(),
                range.length(),
                finish -> startFetch(
                        range,
                        mode,
                        Callback.of(
                                data -> {
                                    finish.run();
                                    callback.onSuccess(data);
                                },
                                failure -> {
                                    finish.run();
                                    callback.onFailure(failure);
                                })));
    }

    private void startFetch(StoredRange range, Mode mode, Callback<Payload> callback) {
        if (mode != Mode.READ) {
            copyReader.discardCleanCopy(range.chunk());
        }
        if (mode == Mode.VERIFIED_READ) {
            rebuilder.requestPathReads(range.chunk().getLocation());
        }
        Payload cached = mode == Mode.READ ? rebuilder.takeRange(range) : null;
        if (cached != null) {
            context.schedule(0, () -> callback.onSuccess(cached));
        } else {
            new Round(range, mode, context.getRunningNanos(), 0, callback).start();
        }
    }

    /** See {@link CopyReader#tryReadCleanCopy}. */
    boolean tryReadCleanCopy(StoredRange range, Callback<Payload> callback) {
        return copyReader.tryReadCleanCopy(range, callback);
    }

    @Nullable
    NodeInfo findHolder(Chunk chunk) {
        return copyReader.findHolder(chunk);
    }

    void runAsBatch(Runnable action) {
        window.runAsBatch(action);
    }

    long getLinkLimitBytes() {
        return copyReader.getLinkLimitBytes();
    }

    void onTick() {
        copyReader.onTick();
        rebuilder.onTick();
    }

    /** One attempt at each of the two sources. */
    private final class Round {
        private final StoredRange range;
        private final Chunk chunk;
        private final Mode mode;
        private final long startNanos;
        private final long roundStartNanos = context.getRunningNanos();
        private final long roundStartWallNanos = context.getNanos();
        private final int conclusiveRounds;
        private final Callback<Payload> callback;
        private boolean copyStarted;
        private boolean rebuildStarted;
        private boolean finished;
        private @Nullable Failure copyFailure;
        private @Nullable Failure rebuildFailure;

        Round(StoredRange range, Mode mode, long startNanos, int conclusiveRounds, Callback<Payload> callback) {
            this.range = range;
            this.chunk = range.chunk();
            this.mode = mode;
            this.startNanos = startNanos;
            this.conclusiveRounds = conclusiveRounds;
            this.callback = callback;
        }

        void start() {
            if (mode == Mode.READ
                    ? rebuilder.isRebuildPlanned(chunk)
                    : rebuilder.isSuspect(chunk) && rebuilder.hasHealthySiblings(chunk)) {
                startRebuild();
                context.schedule(2 * holders.getHedgeDelayNanos(), this::readCopy);
            } else if (rebuilder.isSlowerThanSiblings(chunk)) {
                startRebuild();
                // One read at a time measures whether the source has recovered.
                ReadSource source = copyReader.findSource(chunk);
                context.schedule(
                        source != null && source.isIdle() ? 0 : 2 * holders.getHedgeDelayNanos(), this::readCopy);
            } else {
                readCopy();
            }
        }

        private void readCopy() {
            if (finished || copyStarted) {
                return;
            }
            copyStarted = true;
            Location location = chunk.getLocation();
            copyReader.readRange(
                    range,
                    mode != Mode.MOVE,
                    this::isNeeded,
                    Callback.of(data -> verifyCopy(data, location), this::onCopyFailure));
            if (location instanceof Location.Remote remote && !rebuildStarted) {
                // A long wait alone is no reason to rebuild: it is normal behind the queue of a busy disk.
                holders.watchGet(
                        holders.getOrCreate(remote.holder()),
                        () -> !finished,
                        () -> rebuilder.isSlowerThanSiblings(chunk),
                        () -> hedgeRead(context.getRunningNanos()));
            }
        }

        private boolean isNeeded() {
            return !finished && (mode != Mode.READ || !chunk.isDeleted());
        }

        /** When several holders of a stripe look slow, the cause is usually this node, and a rebuild adds load. */
        private void hedgeRead(long firstHedgeNanos) {
            if (finished) {
                return;
            }
            if (rebuilder.hasHealthySiblings(chunk) || context.getRunningNanos() - firstHedgeNanos > Durations.SECOND) {
                startRebuild();
            } else {
                context.schedule(holders.getHedgeDelayNanos(), () -> hedgeRead(firstHedgeNanos));
            }
        }

        private void verifyCopy(Payload data, Location location) {
            if (mode == Mode.READ && !rebuildStarted) {
                rebuilder.offerRange(range, data);
            }
            if (mode == Mode.READ || chunk.getStripe() == null) {
                succeed(data);
                return;
            }
            rebuilder.verifyTransfer(chunk, location, data, 0, Callback.of(this::succeed, this::onCopyFailure));
        }

        private void onCopyFailure(Failure failure) {
            copyFailure = failure;
            startRebuild();
            finishIfExhausted();
        }

        private void startRebuild() {
            if (finished || rebuildStarted) {
                return;
            }
            rebuildStarted = true;
            rebuilder.rebuildRange(range, mode == Mode.READ, this::isNeeded, Callback.of(this::onRebuilt, failure -> {
                rebuildFailure = failure;
                readCopy();
                finishIfExhausted();
            }));
        }

        private void onRebuilt(Payload data) {
            if (!finished) {
                transfers.recordRebuild(chunk, roundStartWallNanos);
            }
            succeed(data);
        }

        private void succeed(Payload data) {
            if (finished) {
                data.release();
            } else {
                finished = true;
                callback.onSuccess(data);
            }
        }

        private void finishIfExhausted() {
            if (finished || copyFailure == null || rebuildFailure == null) {
                return;
            }
            finished = true;
            int rounds = conclusiveRounds + (mayRecover() ? 0 : 1);
            boolean expired = hasWaitedFor(MAX_LEASE_COUNT);
            if (chunk.isDeleted()) {
                callback.onFailure(chunk.createDeletedFailure());
            } else if (mode == Mode.MOVE || expired || rounds >= MAX_CONCLUSIVE_ROUNDS) {
                if (mode != Mode.MOVE && hasWaitedFor(1)) {
                    long nowNanos = context.getRunningNanos();
                    if (nowNanos - lastTimeoutNanos
                            >= context.settings.getLeaseDuration().toNanos()) {
                        firstTimeoutNanos = nowNanos;
                    }
                    lastTimeoutNanos = nowNanos;
                }
                callback.onFailure(new Failure(
                        Failure.Kind.UNAVAILABLE,
                        "Chunk " + chunk.getIndex() + " of file "
                                + chunk.getFile().getId() + " cannot be read (" + copyFailure.message()
                                + ") or rebuilt (" + rebuildFailure.message() + ")"));
            } else {
                context.schedule(RETRY_DELAY_NANOS, new Round(range, mode, startNanos, rounds, callback)::start);
            }
        }

        /** Returns whether a later round can succeed. A request that timed out proves nothing about its copy. */
        private boolean mayRecover() {
            List<Chunk> siblings = Rebuilder.listSiblings(chunk);
            return !siblings.isEmpty()
                    && (!isLost(chunk)
                            || (!Rebuilder.CORRUPT_SIBLING.equals(rebuildFailure)
                                    && siblings.stream().noneMatch(this::isLost)));
        }

        private boolean isLost(Chunk member) {
            if (!(member.getLocation() instanceof Location.Remote remote)) {
                return member.isDamaged();
            }
            RemoteHolder holder = holders.getOrCreate(remote.holder());
            // A mark stays until the repair, even if the disk returns. Only a holder that serves gets can confirm it.
            boolean confirmed = hasWaitedFor(1)
                    || !(holder.isUnreachableFor(0, context) || holder.wasOverloadedSince(roundStartNanos));
            return (member.isDamaged() && confirmed && !ledger.hasRecentAddressChange()) || isHolderDown(holder);
        }

        /** Up to a lease of the holder's outage may have been a partition of this node, followed by the holder's restart. */
        private boolean isHolderDown(RemoteHolder holder) {
            long leaseNanos = context.settings.getLeaseDuration().toNanos();
            // This read may have been queued behind the one that timed out, and must not add a second wait.
            boolean followsTimeout =
                    followsTimeout(holder, firstTimeoutNanos) || followsTimeout(holder, lastTimeoutNanos);
            return holder.isUnreachableFor(hasWaitedFor(1) || followsTimeout ? leaseNanos : 2 * leaseNanos, context);
        }

        private boolean followsTimeout(RemoteHolder holder, long timeoutNanos) {
            return startNanos >= timeoutNanos
                    && holder.isUnreachableFor(context.getRunningNanos() - timeoutNanos, context);
        }

        private boolean hasWaitedFor(int leaseCount) {
            return context.getRunningNanos() - startNanos
                    >= leaseCount * context.settings.getLeaseDuration().toNanos();
        }
    }
}

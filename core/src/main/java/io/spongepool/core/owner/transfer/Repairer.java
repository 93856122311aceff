package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.read.ChunkVerifier;
import io.spongepool.core.owner.read.Rebuilder;
import io.spongepool.core.owner.read.RepairAnnouncer;
import io.spongepool.core.owner.read.StoredRange;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.pool.RepairReserve;
import io.spongepool.core.status.Metric;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Restores the redundancy of stripes with a damaged member, or with one whose holder stays unreachable. */
public final class Repairer {
    private static final long SCAN_INTERVAL_NANOS = 500 * Durations.MILLISECOND;

    /** While tasks use the link, repair is guaranteed this fraction of it. */
    private static final int GUARANTEED_SHARE_DIVISOR = 12;

    /** In a partition the queue has every remote chunk, and a pass over all of it would delay lease renewals. */
    private static final int MAX_CANDIDATES_PER_TICK = 10_000;

    /** Replaces a longer repair delay while new chunks wait for the space that is reserved for the repair. */
    private static final long MAX_BLOCKING_DELAY_NANOS = 10 * Durations.SECOND;

    /** The repairs whose inputs the disks load in advance. */
    private static final int LOOKAHEAD_CHUNK_COUNT = 256;

    private final NodeContext context;
    private final RepairReserve reserve;
    private final HolderTable holders;
    private final CopyLedger ledger;
    private final Rebuilder rebuilder;
    private final Relocator relocator;
    private final ChunkVerifier verifier;
    private final RackSeparator rackSeparator;
    private final RepairAnnouncer announcer;
    private final Queue<Chunk> candidates = new ArrayDeque<>();

    /** The former candidates whose inputs are announced. */
    private final Queue<Chunk> queue = new ArrayDeque<>();

    private final ByteCounter repairBytes = new ByteCounter("repair buffers");
    private final ByteCounter readRepairBytes = new ByteCounter("read repair buffers");
    private long lastScanNanos = Durations.NEVER;
    private long lastTaskBytes;
    private long taskBytesPerTick;

    /** The bytes that repair may still fetch in this tick. */
    private long creditBytes;

    private int remainingCandidateCount;

    public Repairer(
            NodeContext context,
            RepairReserve reserve,
            HolderTable holders,
            CopyLedger ledger,
            Rebuilder rebuilder,
            Relocator relocator,
            ChunkVerifier verifier,
            RepairAnnouncer announcer) {
        this.announcer = announcer;
        this.context = context;
        this.reserve = reserve;
        this.holders = holders;
        this.ledger = ledger;
        this.rebuilder = rebuilder;
        this.relocator = relocator;
        this.verifier = verifier;
        this.rackSeparator = new RackSeparator(context, ledger, rebuilder, relocator);
    }

    public void onTick() {
        rackSeparator.onTick();
        remainingCandidateCount = MAX_CANDIDATES_PER_TICK;
        // Repair mostly receives, so it competes with tasks' reads and hardly with their writes.
        long taskBytes = context.metrics.get(Metric.READ_BYTES_TOTAL);
        taskBytesPerTick = Math.max(taskBytes - lastTaskBytes, taskBytesPerTick * 7 / 8);
        lastTaskBytes = taskBytes;
        long linkBytes = Durations.getBytesIn(NodeContext.TICK_NANOS, context.settings.getLinkBytesPerSecond());
        creditBytes = Math.min(0, creditBytes)
                + Math.max(1 + linkBytes / GUARANTEED_SHARE_DIVISOR, linkBytes - 2 * taskBytesPerTick);
        if (isIdle() && context.getNanos() - lastScanNanos >= SCAN_INTERVAL_NANOS) {
            lastScanNanos = context.getNanos();
            candidates.addAll(ledger.getDamagedChunks());
            candidates.addAll(ledger.getColocatedChunks());
            for (RemoteHolder holder : holders.getHolders()) {
                if (isOverdue(holder)) {
                    candidates.addAll(holder.getLease().getCopies().values());
                }
            }
        }
    }

    public void startRepairs() {
        while (creditBytes > 0 && hasBuffersForRepair() && refillQueue()) {
            Chunk chunk = queue.remove();
            if (needsRepair(chunk) && relocator.relocateChunk(chunk, Move.Purpose.REPAIR, repairBytes)) {
                creditBytes -= (long) chunk.getStoredLength()
                        * Rebuilder.listSiblings(chunk).size();
            }
        }
        if (isIdle()) {
            rackSeparator.startMoves();
        }
    }

    private boolean isIdle() {
        return candidates.isEmpty() && queue.isEmpty();
    }

    /** Adds repairable candidates once the queue is half empty, and returns whether it has any chunk. */
    private boolean refillQueue() {
        if (queue.size() <= LOOKAHEAD_CHUNK_COUNT / 2) {
            List<Chunk> chunks = new ArrayList<>();
            while (!candidates.isEmpty() && remainingCandidateCount > 0 && chunks.size() < LOOKAHEAD_CHUNK_COUNT / 2) {
                remainingCandidateCount--;
                Chunk chunk = candidates.remove();
                if (isRepairable(chunk)) {
                    chunks.add(chunk);
                }
            }
            announcer.announceInputs(chunks);
            queue.addAll(chunks);
        }
        return !queue.isEmpty();
    }

    /**
     * A repair holds a stripe of rebuild buffers while it fetches. Repairs are guaranteed half of those, and also use
     * the ones that tasks' reads leave free.
     */
    private boolean hasBuffersForRepair() {
        long limitBytes = relocator.getBufferLimitBytes();
        return repairBytes.get() < Math.max(1, limitBytes / context.settings.getStripeWidth())
                || (getBufferedBytes() < limitBytes / 2 && rebuilder.hasSpareBuffers());
    }

    private long getBufferedBytes() {
        return repairBytes.get() + readRepairBytes.get();
    }

    /**
     * Stores a chunk that a task's read has rebuilt. That needs no further fetch, so it does not wait for the repair
     * delay. Borrows {@code data}.
     */
    public void onRangeRead(StoredRange range, Payload data) {
        Chunk chunk = range.chunk();
        boolean missing = chunk.isDamaged() || isOnUnreachableHolder(chunk);
        if (range.isWholeChunk() && missing && getBufferedBytes() < relocator.getBufferLimitBytes()) {
            relocator.relocateChunk(
                    chunk,
                    Move.Purpose.REPAIR,
                    readRepairBytes,
                    callback -> verifyChunk(chunk, data.share(), callback));
        }
    }

    private void verifyChunk(Chunk chunk, Payload data, Callback<Payload> callback) {
        verifier.verifyChunk(chunk, data.share(), intact -> {
            if (intact) {
                callback.onSuccess(data);
            } else {
                data.release();
                callback.onFailure(Rebuilder.CORRUPT_SIBLING);
            }
        });
    }

    private boolean needsRepair(Chunk chunk) {
        return chunk.isDamaged()
                || ledger.getColocatedChunks().contains(chunk)
                || (chunk.getLocation() instanceof Location.Remote remote
                        && isOverdue(holders.getOrCreate(remote.holder())));
    }

    private boolean isRepairable(Chunk chunk) {
        if (!needsRepair(chunk)) {
            return false;
        }
        // A read error may have been transient, so a stripe with two damaged members is still tried now and then.
        return rebuilder.hasHealthySiblings(chunk)
                || (Rebuilder.listSiblings(chunk).stream().noneMatch(this::isOnUnreachableHolder)
                        && context.environment.random().nextInt(16) == 0);
    }

    private boolean isOnUnreachableHolder(Chunk chunk) {
        return chunk.getLocation() instanceof Location.Remote remote
                && holders.getOrCreate(remote.holder()).isUnreachable();
    }

    private boolean isOverdue(RemoteHolder holder) {
        long delayNanos = context.settings.getRepairDelay().toNanos();
        return holder.isUnreachableFor(
                reserve.isBlocking() ? Math.min(delayNanos, MAX_BLOCKING_DELAY_NANOS) : delayNanos, context);
    }
}

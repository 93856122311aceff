package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.placement.CapacitySweep;
import io.spongepool.core.owner.placement.Destination;
import io.spongepool.core.owner.placement.DestinationSelector;
import io.spongepool.core.owner.read.RangeFetcher;
import io.spongepool.core.owner.read.StoredRange;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.status.Metric;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Moves placed chunks: off a holder that asks for it, out of unsafe local slots, and for repair. */
public final class Relocator {
    private final NodeContext context;

    private final HolderTable holders;
    private final CopyLedger ledger;
    private final DestinationSelector selector;
    private final CapacitySweep sweep;
    private final RangeFetcher fetcher;
    private final Mover mover;
    private final Restager restager;
    private final Trigger progress;
    private final BlockedEvictions blockedEvictions;

    private final Set<Chunk> requestedEvictions = new LinkedHashSet<>();
    private final Set<Chunk> movingChunks = new HashSet<>();
    private final ByteCounter evictionBytes = new ByteCounter("eviction buffers");
    private final ByteCounter localEvictionBytes = new ByteCounter("local evictions");

    public Relocator(
            NodeContext context,
            HolderTable holders,
            CopyLedger ledger,
            DestinationSelector selector,
            CapacitySweep sweep,
            RangeFetcher fetcher,
            Mover mover,
            Restager restager,
            Trigger progress) {
        this.context = context;

        this.holders = holders;
        this.ledger = ledger;
        this.selector = selector;
        this.sweep = sweep;
        this.fetcher = fetcher;
        this.mover = mover;
        this.restager = restager;
        this.progress = progress;
        this.blockedEvictions = new BlockedEvictions(context, holders, sweep);
    }

    /** Returns the buffer budget of evictions, and separately that of repairs. */
    long getBufferLimitBytes() {
        return context.settings.getReadBufferBytes() / 4;
    }

    public void onEvict(RemoteHolder holder, List<Long> sequences) {
        for (long sequence : sequences) {
            Chunk chunk = holder.getLease().getCopies().get(sequence);
            if (chunk != null && !movingChunks.contains(chunk)) {
                requestedEvictions.add(chunk);
            }
        }
        progress.request();
    }

    public void startEvictions() {
        restager.startWrites();
        startRequestedEvictions();
        // A search for a destination is costly, so it ends at the first failure. Staging can still take chunks without
        // parity.
        boolean blocked = false;
        for (Chunk chunk : ledger.getMisplacedChunks()) {
            if (localEvictionBytes.get() >= getBufferLimitBytes()) {
                break;
            }
            if (!movingChunks.contains(chunk) && (!blocked || Restager.canRestage(chunk))) {
                blocked |= !relocateChunk(chunk, Move.Purpose.EVICTION, localEvictionBytes) && !tryRestageChunk(chunk);
            }
        }
    }

    /** Fetches, verifies and moves a chunk, or splits its stripe so that a later call can. Returns false if it is deleted, already moving or has no destination. */
    boolean relocateChunk(Chunk chunk, Move.Purpose purpose, ByteCounter buffers) {
        return relocateChunk(
                chunk,
                purpose,
                buffers,
                callback -> fetcher.fetchRange(StoredRange.ofWholeChunk(chunk), RangeFetcher.Mode.MOVE, callback));
    }

    /** The same with the verified bytes from {@code source}, which is called before this method returns or never. */
    boolean relocateChunk(Chunk chunk, Move.Purpose purpose, ByteCounter buffers, Consumer<Callback<Payload>> source) {
        if (chunk.isDeleted() || movingChunks.contains(chunk)) {
            return false;
        }
        if (selector.selectDestination(chunk, purpose) == Destination.Local.NO_SPACE) {
            Stripe stripe = chunk.getStripe();
            if (stripe != null) {
                sweep.requestSweep(chunk.getSlotBytes());
            }
            return stripe != null && mustLeave(chunk, purpose) && trySplitStripe(stripe, purpose, buffers);
        }
        Callback<Move> completion = trackMove(chunk, purpose, buffers);
        source.accept(Callback.of(data -> mover.moveChunk(chunk, purpose, data, completion), completion::onFailure));
        return true;
    }

    /** A holder that only reclaims its memory can write the chunk to its own disk instead. */
    private boolean mustLeave(Chunk chunk, Move.Purpose purpose) {
        return purpose != Move.Purpose.EVICTION
                || (chunk.getLocation() instanceof Location.Remote remote
                        && holders.getOrCreate(remote.holder()).getLoad().diskFreeBytes() == 0);
    }

    private boolean trySplitStripe(Stripe stripe, Move.Purpose purpose, ByteCounter buffers) {
        List<Chunk> members = stripe.getMembers();
        int slotBytes = stripe.getParity().getSlotBytes();
        int width = selector.getMovableWidth(slotBytes, purpose);
        if (!sweep.hasRecentResult()
                || width == 0
                || width >= stripe.getDataChunks().size()
                || members.stream().anyMatch(movingChunks::contains)
                || !context.environment.metadataLog().canGrow()) {
            return false;
        }
        Runnable finish = markMoving(members, (long) slotBytes * members.size(), buffers);
        Callback<Stripe> completion = Callback.of(unused -> finish.run(), failure -> finish.run());
        new StripeSplit(context, ledger, fetcher, mover, stripe, purpose, completion).start(width);
        return true;
    }

    /** Returns the task that ends the moves of {@code chunks}. */
    private Runnable markMoving(List<Chunk> chunks, long bytes, ByteCounter buffers) {
        movingChunks.addAll(chunks);
        buffers.add(bytes);
        return () -> {
            chunks.forEach(movingChunks::remove);
            buffers.subtract(bytes);
            progress.request();
        };
    }

    private boolean tryRestageChunk(Chunk chunk) {
        boolean possible = Restager.canRestage(chunk);
        if (possible) {
            restager.restageChunk(chunk, trackMove(chunk, Move.Purpose.EVICTION, localEvictionBytes));
        }
        return possible;
    }

    /** Counts {@code chunk} as moving, and returns the callback that ends that. */
    private <T> Callback<T> trackMove(Chunk chunk, Move.Purpose purpose, ByteCounter buffers) {
        int storedLength = chunk.getStoredLength();
        Runnable finish = markMoving(List.of(chunk), chunk.getSlotBytes(), buffers);
        return Callback.of(
                result -> {
                    requestedEvictions.remove(chunk);
                    if (purpose == Move.Purpose.REPAIR) {
                        context.metrics.increment(Metric.REPAIRED_CHUNKS_TOTAL);
                    } else {
                        context.metrics.add(Metric.MOVED_BYTES_TOTAL, storedLength);
                    }
                    finish.run();
                },
                failure -> {
                    // An unreadable chunk would otherwise be tried forever.
                    if (failure.kind() != Failure.Kind.NO_SPACE) {
                        ledger.getMisplacedChunks().remove(chunk);
                    }
                    finish.run();
                });
    }

    /** A chunk that cannot move now is dropped from the queue, since its holder asks again. */
    private void startRequestedEvictions() {
        while (!requestedEvictions.isEmpty() && evictionBytes.get() < getBufferLimitBytes()) {
            Chunk chunk = requestedEvictions.iterator().next();
            requestedEvictions.remove(chunk);
            Location source = chunk.getLocation();
            boolean moving = movingChunks.contains(chunk) || relocateChunk(chunk, Move.Purpose.EVICTION, evictionBytes);
            if (source instanceof Location.Remote remote) {
                blockedEvictions.recordAttempt(remote.holder(), moving || !mustLeave(chunk, Move.Purpose.EVICTION));
            }
        }
    }
}

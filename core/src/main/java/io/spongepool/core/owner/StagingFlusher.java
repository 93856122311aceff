package io.spongepool.core.owner;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.Location;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Empties staging: takes ready chunks from sessions and files in turn, and starts their moves. */
final class StagingFlusher {
    private static final long MAX_BATCH_DELAY_NANOS = 20 * Durations.MILLISECOND;

    private final NodeContext context;
    private final CopyLedger ledger;
    private final WorkingSet workingSet;
    private final Mover mover;
    private final TierPolicy policy;
    private final Trigger progress;
    private final Set<Session> flushableSessions = new LinkedHashSet<>();

    /** The ready chunks that make a file flushable: a full stripe, if staging holds a few of those. */
    private final int flushChunkCount;

    private final ByteCounter flushingBytes = new ByteCounter("placements");
    private long lastFlushNanos = Durations.NEVER;
    private int placementCount;
    private int unplaceableSlotBytes;

    StagingFlusher(
            NodeContext context,
            CopyLedger ledger,
            WorkingSet workingSet,
            Mover mover,
            TierPolicy policy,
            Trigger progress) {
        this.context = context;
        this.ledger = ledger;
        this.workingSet = workingSet;
        this.mover = mover;
        this.policy = policy;
        this.progress = progress;
        CoreSettings settings = context.settings;
        this.flushChunkCount = (int) Math.max(
                1, Math.min(settings.getStripeWidth(), settings.getStagingBytes() / (2L * settings.getChunkBytes())));
    }

    /** Returns the slot size for which no known tier has space, or 0 while staging can still make progress. */
    int getUnplaceableSlotBytes() {
        return placementCount == 0 ? unplaceableSlotBytes : 0;
    }

    /** Takes note of new staged bytes in {@code file}. */
    void onStaged(OwnedFile file) {
        while (!file.readyChunks.isEmpty() && policy.fitsLocalMemory(file.readyChunks.element())) {
            placeInLocalMemory(file.readyChunks.remove());
        }
        if (file.chunks.size() > 2 * context.settings.getStripeWidth()) {
            // Opens the connections while local memory fills.
            workingSet.markActive();
        }
        classifyFile(file);
    }

    void onDeleted(OwnedFile file) {
        file.readyChunks.clear();
        file.tail = null;
        classifyFile(file);
    }

    /** Starts the placements that have room. Under {@code pressure}, partial stripes are flushed too. */
    void flushStaging(boolean pressure) {
        // Tiny files are placed in batches, which share thread wake-ups and socket writes.
        if (!pressure
                && ledger.stagedBytes.get() - flushingBytes.get() < context.settings.getChunkBytes()
                && context.getNanos() - lastFlushNanos < MAX_BATCH_DELAY_NANOS) {
            return;
        }
        lastFlushNanos = context.getNanos();
        flushReadyFiles();
        while (pressure && forcePartialStripes()) {
            flushReadyFiles();
        }
    }

    private void flushReadyFiles() {
        unplaceableSlotBytes = 0;
        if (flushableSessions.isEmpty()) {
            return;
        }
        boolean waiting = false;
        Queue<Session> sessions = new ArrayDeque<>(flushableSessions);
        while (!sessions.isEmpty()) {
            Session session = sessions.remove();
            TierPolicy.Action action =
                    placeNext(session.flushableFiles.iterator().next());
            waiting |= action == TierPolicy.Action.WAIT;
            if (action != TierPolicy.Action.WAIT
                    && action != TierPolicy.Action.NO_SPACE
                    && flushableSessions.remove(session)) {
                flushableSessions.add(session);
                sessions.add(session);
            }
        }
        unplaceableSlotBytes = waiting ? 0 : unplaceableSlotBytes;
    }

    private boolean forcePartialStripes() {
        boolean forced = false;
        for (Session session : ledger.getStagingSessions()) {
            boolean stalled = placementCount == 0 && flushableSessions.isEmpty();
            boolean overShare =
                    session.stagedBytes.get() - session.flushingBytes.get() > ledger.getStagingShareBytes() * 3 / 4;
            if (session.flushableFiles.isEmpty() && (stalled || overShare)) {
                forced |= forceOldestFile(session);
            }
        }
        return forced;
    }

    private boolean forceOldestFile(Session session) {
        for (OwnedFile file : session.bufferingFiles) {
            if (file.writes.isEmpty()) {
                file.closeTail();
                file.flushOffset = file.length;
                classifyFile(file);
                return true;
            }
        }
        return false;
    }

    private void classifyFile(OwnedFile file) {
        Session session = file.session;
        Chunk first = file.readyChunks.peek();
        boolean flushable = first != null
                && (file.isSealed() || file.readyChunks.size() >= flushChunkCount || first.offset < file.flushOffset);
        setMembership(session.flushableFiles, file, flushable);
        setMembership(session.bufferingFiles, file, !flushable && (first != null || file.tail != null));
        setMembership(flushableSessions, session, !session.flushableFiles.isEmpty());
    }

    private static <T> void setMembership(Set<T> set, T element, boolean member) {
        if (member) {
            set.add(element);
        } else {
            set.remove(element);
        }
    }

    private TierPolicy.Action placeNext(OwnedFile file) {
        int slotBytes = 0;
        Iterator<Chunk> chunks = file.readyChunks.iterator();
        for (int count = 0; count < context.settings.getStripeWidth() && chunks.hasNext(); count++) {
            slotBytes = Math.max(slotBytes, chunks.next().getSlotBytes());
        }
        TierPolicy.Decision decision = policy.decidePlacement(file.readyChunks.element(), slotBytes);
        switch (decision.action()) {
            case LOCAL_MEMORY -> placeInLocalMemory(file.readyChunks.remove());
            case LOCAL_DISK -> copyLocally(file.readyChunks.remove(), Move.Purpose.LOCAL_PLACEMENT);
            case STRIPE -> placeStripe(file, decision.width());
            case NO_SPACE, WAIT -> {
                unplaceableSlotBytes = slotBytes;
                return decision.action();
            }
        }
        file.session.flushableFiles.remove(file);
        classifyFile(file);
        return decision.action();
    }

    private void placeInLocalMemory(Chunk chunk) {
        if (chunk.getStagingSlot().capacity() == chunk.getSlotBytes()) {
            ledger.commitInPlace(
                    chunk, new Location.LocalMemory(chunk.getStagingSlot().address(), chunk.getSlotBytes()));
        } else {
            copyLocally(chunk, Move.Purpose.COMPACTION);
        }
    }

    private void copyLocally(Chunk chunk, Move.Purpose purpose) {
        int diskBytes = purpose == Move.Purpose.LOCAL_PLACEMENT ? chunk.getSlotBytes() : 0;
        policy.localPlacementBytes.add(diskBytes);
        Callback<Move> completion =
                trackPlacement(List.of(chunk), () -> policy.localPlacementBytes.subtract(diskBytes));
        context.environment
                .localMemory()
                .read(
                        chunk.getStagingSlot().address(),
                        0,
                        chunk.length,
                        Callback.of(data -> mover.moveChunk(chunk, purpose, data, completion), completion::onFailure));
    }

    private void placeStripe(OwnedFile file, int width) {
        List<Chunk> chunks = new ArrayList<>(width);
        long totalLength = 0;
        while (chunks.size() < width && !file.readyChunks.isEmpty()) {
            totalLength += file.readyChunks.element().length;
            chunks.add(file.readyChunks.remove());
        }
        long bytes = totalLength;
        policy.window.onStart(bytes);
        Callback<Stripe> completion = trackPlacement(chunks, () -> policy.window.onFinish(bytes));
        new StripePlacement(context, mover, chunks, Callback.of(completion::onSuccess, failure -> {
                    if (!file.isDeleted()) {
                        policy.recordStripeAbort();
                    }
                    completion.onFailure(failure);
                }))
                .start();
    }

    /** Counts {@code chunks} as being placed, and returns the callback that ends that. A failure requeues them. */
    private <T> Callback<T> trackPlacement(List<Chunk> chunks, Runnable onFinish) {
        OwnedFile file = chunks.get(0).file;
        long totalCapacity = 0;
        for (Chunk chunk : chunks) {
            totalCapacity += chunk.getStagingSlot().capacity();
        }
        long stagedBytes = totalCapacity;
        placementCount++;
        flushingBytes.add(stagedBytes);
        file.session.flushingBytes.add(stagedBytes);
        Runnable finish = () -> {
            placementCount--;
            flushingBytes.subtract(stagedBytes);
            file.session.flushingBytes.subtract(stagedBytes);
            onFinish.run();
            progress.request();
        };
        return Callback.of(result -> finish.run(), failure -> {
            finish.run();
            if (!file.isDeleted()) {
                for (int index = chunks.size() - 1; index >= 0; index--) {
                    file.readyChunks.addFirst(chunks.get(index));
                }
                classifyFile(file);
            }
        });
    }
}

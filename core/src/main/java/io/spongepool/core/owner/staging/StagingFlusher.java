package io.spongepool.core.owner.staging;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.placement.PlacementPlanner;
import io.spongepool.core.owner.placement.PlacementState;
import io.spongepool.core.owner.placement.StripeWindow;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.owner.transfer.Mover;
import io.spongepool.core.owner.transfer.StripePlacement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;

/** Empties staging: takes ready chunks from sessions and files in turn, and starts their moves. */
public final class StagingFlusher {
    private static final long MAX_BATCH_DELAY_NANOS = 20 * Durations.MILLISECOND;
    /** How long after a stripe the next ones may wait for a full batch. */
    private static final long MAX_STRIPE_DELAY_NANOS = 100 * Durations.MILLISECOND;
    /** This many files are a batch whatever their lengths, which bounds the work of counting. */
    private static final int MAX_BATCH_FILE_COUNT = 64;

    private final NodeContext context;
    private final CopyLedger ledger;

    private final WorkingSet workingSet;
    private final Mover mover;
    private final PlacementState placement;
    private final Trigger progress;
    private final TailSplitter splitter;
    private final Set<Session> flushableSessions = new LinkedHashSet<>();

    /** The ready chunks that make a file flushable: a full stripe, if staging holds a few of those. */
    private final int flushChunkCount;

    private final ByteCounter flushingBytes = new ByteCounter("placements");
    private long lastFlushNanos = Durations.NEVER;
    private long lastStripeNanos = Durations.NEVER;
    private int placementCount;
    private int remainingTaskPlacementCount;
    private int unplaceableSlotBytes;

    public StagingFlusher(
            NodeContext context,
            CopyLedger ledger,
            WorkingSet workingSet,
            Mover mover,
            PlacementState placement,
            Trigger progress) {
        this.context = context;
        this.ledger = ledger;

        this.workingSet = workingSet;
        this.mover = mover;
        this.placement = placement;
        this.progress = progress;
        this.splitter = new TailSplitter(context, ledger);
        CoreSettings settings = context.settings;
        this.flushChunkCount = (int) Math.max(
                1, Math.min(settings.getStripeWidth(), settings.getStagingBytes() / (2L * settings.getChunkBytes())));
    }

    /** Returns the slot size for which no known tier has space, or 0 while staging can still make progress. */
    public int getUnplaceableSlotBytes() {
        return placementCount == 0 ? unplaceableSlotBytes : 0;
    }

    /** Takes note of new staged bytes in {@code file}. */
    public void onStaged(OwnedFile file) {

        if (file.getChunks().size() > 2 * context.settings.getStripeWidth()) {
            // Opens the connections while local memory fills.
            workingSet.markActive();
        }
        classifyFile(file);
    }

    public void onDeleted(OwnedFile file) {
        file.discardReadyChunks();
        classifyFile(file);
    }

    /** Starts the placements that have room. Under {@code pressure}, partial stripes are flushed too. */
    public void flushStaging(boolean pressure) {
        for (Chunk chunk = ledger.restageNextChunk(); chunk != null; chunk = ledger.restageNextChunk()) {
            chunk.getFile().getReadyChunks().add(chunk);
            chunk.getFile().setFlushOffset(chunk.getFile().getLength());
            classifyFile(chunk.getFile());
        }
        // Tiny files are placed in batches, which share thread wake-ups and socket writes.
        if (!pressure
                && ledger.getStagedBytes().get() - flushingBytes.get() < context.settings.getChunkBytes()
                && context.getNanos() - lastFlushNanos < MAX_BATCH_DELAY_NANOS) {
            return;
        }
        if (isWaitingForBatch(pressure)) {
            return;
        }
        lastFlushNanos = context.getNanos();
        remainingTaskPlacementCount = NodeContext.MAX_OPERATIONS_PER_TASK;
        flushReadyFiles(pressure);
        while (pressure && remainingTaskPlacementCount > 0 && forcePartialStripes()) {
            flushReadyFiles(pressure);
        }
        if (remainingTaskPlacementCount <= 0) {
            lastFlushNanos = Durations.NEVER;
            progress.request();
        }
        placement.getWindow().closeBatch();
    }

    /** Returns whether the ready chunks should wait until they fill a batch of stripes. */
    private boolean isWaitingForBatch(boolean pressure) {
        StripeWindow window = placement.getWindow();
        long missingBytes = window.getBatchBytes();
        if (window.hasOpenBatch()
                || context.getNanos() - lastStripeNanos >= MAX_STRIPE_DELAY_NANOS
                || (pressure && window.getInFlightBytes() < missingBytes)) {
            return false;
        }
        int fileCount = 0;
        for (Session session : flushableSessions) {
            for (OwnedFile file : session.getFlushableFiles()) {
                missingBytes -= file.getReadyChunks().getLast().getEndOffset()
                        - file.getReadyChunks().getFirst().getOffset();
                if (missingBytes <= 0 || ++fileCount == MAX_BATCH_FILE_COUNT) {
                    return false;
                }
            }
        }
        return missingBytes > 0;
    }

    private void flushReadyFiles(boolean pressure) {
        unplaceableSlotBytes = 0;
        if (flushableSessions.isEmpty()) {
            return;
        }
        boolean waiting = false;
        Queue<Session> sessions = new ArrayDeque<>(flushableSessions);
        while (!sessions.isEmpty()) {
            Session session = sessions.remove();
            PlacementPlanner.Action action =
                    placeNext(session.getFlushableFiles().iterator().next());
            waiting |= action == PlacementPlanner.Action.WAIT;
            boolean placed = action != PlacementPlanner.Action.WAIT && action != PlacementPlanner.Action.NO_SPACE;
            remainingTaskPlacementCount -= placed ? 1 : 0;
            if (placed && flushableSessions.remove(session)) {
                flushableSessions.add(session);
                if (remainingTaskPlacementCount > 0) {
                    sessions.add(session);
                }
            }
            if (action == PlacementPlanner.Action.STRIPE && isWaitingForBatch(pressure)) {
                break;
            }
        }
        unplaceableSlotBytes = waiting ? 0 : unplaceableSlotBytes;
    }

    private boolean forcePartialStripes() {
        boolean forced = false;
        for (Session session : ledger.getStagingSessions()) {
            boolean stalled = placementCount == 0 && flushableSessions.isEmpty();
            boolean overShare =
                    session.getStagedBytes().get() - session.getFlushingBytes().get()
                            > ledger.getStagingShareBytes() * 3 / 4;
            if (session.getFlushableFiles().isEmpty() && (stalled || overShare)) {
                forced |= forceNextFile(session);
            }
        }
        return forced;
    }

    /**
     * Sweeps over the files in the order of their ids, in which they are usually read. Consecutive files' short chunks are
     * then adjacent on each disk, and share a seek. See journal/design/many-open-writers.md.
     */
    private boolean forceNextFile(Session session) {
        NavigableMap<Long, OwnedFile> files = session.getBufferingFiles();
        long lastId = session.getLastForcedFileId();
        return forceFirstFile(files.tailMap(lastId, false).values())
                || forceFirstFile(files.headMap(lastId, true).values());
    }

    private boolean forceFirstFile(Collection<OwnedFile> files) {
        for (OwnedFile file : files) {
            if (!file.isAppending()) {
                file.getSession().setLastForcedFileId(file.getId());
                file.closeTail();
                file.setFlushOffset(file.getLength());
                classifyFile(file);
                return true;
            }
        }
        return false;
    }

    private void classifyFile(OwnedFile file) {
        Session session = file.getSession();
        Chunk first = file.getReadyChunks().peek();
        boolean flushable = first != null
                && (file.isSealed()
                        || file.getReadyChunks().size() >= flushChunkCount
                        || first.getOffset() < file.getFlushOffset());
        setMembership(session.getFlushableFiles(), file, flushable);
        if (!flushable && (first != null || file.getTail() != null)) {
            session.getBufferingFiles().put(file.getId(), file);
        } else {
            session.getBufferingFiles().remove(file.getId(), file);
        }
        setMembership(flushableSessions, session, !session.getFlushableFiles().isEmpty());
    }

    private static <T> void setMembership(Set<T> set, T element, boolean member) {
        if (member) {
            set.add(element);
        } else {
            set.remove(element);
        }
    }

    private PlacementPlanner.Action placeNext(OwnedFile file) {
        int slotBytes = 0;
        Iterator<Chunk> chunks = file.getReadyChunks().iterator();
        for (int count = 0; count < context.settings.getStripeWidth() && chunks.hasNext(); count++) {
            slotBytes = Math.max(slotBytes, chunks.next().getSlotBytes());
        }
        PlacementState.Decision decision =
                placement.decidePlacement(file.getReadyChunks().element(), slotBytes);
        switch (decision.action()) {
            case LOCAL, LOCAL_WITH_CLEAN_COPY ->
                placeLocally(file.getReadyChunks().remove(), decision);
            case STRIPE -> placeStripe(file, decision.width());
            case NO_SPACE, WAIT -> {
                unplaceableSlotBytes = slotBytes;
                return decision.action();
            }
        }
        // Each file has its own local stream. If a sealed file alternated with the next one, the disk would seek.
        if (!file.isSealed() || decision.action() == PlacementPlanner.Action.STRIPE) {
            file.getSession().getFlushableFiles().remove(file);
        }
        classifyFile(file);
        return decision.action();
    }

    private void placeLocally(Chunk chunk, PlacementState.Decision decision) {
        Move.Purpose purpose =
                decision.inMemory() ? Move.Purpose.LOCAL_MEMORY_PLACEMENT : Move.Purpose.LOCAL_DISK_PLACEMENT;
        // Encoding changes the chunk's slot size.
        int slotBytes = chunk.getSlotBytes();
        placement.addLocalPlacementBytes(slotBytes);
        mover.placeLocally(
                chunk,
                purpose,
                decision.action() == PlacementPlanner.Action.LOCAL_WITH_CLEAN_COPY,
                trackPlacement(List.of(chunk), () -> placement.addLocalPlacementBytes(-slotBytes)));
    }

    private void placeStripe(OwnedFile file, int width) {
        splitter.splitIfNarrow(file, width);
        List<Chunk> chunks = new ArrayList<>(width);
        long totalLength = 0;
        while (chunks.size() < width && !file.getReadyChunks().isEmpty()) {
            totalLength += file.getReadyChunks().element().getLength();
            chunks.add(file.getReadyChunks().remove());
        }
        long bytes = totalLength;
        placement.getWindow().onStart(bytes, width);
        lastStripeNanos = context.getNanos();
        Callback<Stripe> completion = trackPlacement(
                chunks,
                () -> placement
                        .getWindow()
                        .onFinish(
                                bytes,
                                chunks.stream()
                                        .mapToLong(Chunk::getStoredLength)
                                        .sum()));
        new StripePlacement(mover, chunks, Callback.of(completion::onSuccess, failure -> {
                    if (!file.isDeleted()) {
                        placement.recordStripeAbort();
                    }
                    completion.onFailure(failure);
                }))
                .start();
    }

    /** Counts {@code chunks} as being placed, and returns the callback that ends that. A failure requeues them. */
    private <T> Callback<T> trackPlacement(List<Chunk> chunks, Runnable onFinish) {
        OwnedFile file = chunks.get(0).getFile();
        long totalCapacity = 0;
        for (Chunk chunk : chunks) {
            totalCapacity += chunk.getStagingSlot().capacity();
        }
        long stagedBytes = totalCapacity;
        placementCount++;
        flushingBytes.add(stagedBytes);
        file.getSession().getFlushingBytes().add(stagedBytes);
        Runnable finish = () -> {
            placementCount--;
            file.recordPlacement(context.getNanos());
            flushingBytes.subtract(stagedBytes);
            file.getSession().getFlushingBytes().subtract(stagedBytes);
            onFinish.run();
            progress.request();
        };
        return Callback.of(result -> finish.run(), failure -> {
            finish.run();
            if (!file.isDeleted()) {
                for (int index = chunks.size() - 1; index >= 0; index--) {
                    file.getReadyChunks().addFirst(chunks.get(index));
                }
                classifyFile(file);
            }
        });
    }
}

package io.spongepool.core.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles.Range;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the missing ones of the slots that readers have announced, before they are read. A device serves one reader at
 * a time, so that its merge runs at full speed and reads the pages before the kernel evicts them again. See
 * journal/design/announced-reads.md.
 */
final class Preloader {
    /** Loaded slots may occupy spare pool memory, which a reclaim must return within 120 s. */
    private static final long MAX_IDLE_NANOS = 90 * Durations.SECOND;

    /** Turns are sized by the write rate, so on a disk that has become slow they would keep a read waiting for long. */
    private static final long MAX_TURN_NANOS = 500 * Durations.MILLISECOND;

    /** Slots up to this length are usually the pieces of many files that were written at once. */
    private static final int MAX_DEFERRED_SLOT_BYTES = 64 << 10;

    private static final Comparator<Slot> LOAD_ORDER = Comparator.<Slot>comparingLong(slot -> slot.announcementNumber)
            .thenComparingLong(slot -> slot.chunkFile.id)
            .thenComparingInt(slot -> slot.range.offset());

    /** Waiting reads go first, oldest first. Readers of one rank take turns by the age of their announcements. */
    private static final Comparator<Reader> READER_ORDER = Comparator.comparingLong(Reader::getWaitStartNanos)
            .thenComparingLong(reader -> reader.rank)
            .thenComparing(Reader::getNextSlot, LOAD_ORDER);

    private enum State {
        CACHED,
        QUEUED,
        LOADING
    }

    /** No read waits for the slots of an {@code optional} reader, which has another source. */
    private record ReaderKey(long readerId, DeviceScheduler device, boolean optional) {}

    /** The slots of one reader on one device. */
    private static final class Reader {
        final ReaderKey key;
        final NavigableSet<Slot> queuedSlots = new TreeSet<>(LOAD_ORDER);

        /** The queued slots for which a read waits, oldest first. */
        final Set<Slot> awaitedSlots = new LinkedHashSet<>();

        long rank;
        int slotCount;

        Reader(ReaderKey key) {
            this.key = key;
        }

        long getWaitStartNanos() {
            return awaitedSlots.isEmpty() ? Long.MAX_VALUE : getNextSlot().waitStartNanos;
        }

        Slot getNextSlot() {
            return awaitedSlots.isEmpty()
                    ? queuedSlots.first()
                    : awaitedSlots.iterator().next();
        }
    }

    private static final class Slot {
        final ChunkFile chunkFile;
        final Range range;
        final Reader reader;
        final long announcementNumber;
        final long announcementNanos;
        final List<Runnable> waiters = new ArrayList<>(0);
        State state = State.CACHED;
        long waitStartNanos;

        /** Whether it counts toward {@link Preloader#getBytes}. A pooled slot is counted as pool memory. */
        boolean charged;

        Slot(ChunkFile chunkFile, Range range, Reader reader, long announcementNumber, long announcementNanos) {
            this.chunkFile = chunkFile;
            this.range = range;
            this.reader = reader;
            this.announcementNumber = announcementNumber;
            this.announcementNanos = announcementNanos;
        }

        boolean isOptional() {
            return reader.key.optional();
        }
    }

    /** Loads a slot and the queued ones that follow it without a gap. */
    private final class Extent implements Turn {
        private final ChunkFile chunkFile;
        private final Kind kind;
        private final long startNanos = context.getNanos();
        private int nextOffset;

        Extent(Slot first) {
            chunkFile = first.chunkFile;
            Kind requiredKind = first.reader.rank > DiskStore.LOCAL_READER_RANK ? Kind.MERGE_READ : Kind.READ;
            kind = first.isOptional() ? Kind.EARLY_READ : requiredKind;
            nextOffset = first.range.offset();
        }

        @Override
        public Kind getKind() {
            return kind;
        }

        @Override
        public int submitPiece(int maxBytes, IntConsumer onComplete) {
            if (context.getNanos() - startNanos > MAX_TURN_NANOS) {
                return 0;
            }
            int offset = nextOffset;
            List<Slot> slots = new ArrayList<>();
            for (Slot slot = findSlot(chunkFile, offset);
                    slot != null
                            && slot.state == State.QUEUED
                            && slot.isOptional() == kind.isEarly()
                            && (slots.isEmpty() || slot.range.getEnd() - offset <= maxBytes);
                    slot = findSlot(chunkFile, nextOffset)) {
                setState(slot, State.LOADING);
                slots.add(slot);
                nextOffset = slot.range.getEnd();
            }
            Range piece = new Range(offset, nextOffset - offset);
            if (!slots.isEmpty()) {
                context.dropper.keepRange(chunkFile, piece);
                // The reads report an error in their own ranges.
                Runnable finishPiece = () -> {
                    slots.forEach(Preloader.this::finishLoad);
                    onComplete.accept(piece.length());
                };
                chunkFile.volume.loads.<Boolean>runCall(
                        callback -> chunkFile.volume.files.load(chunkFile.id, piece, callback),
                        Callback.of(unused -> finishPiece.run(), failure -> {
                            finishPiece.run();
                            slots.forEach(slot -> cancelOptionalSlot(chunkFile, slot.range));
                        }));
            }
            return piece.length();
        }
    }

    private final DiskContext context;
    private final Map<ChunkFile, NavigableMap<Integer, Slot>> slotsByChunkFile = new LinkedHashMap<>();
    private final Map<ReaderKey, Reader> readers = new LinkedHashMap<>();
    private final Set<ChunkFile> checkingChunkFiles = new HashSet<>();
    private final DeferredSlots deferredSlots = new DeferredSlots();
    private long limitBytes;
    private long chargedBytes;
    private long announcementCount;

    Preloader(DiskContext context) {
        this.context = context;
    }

    /** Returns the page cache beyond the pool that announced slots occupy, including those that are still queued. */
    long getBytes() {
        return chargedBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** With {@code releaseExcess}, the pages above the limit are released at once, and not as they are read. */
    void setLimit(long bytes, boolean releaseExcess) {
        limitBytes = bytes;
        if (releaseExcess && chargedBytes > limitBytes) {
            for (Slot slot : listSlots().stream().sorted(LOAD_ORDER.reversed()).toList()) {
                if (slot.charged && chargedBytes > limitBytes) {
                    releaseSlot(slot);
                }
            }
        }
    }

    /** Starts an announcement. Earlier ones are loaded first, and the slots of one in disk order. */
    void startAnnouncement() {
        announcementCount++;
    }

    /** A short slot that does not fit in the limit waits for room, and a long one is left to {@link ReadAhead}. */
    void addSlot(ChunkFile chunkFile, Range range, long readerId, long rank) {
        if (range.length() <= MAX_DEFERRED_SLOT_BYTES
                && rank != DiskStore.OPTIONAL_READER_RANK
                && (chargedBytes + range.length() > limitBytes || deferredSlots.hasReader(readerId))
                && !chunkFile.pooledRanges.contains(range)
                && !isAnnounced(chunkFile, range)) {
            deferredSlots.addSlot(new DeferredSlots.Slot(chunkFile, range, readerId, rank));
        } else {
            admitSlot(chunkFile, range, readerId, rank);
        }
    }

    /** Waits until half of the limit is free, so that the slots of one batch have many neighbors on the disk. */
    private void admitDeferredSlots() {
        if (!deferredSlots.isEmpty() && chargedBytes <= limitBytes / 2) {
            startAnnouncement();
            deferredSlots.takeSlots(
                    limitBytes - chargedBytes,
                    slot -> admitSlot(slot.chunkFile(), slot.range(), slot.readerId(), slot.rank()));
        }
    }

    private void admitSlot(ChunkFile chunkFile, Range range, long readerId, long rank) {
        boolean optional = rank == DiskStore.OPTIONAL_READER_RANK;
        if (!optional) {
            releaseIfOptionalAndQueued(chunkFile, range);
        }
        if (findSlot(chunkFile, range.offset()) != null
                || !chunkFile.located
                || context.readAhead.hasWindow(chunkFile, range)) {
            return;
        }
        Reader reader =
                readers.computeIfAbsent(new ReaderKey(readerId, chunkFile.volume.device, optional), Reader::new);
        reader.rank = rank;
        reader.slotCount++;
        Slot slot = new Slot(chunkFile, range, reader, announcementCount, context.getNanos());
        slotsByChunkFile.computeIfAbsent(chunkFile, unused -> new TreeMap<>()).put(range.offset(), slot);
        if (!chunkFile.pooledRanges.contains(range) && !context.readAhead.isRetained(chunkFile, range)) {
            queueSlot(slot);
        }
    }

    boolean isAnnounced(ChunkFile chunkFile, Range range) {
        return findSlot(chunkFile, range.offset()) != null;
    }

    boolean isLoaded(ChunkFile chunkFile, Range range) {
        Slot slot = findSlot(chunkFile, range.offset());
        return slot != null && slot.state == State.CACHED;
    }

    /** Runs {@code waiter} once the slot is not waiting for its load, which may be at once. */
    void waitForLoad(ChunkFile chunkFile, Range range, Runnable waiter) {
        releaseIfOptionalAndQueued(chunkFile, range);
        Slot slot = findSlot(chunkFile, range.offset());
        if (slot == null || slot.state == State.CACHED) {
            waiter.run();
            return;
        }
        slot.waiters.add(waiter);
        if (slot.state == State.QUEUED && slot.reader.awaitedSlots.add(slot)) {
            slot.waitStartNanos = context.getNanos();
            slot.reader.key.device().requestDispatch();
        }
    }

    /** Takes note that the kernel or the node has evicted a slot. */
    void onEviction(ChunkFile chunkFile, Range range) {
        Slot slot = findSlot(chunkFile, range.offset());
        if (slot == null
                || slot.state == State.LOADING
                || context.discardableCache.hasCopy(chunkFile.getAddress(range))) {
            return;
        }
        if (slot.isOptional()) {
            releaseSlot(slot);
        } else {
            queueSlot(slot);
        }
    }

    /** Like {@link #finishSlot}, for a slot that was read. Its reader then needs the next ones. */
    void finishRead(ChunkFile chunkFile, Range range) {
        finishSlot(chunkFile, range);
        admitDeferredSlots();
    }

    /** Forgets a slot that was read to its end or freed, and releases the pages that were loaded for it. */
    void finishSlot(ChunkFile chunkFile, Range range) {
        deferredSlots.removeSlot(chunkFile.getAddress(range));
        Slot slot = findSlot(chunkFile, range.offset());
        if (slot != null) {
            releaseSlot(slot);
        }
    }

    /** Like {@link #finishSlot}, but a required slot stays. */
    void cancelOptionalSlot(ChunkFile chunkFile, Range range) {
        Slot slot = findSlot(chunkFile, range.offset());
        if (slot != null && slot.isOptional()) {
            releaseSlot(slot);
        }
    }

    boolean hasQueuedSlots(DeviceScheduler device) {
        return findNextReader(device, false) != null;
    }

    boolean hasAwaitedSlots(DeviceScheduler device) {
        Reader reader = findNextReader(device, false);
        return reader != null && !reader.awaitedSlots.isEmpty();
    }

    /** Requires {@link #hasQueuedSlots}. */
    Turn startTurn(DeviceScheduler device) {
        return new Extent(requireNonNull(findNextReader(device, false)).getNextSlot());
    }

    /** Returns the next extent of optional slots, or else that of the {@link ReadAhead}, for a device that is idle. */
    @Nullable
    Turn startEarlyTurn(DeviceScheduler device) {
        Reader reader = findNextReader(device, true);
        return reader == null ? context.readAhead.startEarlyTurn(device) : new Extent(reader.getNextSlot());
    }

    void onTick() {
        long nowNanos = context.getNanos();
        for (Slot slot : listSlots()) {
            // The reads of a stalled disk fail by their usual path.
            if (slot.chunkFile.volume.loads.isStalled()
                    || (nowNanos - slot.announcementNanos > MAX_IDLE_NANOS && slot.waiters.isEmpty())) {
                releaseSlot(slot);
            }
        }
        admitDeferredSlots();
        List.copyOf(slotsByChunkFile.keySet()).forEach(this::checkResidency);
    }

    private @Nullable Reader findNextReader(DeviceScheduler device, boolean optional) {
        Reader best = null;
        for (Reader reader : readers.values()) {
            if (reader.key.device().equals(device)
                    && reader.key.optional() == optional
                    && !reader.queuedSlots.isEmpty()
                    && (best == null || READER_ORDER.compare(reader, best) < 0)) {
                best = reader;
            }
        }
        return best;
    }

    /** The pool's own checks cover the slots in discardable memory. */
    private void checkResidency(ChunkFile chunkFile) {
        List<Slot> slots = requireNonNull(slotsByChunkFile.get(chunkFile)).values().stream()
                .filter(slot -> slot.state == State.CACHED
                        && !context.discardableCache.hasCopy(chunkFile.getAddress(slot.range)))
                .toList();
        if (slots.isEmpty() || !checkingChunkFiles.add(chunkFile)) {
            return;
        }
        ResidencyCheck.findEvictedSlots(
                chunkFile,
                slots.stream().map(slot -> slot.range).toList(),
                Callback.of(
                        evicted -> {
                            checkingChunkFiles.remove(chunkFile);
                            evicted.stream().forEach(index -> onEviction(chunkFile, slots.get(index).range));
                        },
                        failure -> checkingChunkFiles.remove(chunkFile)));
    }

    private void queueSlot(Slot slot) {
        if (!slot.charged && !slot.chunkFile.pooledRanges.contains(slot.range)) {
            if (chargedBytes + slot.range.length() > limitBytes) {
                releaseSlot(slot);
                return;
            }
            slot.charged = true;
            chargedBytes += slot.range.length();
        }
        if (slot.state != State.QUEUED) {
            setState(slot, State.QUEUED);
            slot.reader.key.device().requestDispatch();
        }
    }

    private void finishLoad(Slot slot) {
        if (slot.equals(findSlot(slot.chunkFile, slot.range.offset()))) {
            setState(slot, State.CACHED);
            if (slot.chunkFile.volume.loads.isStalled()) {
                releaseSlot(slot);
            }
            takeWaiters(slot).forEach(Runnable::run);
        } else if (!isAnnounced(slot.chunkFile, slot.range)) {
            releasePages(slot);
        }
    }

    /** A busy device may never load an optional slot, so a read that needs the slot must not wait for that. */
    private void releaseIfOptionalAndQueued(ChunkFile chunkFile, Range range) {
        Slot slot = findSlot(chunkFile, range.offset());
        if (slot != null && slot.isOptional() && slot.state == State.QUEUED) {
            releaseSlot(slot);
        }
    }

    private void releaseSlot(Slot slot) {
        NavigableMap<Integer, Slot> slots = requireNonNull(slotsByChunkFile.get(slot.chunkFile));
        slots.remove(slot.range.offset());
        if (slots.isEmpty()) {
            slotsByChunkFile.remove(slot.chunkFile);
        }
        if (slot.state == State.CACHED) {
            releasePages(slot);
        }
        setState(slot, State.CACHED);
        chargedBytes -= slot.charged ? slot.range.length() : 0;
        if (--slot.reader.slotCount == 0) {
            readers.remove(slot.reader.key);
        }
        takeWaiters(slot).forEach(waiter -> context.scheduler.schedule(0, waiter));
    }

    private void releasePages(Slot slot) {
        if (slot.chunkFile.liveRanges.contains(slot.range)) {
            context.readAhead.finishSlot(slot.chunkFile, slot.range);
        }
    }

    private static void setState(Slot slot, State state) {
        slot.state = state;
        if (state == State.QUEUED) {
            slot.reader.queuedSlots.add(slot);
        } else {
            slot.reader.queuedSlots.remove(slot);
            slot.reader.awaitedSlots.remove(slot);
        }
    }

    private static List<Runnable> takeWaiters(Slot slot) {
        List<Runnable> waiters = List.copyOf(slot.waiters);
        slot.waiters.clear();
        return waiters;
    }

    private @Nullable Slot findSlot(ChunkFile chunkFile, int offset) {
        NavigableMap<Integer, Slot> slots = slotsByChunkFile.get(chunkFile);
        return slots == null ? null : slots.get(offset);
    }

    private List<Slot> listSlots() {
        return slotsByChunkFile.values().stream()
                .flatMap(slots -> slots.values().stream())
                .toList();
    }
}

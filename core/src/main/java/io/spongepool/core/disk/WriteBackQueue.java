package io.spongepool.core.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles.Range;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The dirty slots of one directory, and the choice of the extent to write next. The kernel may write a slot earlier, so
 * the count of unwritten bytes is an upper bound, which the {@link FlusherTracker} or the slot's write-back corrects.
 */
final class WriteBackQueue {
    /** Turns follow the rate of all jobs together, of which a throttled write-back may get a small part. */
    private static final long MAX_CALL_NANOS = 2 * Durations.SECOND;

    /** Beside the flusher, each request costs a seek, so an awaited slot leaves it at least this long. */
    private static final long MIN_YIELD_NANOS = Durations.SECOND;

    /** An extent continues for up to this many turns. ext4 keeps a file contiguous while no other one is written. */
    private static final int MAX_EXTENT_TURN_COUNT = 4;

    /** In a shorter backlog, puts and evictions soon wait for the other files, which a long extent would delay. */
    private static final int MIN_BACKLOG_TURN_COUNT = 16;

    private static final class DirtySlot {
        final Range range;
        final long sinceNanos;
        boolean freed;
        /** Until this time, an awaited slot that is not urgent is left to a running flusher. */
        long yieldEndNanos;

        @Nullable
        Consumer<Boolean> waiter;

        DirtySlot(Range range, long sinceNanos) {
            this.range = range;
            this.sinceNanos = sinceNanos;
        }
    }

    private static final class DirtyChunkFile {
        final ChunkFile chunkFile;
        final Map<Integer, DirtySlot> slots = new LinkedHashMap<>();
        /** The slots that are not yet submitted. */
        final NavigableMap<Integer, DirtySlot> queuedSlots = new TreeMap<>();

        final NavigableSet<Integer> awaitedOffsets = new TreeSet<>();
        long queuedBytes;
        boolean urgent;

        DirtyChunkFile(ChunkFile chunkFile) {
            this.chunkFile = chunkFile;
        }

        void queueSlot(DirtySlot slot) {
            if (queuedSlots.put(slot.range.offset(), slot) == null) {
                queuedBytes += slot.range.length();
            }
        }

        void dequeueSlot(DirtySlot slot) {
            if (queuedSlots.remove(slot.range.offset()) != null) {
                queuedBytes -= slot.range.length();
                awaitedOffsets.remove(slot.range.offset());
                urgent &= !awaitedOffsets.isEmpty();
            }
        }
    }

    /** An extent that could be written next. Among those of one kind, the highest {@code score} goes first. */
    final class Candidate implements Turn {
        final double score;
        private final DirtyChunkFile dirty;
        private final Kind kind;
        private final boolean yields;
        private int nextOffset;

        private Candidate(DirtyChunkFile dirty, Kind kind, double score, boolean yields) {
            this.yields = yields;
            this.dirty = dirty;
            this.kind = kind;
            this.score = score;
            nextOffset = dirty.awaitedOffsets.isEmpty() ? 0 : dirty.awaitedOffsets.first();
        }

        @Override
        public Kind getKind() {
            return kind;
        }

        @Override
        public int submitPiece(int maxBytes, IntConsumer onComplete) {
            if (yields && volume.device.isYieldingToFlusher()) {
                return 0;
            }
            int callBytes = limitCallBytes(maxBytes);
            List<DirtySlot> slots = new ArrayList<>();
            for (DirtySlot slot : dirty.queuedSlots.tailMap(nextOffset).values()) {
                if (!slots.isEmpty() && slot.range.getEnd() - slots.get(0).range.offset() > callBytes) {
                    break;
                }
                slots.add(slot);
                nextOffset = slot.range.getEnd();
            }
            if (slots.isEmpty()) {
                return 0;
            }
            int bytes = submitSlots(dirty, slots, onComplete);
            extentBytes = (dirty.equals(lastWritten) ? extentBytes : 0) + bytes;
            lastWritten = dirty;
            return bytes;
        }
    }

    private final DiskContext context;
    private final Volume volume;
    private final Map<ChunkFile, DirtyChunkFile> dirtyChunkFiles = new LinkedHashMap<>();
    private long unwrittenBytes;
    private @Nullable DirtyChunkFile lastWritten;
    /** The bytes that were submitted from {@link #lastWritten} since the last ones of another file. */
    private long extentBytes;

    private int callCount;
    private long submittedBytes;

    WriteBackQueue(DiskContext context, Volume volume) {
        this.context = context;
        this.volume = volume;
    }

    /** Includes the slots that are being copied to the page cache, and freed ones whose pages are still dirty. */
    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    /** Counts a slot from the start of its copy, or forgets one that will not be added. */
    void addUnwrittenBytes(long delta) {
        unwrittenBytes += delta;
        context.addUnwrittenBytes(delta);
    }

    void addSlot(ChunkFile chunkFile, Range range) {
        DirtyChunkFile dirty = dirtyChunkFiles.computeIfAbsent(chunkFile, DirtyChunkFile::new);
        DirtySlot slot = new DirtySlot(range, context.getNanos());
        dirty.slots.put(range.offset(), slot);
        dirty.queueSlot(slot);
        volume.flusher.startPolling();
        if (context.getUnwrittenBytes() > context.writeBackThresholdBytes || volume.device.hasEarlyWrites()) {
            volume.device.requestDispatch();
        }
    }

    /** A freed slot need not be written, but counts as unwritten until {@link #finishFreedSlots}. */
    void removeSlot(ChunkFile chunkFile, Range range) {
        DirtyChunkFile dirty = dirtyChunkFiles.get(chunkFile);
        DirtySlot slot = dirty == null ? null : dirty.slots.get(range.offset());
        if (dirty != null && slot != null) {
            slot.freed = true;
            dirty.dequeueSlot(slot);
            notifyWaiter(slot, false);
        }
    }

    /** Returns the dirty slots within {@link ChunkFile#freedRanges}, in ascending order. */
    List<Range> listFreedSlots(ChunkFile chunkFile) {
        return findFreedSlots(chunkFile).stream()
                .map(slot -> slot.range)
                .filter(chunkFile.freedRanges::contains)
                .sorted(Comparator.comparingInt(Range::offset))
                .toList();
    }

    /** Returns the offset of the first dirty slot of {@code chunkFile}, freed or not, or {@code Integer.MAX_VALUE}. */
    int findFirstDirtyOffset(ChunkFile chunkFile) {
        DirtyChunkFile dirty = dirtyChunkFiles.get(chunkFile);
        return dirty == null ? Integer.MAX_VALUE : Collections.min(dirty.slots.keySet());
    }

    /** Stops counting the freed slots within {@code releasedRanges}, whose pages the kernel has discarded. */
    void finishFreedSlots(ChunkFile chunkFile, RangeSet releasedRanges) {
        for (DirtySlot slot : findFreedSlots(chunkFile)) {
            if (releasedRanges.contains(slot.range)) {
                volume.device.monitor.recordKernelRelease(slot.range.length());
                finishSlot(requireNonNull(dirtyChunkFiles.get(chunkFile)), slot, false);
            }
        }
    }

    /** Has the freed slots of {@code chunkFile} written, because no hole can discard their pages. */
    void queueFreedSlots(ChunkFile chunkFile) {
        findFreedSlots(chunkFile)
                .forEach(slot -> requireNonNull(dirtyChunkFiles.get(chunkFile)).queueSlot(slot));
    }

    private List<DirtySlot> findFreedSlots(ChunkFile chunkFile) {
        DirtyChunkFile dirty = dirtyChunkFiles.get(chunkFile);
        return dirty == null
                ? List.of()
                : dirty.slots.values().stream().filter(slot -> slot.freed).toList();
    }

    /** Has a slot written. {@code waiter} learns in a later task whether it is on the device. */
    void waitForSlot(ChunkFile chunkFile, Range range, boolean urgent, Consumer<Boolean> waiter) {
        DirtyChunkFile dirty = dirtyChunkFiles.get(chunkFile);
        DirtySlot slot = dirty == null ? null : dirty.slots.get(range.offset());
        boolean untracked = chunkFile.untrackedRanges.overlaps(range);
        if (dirty != null && slot != null) {
            if (slot.waiter == null) {
                // A new slot holds up the puts to a disk tier. An old one only leaves the pool, so it can wait as long
                // again.
                slot.yieldEndNanos =
                        context.getNanos() + Math.max(MIN_YIELD_NANOS, context.getNanos() - slot.sinceNanos);
            }
            slot.waiter = slot.waiter == null ? waiter : slot.waiter.andThen(waiter);
            if (dirty.queuedSlots.containsKey(range.offset())) {
                dirty.awaitedOffsets.add(range.offset());
                dirty.urgent |= urgent;
                volume.device.requestDispatch();
            }
        } else if (untracked && !chunkFile.writeBackFailed && !volume.isStalled() && chunkFile.located) {
            addUnwrittenBytes(range.length());
            addSlot(chunkFile, range);
            waitForSlot(chunkFile, range, urgent, waiter);
        } else {
            context.scheduler.schedule(0, () -> waiter.accept(!untracked));
        }
    }

    /** Has the dirty slots that overlap {@code ranges} written urgently. {@code onComplete} runs at once without any. */
    void waitForRanges(ChunkFile chunkFile, RangeSet ranges, Runnable onComplete) {
        DirtyChunkFile dirty = dirtyChunkFiles.get(chunkFile);
        Set<Range> slots = new LinkedHashSet<>();
        if (dirty != null) {
            dirty.slots.values().stream()
                    .map(slot -> slot.range)
                    .filter(ranges::overlaps)
                    .forEach(slots::add);
        }
        if (slots.isEmpty()) {
            onComplete.run();
            return;
        }
        for (Range slot : slots) {
            waitForSlot(chunkFile, slot, true, written -> {
                if (slots.remove(slot) && slots.isEmpty()) {
                    onComplete.run();
                }
            });
        }
    }

    /** Makes an awaited slot urgent, unless it is already submitted. */
    void expediteSlot(ChunkFile chunkFile, Range range) {
        DirtyChunkFile dirty = dirtyChunkFiles.get(chunkFile);
        if (dirty != null && dirty.awaitedOffsets.contains(range.offset())) {
            dirty.urgent = true;
            volume.device.requestDispatch();
        }
    }

    /** Reports all dirty slots as unreliable, and stops counting them. */
    void abandonAllSlots() {
        Set<Long> addresses = new LinkedHashSet<>();
        for (DirtyChunkFile dirty : List.copyOf(dirtyChunkFiles.values())) {
            for (DirtySlot slot : List.copyOf(dirty.slots.values())) {
                if (!slot.freed) {
                    dirty.chunkFile.addUntrackedRange(slot.range);
                    addresses.add(dirty.chunkFile.getAddress(slot.range));
                }
                finishSlot(dirty, slot, false);
            }
        }
        context.reportUnreliableSlots(addresses);
    }

    /** Prefers long extents. The age in the score bounds the wait of short ones. */
    @Nullable
    Candidate selectCandidate(@Nullable Candidate previousBest, boolean aboveThreshold, boolean earlyWrites) {
        // A later call would wait behind the other job again, so a short extent grows until the next batch.
        long minBytes = callCount > 0 && !volume.device.isBatchOpen() && volume.device.isShared()
                ? volume.device.getTurnBytes() / 2
                : 0;
        Candidate best = previousBest;
        long maxAgeNanos = context.settings.writeBackDelay().toNanos();
        long nowNanos = context.getNanos();
        boolean yielding = volume.device.isYieldingToFlusher();
        for (DirtyChunkFile dirty : dirtyChunkFiles.values()) {
            if (dirty.queuedSlots.isEmpty() || (dirty.queuedBytes < minBytes && !dirty.urgent)) {
                continue;
            }
            long ageNanos = nowNanos - dirty.queuedSlots.firstEntry().getValue().sinceNanos;
            boolean awaited = !dirty.awaitedOffsets.isEmpty()
                    && volume.device.isWorthTurn(dirty.queuedBytes, ageNanos)
                    && (volume.device.isWorthSeek(dirty.queuedBytes, ageNanos) || volume.isWriteThrough());
            boolean yields = !dirty.urgent && (dirty.awaitedOffsets.isEmpty() || nowNanos < getYieldEndNanos(dirty));
            if (yields && yielding) {
                continue;
            }
            boolean required = aboveThreshold || awaited || dirty.urgent || ageNanos >= maxAgeNanos;
            Turn.Kind kind = dirty.urgent ? Turn.Kind.URGENT_WRITE : required ? Turn.Kind.WRITE : Turn.Kind.EARLY_WRITE;
            // Otherwise a backlog of a minute in the memory tier would stall the puts to the disk tier for as long.
            double weight = awaited ? Math.max(1, (double) maxAgeNanos / Durations.SECOND) : 1;
            double score =
                    continuesExtent(dirty) ? Double.MAX_VALUE : weight * (double) dirty.queuedBytes * (ageNanos + 1);
            if ((required || earlyWrites)
                    && (best == null || kind.compareTo(best.kind) < 0 || (kind == best.kind && score > best.score))) {
                best = new Candidate(dirty, kind, score, yields);
            }
        }
        return best;
    }

    private static long getYieldEndNanos(DirtyChunkFile dirty) {
        return Math.min(
                requireNonNull(dirty.queuedSlots.get(dirty.awaitedOffsets.first())).yieldEndNanos,
                requireNonNull(dirty.queuedSlots.get(dirty.awaitedOffsets.last())).yieldEndNanos);
    }

    /** Awaited files keep to single turns, since a stripe waits for its last member. Other jobs end an extent anyway. */
    private boolean continuesExtent(DirtyChunkFile dirty) {
        long turnBytes = volume.device.getTurnBytes();
        return dirty.equals(lastWritten)
                && dirty.awaitedOffsets.isEmpty()
                && extentBytes < MAX_EXTENT_TURN_COUNT * turnBytes
                && unwrittenBytes > MIN_BACKLOG_TURN_COUNT * turnBytes
                && !volume.device.monitor.isContended();
    }

    /** Returns by chunk file id the range from the first to the last slot that is not yet submitted. */
    Map<Long, Range> listQueuedRanges() {
        Map<Long, Range> rangesById = new LinkedHashMap<>();
        for (DirtyChunkFile dirty : dirtyChunkFiles.values()) {
            if (!dirty.queuedSlots.isEmpty()) {
                int offset = dirty.queuedSlots.firstKey();
                int end = dirty.queuedSlots.lastEntry().getValue().range.getEnd();
                rangesById.put(dirty.chunkFile.id, new Range(offset, end - offset));
            }
        }
        return rangesById;
    }

    /**
     * Starts one call for each file's queued slots that end before its offset. Such a call only waits for the device and
     * receives its errors. Returns the number of calls, each of which passes its bytes to {@code onComplete} later.
     */
    int confirmSlotsBefore(Map<Long, Integer> offsetsById, IntConsumer onComplete) {
        int count = 0;
        for (DirtyChunkFile dirty : List.copyOf(dirtyChunkFiles.values())) {
            int offset = offsetsById.getOrDefault(dirty.chunkFile.id, 0);
            List<DirtySlot> slots = dirty.queuedSlots.values().stream()
                    .takeWhile(slot -> slot.range.getEnd() <= offset)
                    .toList();
            if (!slots.isEmpty()) {
                submitSlots(dirty, slots, onComplete);
                count++;
            }
        }
        return count;
    }

    /** Returns the bytes of the calls in progress. */
    long getSubmittedBytes() {
        return submittedBytes;
    }

    int limitCallBytes(int bytes) {
        if (!volume.device.monitor.isContended()) {
            return bytes;
        }
        long maxBytes = Durations.getBytesIn(MAX_CALL_NANOS, volume.device.getWriteBytesPerSecond());
        return (int) Math.min(bytes, Math.max(DiskStore.BLOCK_BYTES, maxBytes & -DiskStore.BLOCK_BYTES));
    }

    /** Writes a range back. A device error marks {@code chunkFile} and the directory as failed. */
    void runCall(ChunkFile chunkFile, Range range, boolean exclusive, Callback<Boolean> callback) {
        volume.writeBacks.runCall(result -> startCall(chunkFile, range, exclusive, result), callback);
    }

    private int submitSlots(DirtyChunkFile dirty, List<DirtySlot> slots, IntConsumer onComplete) {
        slots.forEach(dirty::dequeueSlot);
        int offset = slots.get(0).range.offset();
        Range range = new Range(offset, slots.get(slots.size() - 1).range.getEnd() - offset);
        int bytes = slots.stream().mapToInt(slot -> slot.range.length()).sum();
        // Exclusive calls run serially, so a short extent uses one only if no call is in progress.
        boolean exclusive = volume.device.isShared()
                && (callCount == 0 || bytes >= limitCallBytes(volume.device.getTurnBytes()) / 2);
        callCount++;
        submittedBytes += bytes;
        runCall(
                dirty.chunkFile,
                range,
                exclusive,
                Callback.of(
                        unused -> {
                            callCount--;
                            submittedBytes -= bytes;
                            volume.recordWriteBack(bytes);
                            slots.forEach(slot -> finishSlot(dirty, slot, true));
                            onComplete.accept(bytes);
                        },
                        failure -> {
                            callCount--;
                            submittedBytes -= bytes;
                            onComplete.accept(bytes);
                        }));
        return bytes;
    }

    /** Inspects the result before the watchdog does, because a device error also counts after the call's timeout. */
    private void startCall(ChunkFile chunkFile, Range range, boolean exclusive, Callback<Boolean> callback) {
        Callback<Boolean> completion = Callback.of(callback::onSuccess, failure -> {
            if (failure.kind() != Failure.Kind.TRANSIENT && failure.kind() != Failure.Kind.TIMEOUT) {
                markChunkFileFailed(chunkFile, failure);
            }
            callback.onFailure(failure);
        });
        if (exclusive) {
            volume.files.writeBackExclusively(chunkFile.id, range, completion);
        } else {
            volume.files.writeBack(chunkFile.id, range, completion);
        }
    }

    /** The kernel reports an error once for the whole file. */
    private void markChunkFileFailed(ChunkFile chunkFile, Failure failure) {
        if (!chunkFile.liveRanges.isEmpty()) {
            chunkFile.writeBackFailed = true;
            volume.recordWriteBackFailure(failure);
        }
    }

    private void finishSlot(DirtyChunkFile dirty, DirtySlot slot, boolean written) {
        if (!dirty.slots.remove(slot.range.offset(), slot)) {
            return;
        }
        dirty.dequeueSlot(slot);
        addUnwrittenBytes(-slot.range.length());
        if (dirty.slots.isEmpty()) {
            dirtyChunkFiles.remove(dirty.chunkFile);
        }
        if (written) {
            dirty.chunkFile.removeUnconfirmedRange(slot.range);
        }
        if (written && dirty.chunkFile.pooledRanges.contains(slot.range)) {
            dirty.chunkFile.inactiveRanges.add(slot.range);
            if (!slot.freed && slot.waiter == null) {
                context.discardableCache.moveConfirmedSlot(dirty.chunkFile, slot.range);
            }
        }
        notifyWaiter(slot, written);
    }

    private void notifyWaiter(DirtySlot slot, boolean written) {
        Consumer<Boolean> waiter = slot.waiter;
        slot.waiter = null;
        if (waiter != null) {
            context.scheduler.schedule(0, () -> waiter.accept(written));
        }
    }
}

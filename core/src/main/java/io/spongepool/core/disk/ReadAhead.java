package io.spongepool.core.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.Scheduler;
import io.spongepool.core.port.SegmentFiles.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads long windows of evicted slots into the page cache, so that a merge of many streams seeks rarely. The kernel's
 * own read-ahead is too short for that. While the pool has spare memory, it also keeps slots that were read, and loads
 * the rest of a segment in the disk's idle time.
 */
final class ReadAhead {
    private static final int MIN_WINDOW_BYTES = 128 << 10;
    /** The windows of a merge's first runs leave room for at least this many others. */
    private static final int MIN_SHARE_COUNT = 8;
    /** Windows shrink only as readers arrive, so together they may exceed the budget by this factor. */
    private static final int MAX_OVERCOMMIT_FACTOR = 2;

    /** This part of {@link #limitBytes} is reserved for the requested ranges that are loaded between two trims. */
    private static final int RESERVE_DIVISOR = 4;

    private static final long IDLE_NANOS = 30 * Durations.SECOND;
    /** A merge returns to a window only after the seeks for all the others. */
    private static final long IDLE_NANOS_PER_WINDOW = 50 * Durations.MILLISECOND;
    /** Windows may occupy spare pool memory, which a reclaim must return within 120 s. */
    private static final long MAX_IDLE_NANOS = 90 * Durations.SECOND;
    /** Requests arrive slightly out of order, so a window outlives the read of its last byte. */
    private static final long FINISHED_IDLE_NANOS = Durations.SECOND;

    private record WaitingRead(int end, Runnable start) {}

    private final class Window implements Turn {
        final Segment segment;
        final Range range;
        final Kind kind;
        final List<WaitingRead> waitingReads = new ArrayList<>();
        final RangeSet loadedRanges = new RangeSet();
        int submittedEnd;
        int loadedEnd;
        int unreadBytes;
        int pendingReadCount;
        boolean finished;
        long lastUseNanos;

        Window(Segment segment, Range range, Kind kind) {
            this.segment = segment;
            this.range = range;
            this.kind = kind;
            submittedEnd = range.offset();
            loadedEnd = range.offset();
        }

        /** A load or a read that follows the release would leave pages cached that no window tracks. */
        boolean isReleasable() {
            return loadedEnd == range.getEnd() && pendingReadCount == 0;
        }

        @Override
        public Kind getKind() {
            return kind;
        }

        @Override
        public int submitPiece(int maxBytes, IntConsumer onComplete) {
            Range piece = new Range(submittedEnd, Math.min(maxBytes, range.getEnd() - submittedEnd));
            if (piece.length() == 0 || (kind == Kind.EARLY_READ && !tryRetainRange(segment, piece, spareBytes))) {
                return 0;
            }
            submittedEnd = piece.getEnd();
            // The waiting reads report an error in their own ranges.
            Runnable finishPiece = () -> {
                if (kind == Kind.EARLY_READ && !retainedRangesBySegment.containsKey(segment)) {
                    // The spare memory was withdrawn during the load.
                    dropper.releaseRange(segment, piece);
                }
                loadedRanges.add(piece);
                loadedEnd = loadedRanges.findNextGap(range.offset());
                lastUseNanos = scheduler.getNanos();
                List<WaitingRead> ready = waitingReads.stream()
                        .filter(read -> read.end() <= loadedEnd)
                        .toList();
                waitingReads.removeIf(read -> read.end() <= loadedEnd);
                ready.forEach(read -> read.start().run());
                onComplete.accept(piece.length());
            };
            if (segment.volume.loads.isStalled() || segment.liveRanges.isEmpty()) {
                scheduler.schedule(0, finishPiece);
            } else {
                segment.volume.loads.<Boolean>runCall(
                        callback -> segment.volume.files.load(segment.id, piece, callback),
                        Callback.of(unused -> finishPiece.run(), failure -> finishPiece.run()));
            }
            return piece.length();
        }
    }

    private final Scheduler scheduler;
    private final PageDropper dropper;
    private final Map<Segment, NavigableMap<Integer, Window>> windowsBySegment = new LinkedHashMap<>();
    private final Map<DeviceScheduler, Queue<Window>> queuesByDevice = new LinkedHashMap<>();
    /** The offset at which idle time continues each segment that is being read. */
    private final Map<Segment, Integer> earlyOffsetsBySegment = new LinkedHashMap<>();
    /** The evicted ranges that are cached in spare memory, oldest segment first. */
    private final Map<Segment, RangeSet> retainedRangesBySegment = new LinkedHashMap<>();
    /** The parts of windows, read or not, that are neither released nor retained. */
    private final Map<Segment, RangeSet> windowRangesBySegment = new LinkedHashMap<>();

    private long budgetBytes = 16 << 20;
    /** Bounds the sum of {@link #windowBytes} and {@link #retainedBytes} beyond {@link #spareBytes}. */
    private long limitBytes = Long.MAX_VALUE;

    private long windowBytes;
    private long addedBytesSinceTrim;
    private long spareBytes;
    private long retainedBytes;
    private long unreadBytes;
    private int unfinishedCount;

    ReadAhead(Scheduler scheduler, PageDropper dropper) {
        this.scheduler = scheduler;
        this.dropper = dropper;
    }

    void setLimits(long newBudgetBytes, long newSpareBytes) {
        budgetBytes = newBudgetBytes;
        spareBytes = newSpareBytes;
        while (retainedBytes > spareBytes) {
            Segment segment = retainedRangesBySegment.keySet().iterator().next();
            takeRetainedRanges(segment).forEach(range -> dropper.releaseRange(segment, range));
            earlyOffsetsBySegment.remove(segment);
        }
    }

    void setHardLimit(long newLimitBytes) {
        limitBytes = newLimitBytes;
    }

    /** Includes the windows that are not loaded yet. */
    long getCachedBytes() {
        return windowBytes + retainedBytes;
    }

    /**
     * Runs {@code start} once {@code range} of {@code slot} is cached. Only sequential reads get a long window. The
     * caller must call {@link #finishRead} after the read.
     */
    void scheduleRead(Segment segment, Range slot, Range range, Runnable start) {
        NavigableMap<Integer, Window> windows = windowsBySegment.computeIfAbsent(segment, unused -> new TreeMap<>());
        int end = (range.getEnd() + DiskStore.BLOCK_BYTES - 1) & -DiskStore.BLOCK_BYTES;
        Window window = null;
        for (int offset = range.offset() & -DiskStore.BLOCK_BYTES; offset < end; offset = window.range.getEnd()) {
            Map.Entry<Integer, Window> previous = windows.floorEntry(offset);
            int previousEnd = previous == null ? -1 : previous.getValue().range.getEnd();
            window = previous != null && previousEnd > offset
                    ? previous.getValue()
                    : addWindow(segment, windows, offset, end, offset == slot.offset() || offset == previousEnd);
            window.pendingReadCount++;
            consumeRange(window, Math.max(offset, range.offset()), Math.min(window.range.getEnd(), end));
        }
        if (window != null) {
            // A repeated read caches pages of a window again after finishSlot has released them.
            addWindowRange(segment, range);
            continueWindow(windows, window);
        }
        if (addedBytesSinceTrim > limitBytes / RESERVE_DIVISOR / 2) {
            trimWindows();
        }
        if (window == null || window.loadedEnd >= end) {
            start.run();
        } else {
            window.waitingReads.add(new WaitingRead(end, start));
        }
    }

    void finishRead(Segment segment, Range range) {
        NavigableMap<Integer, Window> windows = windowsBySegment.get(segment);
        for (int offset = range.offset() & -DiskStore.BLOCK_BYTES; windows != null && offset < range.getEnd(); ) {
            Window window = requireNonNull(windows.floorEntry(offset)).getValue();
            window.pendingReadCount--;
            offset = window.range.getEnd();
        }
    }

    /** A slot is usually read once, and its pages would displace the pool's. */
    void finishSlot(Segment segment, Range slot) {
        windowBytes -= removeRange(windowRangesBySegment.get(segment), slot);
        if (!segment.pooledRanges.contains(slot) && !tryRetainRange(segment, slot, spareBytes / 2)) {
            retainedBytes -= removeRange(retainedRangesBySegment.get(segment), slot);
            dropper.releaseRange(segment, slot);
        }
    }

    boolean hasQueuedWindows(DeviceScheduler device) {
        Queue<Window> queue = queuesByDevice.get(device);
        while (queue != null
                && !queue.isEmpty()
                && queue.element().submittedEnd == queue.element().range.getEnd()) {
            queue.remove();
        }
        return queue != null && !queue.isEmpty();
    }

    /** Requires {@link #hasQueuedWindows}. */
    Turn startTurn(DeviceScheduler device) {
        return requireNonNull(queuesByDevice.get(device)).element();
    }

    /** Returns the next evicted extent of the segment that has waited longest, if it fits in the spare memory. */
    @Nullable
    Turn startEarlyTurn(DeviceScheduler device) {
        if (earlyOffsetsBySegment.isEmpty() || retainedBytes + device.getTurnBytes() > spareBytes) {
            return null;
        }
        for (Segment segment : List.copyOf(earlyOffsetsBySegment.keySet())) {
            if (segment.volume.device.equals(device)) {
                int offset = findEvictedOffset(segment, requireNonNull(earlyOffsetsBySegment.remove(segment)));
                if (offset != Integer.MAX_VALUE) {
                    int length = Math.min(device.getTurnBytes(), findEvictedEnd(segment, offset) - offset);
                    earlyOffsetsBySegment.put(segment, offset + length);
                    return new Window(segment, new Range(offset, length), Turn.Kind.EARLY_READ);
                }
            }
        }
        return null;
    }

    /** Forgets idle windows, and releases the pages that nobody has read. */
    void onTick() {
        long nowNanos = scheduler.getNanos();
        long idleNanos = Math.min(MAX_IDLE_NANOS, IDLE_NANOS + unfinishedCount * IDLE_NANOS_PER_WINDOW);
        windowsBySegment.values().removeIf(windows -> {
            windows.values().removeIf(window -> {
                // The reader of a finished window may be waiting for the next one.
                Window next = windows.get(window.range.getEnd());
                boolean expired = window.isReleasable()
                        && (next == null || next.loadedEnd > next.range.offset())
                        && nowNanos - window.lastUseNanos > (window.finished ? FINISHED_IDLE_NANOS : idleNanos);
                if (expired) {
                    finishWindow(window);
                    finishSlot(window.segment, window.range);
                }
                return expired;
            });
            return windows.isEmpty();
        });
        trimWindows();
        queuesByDevice.keySet().forEach(DeviceScheduler::requestDispatch);
    }

    void removeSegment(Segment segment) {
        takeRetainedRanges(segment);
        windowBytes -= Objects.requireNonNullElseGet(windowRangesBySegment.remove(segment), RangeSet::new)
                .getByteCount();
        earlyOffsetsBySegment.remove(segment);
        NavigableMap<Integer, Window> windows = windowsBySegment.remove(segment);
        if (windows != null) {
            windows.values().forEach(this::finishWindow);
        }
    }

    /** Returns the bytes that windows may add ahead of their readers. It is negative while they exceed the limit. */
    private long getFreeBytes() {
        return limitBytes - limitBytes / RESERVE_DIVISOR - getCachedBytes() + spareBytes;
    }

    /** Releases finished windows, and then the longest ones, until {@link #getFreeBytes} is not negative. */
    private void trimWindows() {
        addedBytesSinceTrim = 0;
        if (getFreeBytes() >= 0) {
            return;
        }
        List<Window> candidates = windowsBySegment.values().stream()
                .flatMap(windows -> windows.values().stream())
                .filter(Window::isReleasable)
                .sorted(Comparator.<Window, Boolean>comparing(window -> !window.finished)
                        .thenComparingInt(window -> -window.range.length()))
                .toList();
        for (int index = 0; index < candidates.size() && getFreeBytes() < 0; index++) {
            Window window = candidates.get(index);
            requireNonNull(windowsBySegment.get(window.segment)).remove(window.range.offset());
            finishWindow(window);
            finishSlot(window.segment, window.range);
        }
    }

    private long getBudgetBytes() {
        return Math.min(budgetBytes, limitBytes - limitBytes / RESERVE_DIVISOR);
    }

    /** Starts the next window once half of a long one is read, so that a merge does not stall at each window's end. */
    private void continueWindow(NavigableMap<Integer, Window> windows, Window window) {
        int offset = window.range.getEnd();
        if (window.range.length() >= MIN_WINDOW_BYTES
                && window.unreadBytes <= window.range.length() / 2
                && unreadBytes < getBudgetBytes()
                && getFreeBytes() >= MIN_WINDOW_BYTES
                && !windows.containsKey(offset)
                && findEvictedOffset(window.segment, offset) == offset) {
            addWindow(window.segment, windows, offset, offset + DiskStore.BLOCK_BYTES, true);
        }
    }

    private Window addWindow(
            Segment segment, NavigableMap<Integer, Window> windows, int offset, int minEnd, boolean sequential) {
        DeviceScheduler device = segment.volume.device;
        long totalBytes = getBudgetBytes() + Math.max(0, spareBytes - retainedBytes);
        long shareBytes = !sequential || unreadBytes > MAX_OVERCOMMIT_FACTOR * totalBytes
                ? 0
                : totalBytes / Math.max(MIN_SHARE_COUNT, unfinishedCount);
        // Thousands of windows of MIN_WINDOW_BYTES would evict each other from the page cache before they are read.
        long minBytes = Math.min(MIN_WINDOW_BYTES, totalBytes / (unfinishedCount + 1));
        long targetBytes = Math.max(minBytes, Math.min(shareBytes, device.getTurnBytes()));
        int length = (int) Math.min(targetBytes, Math.max(0, getFreeBytes()));
        int end = sequential || continuesExpiredWindow(segment, offset, minEnd)
                ? Math.max(
                        minEnd, Math.min(offset + (length & -DiskStore.BLOCK_BYTES), findEvictedEnd(segment, offset)))
                : minEnd;
        end = Math.min(end, Objects.requireNonNullElse(windows.higherKey(offset), end));
        Window window = new Window(segment, new Range(offset, end - offset), Turn.Kind.READ);
        windows.put(offset, window);
        window.unreadBytes = end - offset;
        unreadBytes += window.unreadBytes;
        unfinishedCount++;
        addWindowRange(segment, window.range);
        dropper.keepRange(segment, window.range);
        queuesByDevice.computeIfAbsent(device, unused -> new ArrayDeque<>()).add(window);
        segment.windowEndBlocks.set(end / DiskStore.BLOCK_BYTES);
        if (sequential && spareBytes > 0) {
            earlyOffsetsBySegment.merge(segment, end, Math::min);
        }
        device.requestDispatch();
        return window;
    }

    private void addWindowRange(Segment segment, Range range) {
        int bytes = addRange(windowRangesBySegment.computeIfAbsent(segment, unused -> new RangeSet()), range);
        windowBytes += bytes;
        addedBytesSinceTrim += bytes;
    }

    /** Returns the number of bytes that were not yet in {@code ranges}. */
    private static int addRange(RangeSet ranges, Range range) {
        int previousBytes = ranges.getByteCount();
        if (!ranges.contains(range)) {
            ranges.add(range);
        }
        return ranges.getByteCount() - previousBytes;
    }

    /** Returns the number of bytes that were removed from {@code ranges}. */
    private static int removeRange(@Nullable RangeSet ranges, Range range) {
        if (ranges == null) {
            return 0;
        }
        int previousBytes = ranges.getByteCount();
        ranges.remove(range);
        return previousBytes - ranges.getByteCount();
    }

    /** The window's last read may have ended inside its last block, where the next one then starts. */
    private static boolean continuesExpiredWindow(Segment segment, int offset, int end) {
        int block = offset / DiskStore.BLOCK_BYTES;
        return segment.windowEndBlocks.get(block)
                || (end - offset > DiskStore.BLOCK_BYTES && segment.windowEndBlocks.get(block + 1));
    }

    /** Returns the first offset from {@code startOffset} on that is only on disk, or {@code Integer.MAX_VALUE}. */
    private int findEvictedOffset(Segment segment, int startOffset) {
        RangeSet retainedRanges = retainedRangesBySegment.getOrDefault(segment, segment.pooledRanges);
        int offset = startOffset;
        for (int previous = -1; offset != previous && offset != Integer.MAX_VALUE; ) {
            previous = offset;
            offset = segment.liveRanges.findNextMember(
                    retainedRanges.findNextGap(segment.pooledRanges.findNextGap(offset)));
        }
        return offset;
    }

    private static int findEvictedEnd(Segment segment, int offset) {
        return Math.min(segment.liveRanges.findNextGap(offset), segment.pooledRanges.findNextMember(offset));
    }

    private void consumeRange(Window window, int offset, int end) {
        int bytes = Math.min(window.unreadBytes, end - offset);
        window.unreadBytes -= bytes;
        unreadBytes -= bytes;
        window.lastUseNanos = scheduler.getNanos();
        if (end == window.range.getEnd()) {
            finishWindow(window);
        }
    }

    private void finishWindow(Window window) {
        unfinishedCount -= window.finished ? 0 : 1;
        unreadBytes -= window.unreadBytes;
        window.unreadBytes = 0;
        window.finished = true;
    }

    private boolean tryRetainRange(Segment segment, Range range, long limitBytes) {
        if (retainedBytes + range.length() > limitBytes || segment.liveRanges.isEmpty()) {
            return false;
        }
        retainedBytes += addRange(retainedRangesBySegment.computeIfAbsent(segment, unused -> new RangeSet()), range);
        return true;
    }

    private List<Range> takeRetainedRanges(Segment segment) {
        RangeSet ranges = Objects.requireNonNullElseGet(retainedRangesBySegment.remove(segment), RangeSet::new);
        retainedBytes -= ranges.getByteCount();
        return ranges.takeRanges();
    }
}

package io.spongepool.core.disk;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.Scheduler;
import io.spongepool.core.port.SegmentFiles.Range;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Drops ranges from the page cache, and repeats that for evicted slots until the kernel confirms it. */
final class PageDropper {
    /** The kernel drops a large page only whole, so repeats cover the neighbors: first those of one write, then all. */
    private static final List<Integer> ALIGNMENTS = List.of(DiskStore.BLOCK_BYTES, 256 << 10, 2 << 20);

    private static final class Drops {
        final RangeSet ranges = new RangeSet();
        final List<Runnable> callbacks = new ArrayList<>();
        int attemptCount;
        /** The completed repeats since the last eviction, or since the segment last waited for its disk. */
        int repeatCount;
        /** A repeat may drop pooled neighbors. */
        boolean urgent;

        long residentBytes;
    }

    private final Scheduler scheduler;
    private final Trigger flush;
    private final Map<Segment, Drops> newEvictions = new LinkedHashMap<>();
    private final Map<Segment, Drops> newReleases = new LinkedHashMap<>();
    private final Map<Segment, Drops> undroppedEvictions = new LinkedHashMap<>();
    private final Set<Segment> repeatingSegments = new HashSet<>();

    PageDropper(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.flush = new Trigger(scheduler, this::startNewDrops);
    }

    /** Returns the cached bytes of urgently evicted slots. */
    long getUndroppedBytes() {
        return undroppedEvictions.values().stream()
                .filter(drops -> drops.urgent)
                .mapToLong(drops -> drops.residentBytes)
                .sum();
    }

    /** Returns the part of {@link #getUndroppedBytes} that waits for its disk, or that not every alignment was tried on. */
    long getDroppableBytes() {
        return undroppedEvictions.values().stream()
                .filter(drops -> drops.urgent && drops.repeatCount < ALIGNMENTS.size())
                .mapToLong(drops -> drops.residentBytes)
                .sum();
    }

    /** {@code onComplete} runs after the first attempt. */
    void evictRange(Segment segment, Range range, boolean urgent, Runnable onComplete) {
        Drops drops = newEvictions.computeIfAbsent(segment, unused -> new Drops());
        drops.urgent |= urgent;
        drops.ranges.add(range);
        drops.callbacks.add(onComplete);
        Drops undropped = undroppedEvictions.get(segment);
        if (undropped != null) {
            undropped.repeatCount = 0;
        }
        flush.request();
    }

    /** Makes one attempt at a range that a read has brought into the page cache. */
    void releaseRange(Segment segment, Range range) {
        newReleases.computeIfAbsent(segment, unused -> new Drops()).ranges.add(range);
        flush.request();
    }

    /** Stops the repeats for a range that is about to be read. */
    void keepRange(Segment segment, Range range) {
        Drops drops = undroppedEvictions.get(segment);
        // The repeats also count the pages that the device has not confirmed.
        if (drops != null && !segment.untrackedRanges.overlaps(range)) {
            drops.ranges.remove(range);
        }
    }

    void removeSegment(Segment segment) {
        undroppedEvictions.remove(segment);
    }

    void repeatDrops() {
        undroppedEvictions.forEach((segment, drops) -> {
            if (repeatingSegments.add(segment)) {
                long previousBytes = drops.residentBytes;
                drops.attemptCount = Math.min(drops.attemptCount + 1, ALIGNMENTS.size() - 1);
                RangeSet ranges = alignRanges(segment, drops);
                Runnable startDrop = () -> dropRanges(segment, ranges.listRanges(), drops, () -> {
                    repeatingSegments.remove(segment);
                    if (drops.equals(undroppedEvictions.get(segment))) {
                        drops.residentBytes -= previousBytes;
                        drops.repeatCount = waitsForDisk(segment) ? 0 : drops.repeatCount + 1;
                        undroppedEvictions.values().removeIf(other -> other.residentBytes == 0);
                    }
                });
                if (drops.urgent) {
                    // A dirty neighbor keeps a shared large page in the cache.
                    segment.volume.writeBack.waitForRanges(segment, ranges, startDrop);
                } else {
                    startDrop.run();
                }
            }
        });
    }

    /** A file system that has become read-only keeps its dirty pages, even those of freed slots, until its unmount. */
    private static boolean waitsForDisk(Segment segment) {
        return !segment.untrackedRanges.isEmpty() || segment.volume.getState() == Volume.State.FAILED;
    }

    private static boolean isAboutToBeDeleted(Segment segment) {
        return segment.liveRanges.isEmpty() && !waitsForDisk(segment);
    }

    private static RangeSet alignRanges(Segment segment, Drops drops) {
        int alignment = ALIGNMENTS.get(drops.attemptCount);
        RangeSet aligned = new RangeSet();
        for (Range range : drops.ranges.takeRanges()) {
            int offset = range.offset() & -alignment;
            Range widened = new Range(offset, ((range.getEnd() + alignment - 1) & -alignment) - offset);
            if (drops.urgent) {
                aligned.add(widened);
            } else {
                aligned.addDifference(widened, segment.pooledRanges);
            }
        }
        return aligned;
    }

    private void startNewDrops() {
        newEvictions.forEach((segment, drops) ->
                dropRanges(segment, drops.ranges.takeRanges(), drops, () -> drops.callbacks.forEach(Runnable::run)));
        newReleases.forEach((segment, drops) -> dropRanges(segment, drops.ranges.takeRanges(), null, () -> {}));
        newEvictions.clear();
        newReleases.clear();
    }

    /** Without {@code eviction}, pages that stay are not dropped again. */
    private void dropRanges(
            Segment segment, List<Range> requestedRanges, @Nullable Drops eviction, Runnable onComplete) {
        // A missing file has no pages to drop or to count.
        List<Range> ranges = segment.located
                ? excludeUnconfirmedPages(segment, requestedRanges, eviction != null && eviction.urgent)
                : List.of();
        if (isAboutToBeDeleted(segment) || ranges.isEmpty()) {
            scheduler.schedule(0, onComplete);
            return;
        }
        segment.volume.drops.<Map<Range, Integer>>runCall(
                callback -> segment.volume.files.drop(segment.id, ranges, callback),
                Callback.of(
                        residentBytesByRange -> {
                            if (eviction != null && !isAboutToBeDeleted(segment)) {
                                residentBytesByRange.forEach(
                                        (range, bytes) -> addUndropped(segment, range, bytes, eviction.urgent));
                            }
                            onComplete.run();
                        },
                        // A deleted file has no pages, and a read reports any other error.
                        failure -> onComplete.run()));
    }

    /**
     * A failed write-back leaves pages clean, and may not have been reported yet. So unconfirmed pages stay, and count as
     * undropped, until they are confirmed or freed.
     */
    private List<Range> excludeUnconfirmedPages(Segment segment, List<Range> ranges, boolean urgent) {
        if (ranges.stream().noneMatch(segment.unconfirmedRanges::overlaps)) {
            return ranges;
        }
        RangeSet confirmedRanges = new RangeSet();
        RangeSet keptRanges = new RangeSet();
        for (Range range : ranges) {
            confirmedRanges.addDifference(range, segment.unconfirmedRanges);
            keptRanges.addDifference(range, segment.pooledRanges);
        }
        confirmedRanges.listRanges().forEach(keptRanges::remove);
        keptRanges.listRanges().forEach(range -> addUndropped(segment, range, range.length(), urgent));
        return confirmedRanges.listRanges();
    }

    private void addUndropped(Segment segment, Range range, int bytes, boolean urgent) {
        Drops drops = undroppedEvictions.computeIfAbsent(segment, unused -> new Drops());
        drops.urgent |= urgent;
        drops.ranges.addDifference(range, segment.pooledRanges);
        drops.residentBytes += bytes;
    }
}

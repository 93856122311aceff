package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.SegmentFiles.Range;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has a copy kept of the ranges that one directory's device has refused, until they are confirmed or freed. Their pages
 * are clean, so the kernel can evict them before their chunks have moved.
 */
final class RefusedRangeRetainer {
    private static final long UPDATE_INTERVAL_NANOS = 250 * Durations.MILLISECOND;

    private final DiskContext context;
    private final Volume volume;
    private final Map<Segment, List<Range>> retainedRangesBySegment = new LinkedHashMap<>();
    private boolean updateScheduled;

    RefusedRangeRetainer(DiskContext context, Volume volume) {
        this.context = context;
        this.volume = volume;
    }

    /** Adds the segments whose write-back has failed, and those that the previous process has retained. */
    void addRefusedSegments() {
        Set<Long> retainedIds = volume.files.listRetainedSegments();
        retainedIds.stream()
                .filter(id -> !context.segmentsById.containsKey(id))
                .forEach(id -> volume.files.retainRanges(id, List.of()));
        for (Segment segment : context.segmentsById.values()) {
            if (segment.volume.equals(volume)
                    && (segment.writeBackFailed || retainedIds.contains(segment.id))
                    && !retainedRangesBySegment.containsKey(segment)) {
                retainRanges(segment);
            }
        }
        scheduleUpdate();
    }

    private void retainRanges(Segment segment) {
        List<Range> ranges = segment.untrackedRanges.listRanges();
        if (!ranges.equals(retainedRangesBySegment.put(segment, ranges))) {
            volume.files.retainRanges(segment.id, ranges);
        }
        if (ranges.isEmpty()) {
            retainedRangesBySegment.remove(segment);
        }
    }

    private void scheduleUpdate() {
        if (!updateScheduled && !retainedRangesBySegment.isEmpty()) {
            updateScheduled = true;
            context.scheduler.schedule(UPDATE_INTERVAL_NANOS, () -> {
                updateScheduled = false;
                List.copyOf(retainedRangesBySegment.keySet()).forEach(this::retainRanges);
                scheduleUpdate();
            });
        }
    }
}

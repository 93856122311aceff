package io.spongepool.core.disk;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.SegmentFiles.Range;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Returns the freed ranges of one directory to the file system, beside the device's transfers. */
final class SpaceReleaser {
    /** Lets the frees of one file merge into an unlink. A hole, which can make the kernel write, waits for longer. */
    private static final long UNLINK_DELAY_NANOS = 50 * Durations.MILLISECOND;

    /** With {@code discard} on a busy disk, each call waits for a turn of the device. */
    private static final int MAX_CALL_COUNT = 16;

    private final DiskContext context;
    private final Volume volume;
    private final Set<Segment> segmentsWithFreedRanges = new LinkedHashSet<>();
    private final Set<Segment> dueSegments = new LinkedHashSet<>();
    private final Set<Segment> runningSegments = new HashSet<>();
    private boolean unlinkScheduled;
    private boolean failing;

    SpaceReleaser(DiskContext context, Volume volume) {
        this.context = context;
        this.volume = volume;
    }

    void addSegment(Segment segment) {
        segmentsWithFreedRanges.add(segment);
    }

    void removeSegment(Segment segment) {
        segmentsWithFreedRanges.remove(segment);
        dueSegments.remove(segment);
    }

    /** Frees a range that no system call uses. */
    void freeRange(Segment segment, Range range) {
        segment.liveRanges.remove(range);
        segment.removeUnconfirmedRange(range);
        int poolBytes = segment.pooledRanges.contains(range) ? range.length() : 0;
        segment.pooledRanges.remove(range);
        segment.freedPoolBytes += poolBytes;
        context.freedPoolBytes += poolBytes;
        segment.inactiveRanges.remove(range);
        segment.freedRanges.add(range);
        segment.hasCachedFreedRanges = true;
        addSegment(segment);
        if (segment.liveRanges.isEmpty() && !unlinkScheduled) {
            unlinkScheduled = true;
            context.scheduler.schedule(UNLINK_DELAY_NANOS, () -> {
                unlinkScheduled = false;
                releaseSpace(false);
            });
        }
    }

    /** Returns whether freed space is about to return to the file system. */
    boolean isMakingProgress() {
        return !failing && (!segmentsWithFreedRanges.isEmpty() || !runningSegments.isEmpty());
    }

    /** Deletes the empty segments and, with {@code punchHoles}, frees the ranges in the others. */
    void releaseSpace(boolean punchHoles) {
        for (Segment segment : segmentsWithFreedRanges) {
            if (punchHoles || segment.liveRanges.isEmpty()) {
                dueSegments.add(segment);
            }
        }
        startCalls();
    }

    void runPass() {
        boolean failed = volume.getState() == Volume.State.FAILED;
        for (Segment segment : segmentsWithFreedRanges) {
            if (failed || failing || !canPunch(segment)) {
                dropFreedPages(segment);
            }
        }
        if (!failed) {
            releaseSpace(true);
        }
    }

    /** The kernel drops a clean large page whole if it cannot split it at a hole, even if the device has refused it. */
    private static boolean canPunch(Segment segment) {
        return segment.located && segment.untrackedRanges.isEmpty();
    }

    /** Returns the memory of freed slots while the disk cannot return their space. */
    private void dropFreedPages(Segment segment) {
        int poolBytes = segment.freedPoolBytes;
        if (poolBytes == 0 && !segment.hasCachedFreedRanges) {
            return;
        }
        segment.hasCachedFreedRanges = false;
        segment.freedPoolBytes = 0;
        List<Range> ranges = segment.freedRanges.listRanges();
        volume.drops.<Map<Range, Integer>>runCall(
                callback -> volume.files.drop(segment.id, ranges, callback),
                Callback.of(
                        residentBytesByRange -> {
                            // The first attempt only starts the write-back of dirty pages.
                            int residentBytes = Math.min(
                                    poolBytes,
                                    residentBytesByRange.values().stream().reduce(0, Integer::sum));
                            segment.hasCachedFreedRanges |= !residentBytesByRange.isEmpty();
                            segment.freedPoolBytes += residentBytes;
                            context.freedPoolBytes -= poolBytes - residentBytes;
                        },
                        failure -> context.freedPoolBytes -= poolBytes));
    }

    private void startCalls() {
        Iterator<Segment> segments = dueSegments.iterator();
        while (segments.hasNext() && runningSegments.size() < MAX_CALL_COUNT) {
            Segment segment = segments.next();
            if (!runningSegments.contains(segment)) {
                segments.remove();
                segmentsWithFreedRanges.remove(segment);
                startCall(segment);
            }
        }
    }

    private void startCall(Segment segment) {
        boolean empty = segment.liveRanges.isEmpty();
        int bytes = segment.freedRanges.getByteCount();
        if (!empty && (bytes == 0 || !canPunch(segment))) {
            if (bytes > 0 && segment.located) {
                addSegment(segment);
            }
            return;
        }
        List<Range> ranges = segment.freedRanges.takeRanges();
        int poolBytes = segment.freedPoolBytes;
        segment.freedPoolBytes = 0;
        segment.hasCachedFreedRanges = false;
        runningSegments.add(segment);
        Callback<Boolean> callback = Callback.of(
                unused -> {
                    failing = false;
                    context.freedPoolBytes -= poolBytes;
                    segment.addOccupiedBytes(empty ? -segment.occupiedBytes : -bytes);
                    if (empty && segment.volume.equals(volume)) {
                        removeSegment(segment);
                        context.segmentsById.remove(segment.id);
                        context.readAhead.removeSegment(segment);
                        context.dropper.removeSegment(segment);
                    }
                    finishCall(segment);
                },
                failure -> {
                    if (!failing) {
                        context.eventLog.warn(
                                "Cannot return freed space in " + volume.files.getName() + ": " + failure.message());
                    }
                    failing = true;
                    segment.freedPoolBytes += poolBytes;
                    segment.hasCachedFreedRanges = true;
                    ranges.forEach(segment.freedRanges::add);
                    segment.volume.releaser.addSegment(segment);
                    finishCall(segment);
                });
        if (empty) {
            context.writer.forgetSegment(segment);
            volume.files.unlink(segment.id, callback);
        } else {
            volume.files.punch(segment.id, ranges, callback);
        }
    }

    private void finishCall(Segment segment) {
        runningSegments.remove(segment);
        startCalls();
        context.writer.resumeWrites();
    }
}

package io.spongepool.core.disk;

import io.spongepool.core.common.Trigger;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.EventLog;
import io.spongepool.core.port.Scheduler;
import io.spongepool.core.port.SegmentFiles.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the parts of one store share. */
final class DiskContext {
    final DiskSettings settings;
    final Scheduler scheduler;
    final EventLog eventLog;
    final List<Volume> volumes = new ArrayList<>();
    final Map<String, DeviceScheduler> devicesById = new LinkedHashMap<>();
    final Map<String, FileSystemSpace> spacesById = new LinkedHashMap<>();

    /** The segments of all directories. Ids are random, so an address never resolves to a file of another disk. */
    final Map<Long, Segment> segmentsById = new LinkedHashMap<>();

    final PageDropper dropper;
    final ReadAhead readAhead;
    final SlotWriter writer;

    /** The unwritten bytes above which the disks write, whatever other jobs do. */
    long writeBackThresholdBytes = Long.MAX_VALUE;

    /** The pool memory of freed slots, which stays cached until their holes are punched. */
    long freedPoolBytes;

    private final Trigger progressReport;
    private DiskStore.@Nullable Listener listener;
    private volatile Map<String, String> failureReasons = Map.of();
    private long unwrittenBytes;
    private long unreportedBytes;

    DiskContext(DiskSettings settings, Scheduler scheduler, RandomGenerator random, EventLog eventLog) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.eventLog = eventLog;
        progressReport = new Trigger(scheduler, this::reportProgress);
        dropper = new PageDropper(scheduler);
        readAhead = new ReadAhead(scheduler, dropper);
        writer = new SlotWriter(this, random);
    }

    long getNanos() {
        return scheduler.getNanos();
    }

    void setListener(DiskStore.Listener listener) {
        this.listener = listener;
    }

    /** Thread-safe. */
    Map<String, String> getFailureReasons() {
        return failureReasons;
    }

    /** {@code reason} is null for a directory that has recovered. */
    void setFailureReason(String directoryName, @Nullable String reason) {
        Map<String, String> reasons = new TreeMap<>(failureReasons);
        reasons.compute(directoryName, (name, previous) -> reason);
        failureReasons = Collections.unmodifiableMap(reasons);
    }

    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    void addUnwrittenBytes(long delta) {
        unwrittenBytes += delta;
        if (delta < 0) {
            unreportedBytes -= delta;
            progressReport.request();
        }
    }

    /** Tells the listener, after the pending write callbacks, of slots whose bytes may not be on any disk. */
    void reportUnreliableSlots(Set<Long> addresses) {
        DiskStore.Listener target = listener;
        if (target != null && !addresses.isEmpty()) {
            scheduler.schedule(0, () -> target.onWriteBackFailure(addresses));
        }
    }

    /** Registers the unknown segments of {@code volume} as free. What is not restored is deleted later. */
    void registerSegments(Volume volume, Map<Long, Integer> lengthsById) {
        new TreeMap<>(lengthsById).forEach((id, length) -> {
            Segment segment = segmentsById.get(id);
            if (segment == null) {
                addInheritedSegment(volume, id, length).addOccupiedBytes(length);
            } else if (!segment.located) {
                segment.volume.releaser.removeSegment(segment);
                segment.volume.slotBytes -= segment.liveRanges.getByteCount();
                segment.volume = volume;
                segment.located = true;
                segment.addOccupiedBytes(length);
                volume.slotBytes += segment.liveRanges.getByteCount();
                volume.releaser.addSegment(segment);
            }
        });
    }

    Segment addInheritedSegment(Volume volume, long id, int length) {
        Segment segment = new Segment(volume, id);
        segment.untrackedRanges.add(new Range(0, length));
        segment.appendOffset = length;
        segment.freedRanges.add(new Range(0, length));
        segmentsById.put(id, segment);
        volume.releaser.addSegment(segment);
        return segment;
    }

    void dispatchAllDevices() {
        volumes.forEach(volume -> volume.device.requestDispatch());
    }

    private void reportProgress() {
        long bytes = unreportedBytes;
        unreportedBytes = 0;
        if (listener != null) {
            listener.onWriteBack(bytes);
        }
    }
}

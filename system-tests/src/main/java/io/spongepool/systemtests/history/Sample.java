package io.spongepool.systemtests.history;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A node's own metrics and the operating system's figures ({@code OS_*}) at one time. */
record Sample(long timeMillis, String machineId, Map<String, Long> values) {
    static final String ANONYMOUS_BYTES = "OS_ANONYMOUS_BYTES";
    static final String CACHED_BYTES = "OS_CACHED_BYTES";
    static final String PEAK_RESIDENT_BYTES = "OS_PEAK_RESIDENT_BYTES";
    static final String TMPFS_BYTES = "OS_TMPFS_BYTES";
    static final String DISK_BYTES = "OS_DISK_BYTES";
    /** The least room for the node's own chunks since the previous sample, by {@link DiskRoomMeter}. */
    static final String MIN_ROOM_BYTES = "OS_MIN_ROOM_BYTES";
    /** The same for other nodes' chunks. */
    static final String MIN_LENDABLE_BYTES = "OS_MIN_LENDABLE_BYTES";

    /** The hash code of the node's {@code rack.id}, or 0 without that setting. */
    static final String RACK_HASH = "RACK_HASH";

    /** The highest use of a tenant's memory limit in the node's status of the cluster. Only nodes with sessions and limits have it. */
    static final String MEMORY_LIMIT_PERCENT = "MEMORY_LIMIT_PERCENT";

    static final String DESCRIPTORS = "OS_DESCRIPTORS";
    static final String THREADS = "OS_THREADS";

    static Sample parseEvent(Event event) {
        return new Sample(
                event.timeMillis(),
                event.actor(),
                Arrays.stream(event.detail().split(" "))
                        .map(pair -> pair.split("=", 2))
                        .collect(Collectors.toMap(pair -> pair[0].intern(), pair -> Long.valueOf(pair[1]))));
    }

    long getValue(String name) {
        return requireNonNull(values.get(name), () -> "The sample has no value " + name);
    }

    /** Returns the chunks that the node keeps in its anonymous memory. */
    long getDiscardableBytes() {
        return getValue("CLEAN_COPY_BYTES") + getValue("DISCARDABLE_POOL_BYTES");
    }

    Event toEvent(int nodeIndex) {
        String detail = values.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining(" "));
        return new Event(timeMillis, Event.Phase.OK, Operation.SAMPLE, nodeIndex, machineId, Event.Extent.NONE, detail);
    }

    List<String> listValuesAbove(Map<String, Long> limits) {
        return limits.entrySet().stream()
                .filter(limit -> getValue(limit.getKey()) > limit.getValue())
                .map(limit -> limit.getKey() + "=" + getValue(limit.getKey()) + " (limit " + limit.getValue() + ")")
                .toList();
    }
}

package io.spongepool.bench.scenario;

import io.spongepool.node.config.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * One worker.
 *
 * @param memoryBytes its idle memory beyond the headroom
 * @param reservedBytes the part of that which is {@code memory.reserved}
 * @param linkRate bytes per second, or 0 for no limit
 * @param diskJobReaderCount the readers of another job on its first disk
 * @param scanRate the rate at which that job reads through the page cache, or 0 if it reads directly and without pause
 * @param hasWriterJob whether another job syncs and writes files on its first disk
 */
public record NodeSpec(
        int index,
        String group,
        int rack,
        long memoryBytes,
        long reservedBytes,
        long headroomBytes,
        long ownTaskBytes,
        long linkRate,
        int diskCount,
        DiskSpec disk,
        int diskJobReaderCount,
        long scanRate,
        boolean hasWriterJob) {
    /** The default group of tasks, and the group on which an engine job runs. */
    public static final String OWNER_GROUP = "owners";

    /** The default group of faults, and the group that determines the server count of HDFS and Valkey. */
    public static final String LENDER_GROUP = "lenders";

    private static final int MAX_RACK_COUNT = 250;
    private static final long MAX_OWN_TASK_BYTES = 8L << 30;
    private static final long MIN_AVAILABLE_BYTES = 16 << 20;
    private static final long AUTOMATIC_READ_AHEAD = -1;

    /** Returns the memory that no process uses: the page cache of local files, or Spongepool's pool and headroom. */
    public long getAvailableBytes() {
        return memoryBytes + headroomBytes;
    }

    static List<NodeSpec> parseAll(ScenarioProperties properties) {
        int rackCount = properties.getCount("rack.count", 1, 1, MAX_RACK_COUNT);
        List<NodeSpec> nodes = new ArrayList<>();
        for (String group : properties.listGroups("nodes.")) {
            String prefix = "nodes." + group + ".";
            int count = properties.getCount(prefix + "count", 1, 1, 10_000);
            Distribution memory = parseInherited(properties, prefix, "memory", "256 MiB", Units::parseSize);
            Distribution link = parseInherited(properties, prefix, "link-rate", "0", Units::parseRate);
            Distribution diskRate = parseInherited(properties, prefix, "disk-rate", "0", Units::parseRate);
            Distribution diskSize = parseInherited(properties, prefix, "disk-size", "32 GiB", Units::parseSize);
            Distribution headroom = parseInherited(properties, prefix, "headroom", "8 GiB", Units::parseSize);
            Distribution seek = parseInherited(
                    properties,
                    prefix,
                    "seek-time",
                    "8ms",
                    text -> Units.parseDuration(text).toNanos());
            Distribution readAhead = parseInherited(
                    properties,
                    prefix,
                    "read-ahead",
                    "auto",
                    text -> text.equals("auto") ? AUTOMATIC_READ_AHEAD : Units.parseSize(text));
            int diskCount = properties.getCount(prefix + "disks", properties.getCount("nodes.disks", 1, 1, 64), 0, 64);
            int rack = properties.getText(prefix + "rack", "").isEmpty()
                    ? -1
                    : properties.getCount(prefix + "rack", 0, 0, MAX_RACK_COUNT - 1);
            int reservedPercent = properties.getCount(prefix + "reserved-percent", 0, 0, 100);
            boolean diskJob = properties.getFlag(prefix + "disk-job", false);
            int readerCount = properties.getCount(prefix + "disk-job-readers", 1, 1, 64);
            long scanRate = properties.parseValue(prefix + "disk-job-scan-rate", "0", Units::parseRate);
            long ownTaskBytes = properties.getSize(prefix + "own-task", "0", MAX_OWN_TASK_BYTES);
            for (int index = 0; index < count; index++) {
                DiskSpec disk = new DiskSpec(
                        diskSize.getValue(index, count),
                        diskRate.getValue(index, count),
                        seek.getValue(index, count),
                        readAhead.getValue(index, count));
                long availableBytes = memory.getValue(index, count) + headroom.getValue(index, count);
                if (availableBytes < MIN_AVAILABLE_BYTES) {
                    throw new IllegalArgumentException(prefix + "memory and " + prefix
                            + "headroom must add up to at least " + Units.formatSize(MIN_AVAILABLE_BYTES));
                }
                nodes.add(new NodeSpec(
                        nodes.size(),
                        group,
                        rack < 0 ? nodes.size() % rackCount : rack,
                        memory.getValue(index, count),
                        memory.getValue(index, count) * reservedPercent / 100,
                        headroom.getValue(index, count),
                        ownTaskBytes,
                        link.getValue(index, count),
                        diskCount,
                        disk.readAheadBytes() == AUTOMATIC_READ_AHEAD ? disk.chooseReadAhead(availableBytes) : disk,
                        diskJob ? readerCount : 0,
                        scanRate,
                        properties.getFlag(prefix + "writer-job", false)));
            }
        }
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("The scenario has no key nodes.NAME.count");
        }
        return nodes;
    }

    private static Distribution parseInherited(
            ScenarioProperties properties,
            String prefix,
            String key,
            String defaultValue,
            ToLongFunction<String> parser) {
        // Parsed separately, so that an error names the key that is in the file.
        properties.parseValue("nodes." + key, defaultValue, text -> Distribution.parse(text, parser));
        return properties.parseValue(
                prefix + key,
                properties.getText("nodes." + key, defaultValue),
                text -> Distribution.parse(text, parser));
    }

    public static List<NodeSpec> selectGroup(List<NodeSpec> nodes, String group) {
        List<NodeSpec> members =
                nodes.stream().filter(node -> node.group.equals(group)).toList();
        if (members.isEmpty()) {
            throw new IllegalArgumentException("no node group is named " + group);
        }
        return members;
    }
}

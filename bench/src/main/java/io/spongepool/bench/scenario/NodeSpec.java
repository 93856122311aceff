package io.spongepool.bench.scenario;

import io.spongepool.node.config.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** One machine. A rate of 0 means no limit; {@code diskJobReaderCount} readers of another job use its first disk. */
public record NodeSpec(
        int index,
        String group,
        int rack,
        long memoryBytes,
        long ownTaskBytes,
        long linkRate,
        int diskCount,
        long diskRate,
        long diskBytes,
        int diskJobReaderCount) {
    /** The default group of tasks, and the group on which an engine job runs. */
    public static final String OWNER_GROUP = "owners";

    /** The default group of faults, and the group that determines the server count of HDFS and Valkey. */
    public static final String LENDER_GROUP = "lenders";

    private static final long MAX_OWN_TASK_BYTES = 8L << 30;

    static List<NodeSpec> parseAll(ScenarioProperties properties) {
        int rackCount = properties.getCount("rack.count", 1, 1, 250);
        List<NodeSpec> nodes = new ArrayList<>();
        for (String group : properties.listGroups("nodes.")) {
            String prefix = "nodes." + group + ".";
            int count = properties.getCount(prefix + "count", 1, 1, 10_000);
            Distribution memory = parseInherited(properties, prefix, "memory", "256 MiB", Units::parseSize);
            Distribution link = parseInherited(properties, prefix, "link-rate", "0", Units::parseRate);
            Distribution diskRate = parseInherited(properties, prefix, "disk-rate", "0", Units::parseRate);
            Distribution diskSize = parseInherited(properties, prefix, "disk-size", "32 GiB", Units::parseSize);
            int diskCount = properties.getCount(prefix + "disks", properties.getCount("nodes.disks", 1, 1, 64), 1, 64);
            boolean diskJob = properties.getFlag(prefix + "disk-job", false);
            int readerCount = properties.getCount(prefix + "disk-job-readers", 1, 1, 64);
            long ownTaskBytes = properties.getSize(prefix + "own-task", "0", MAX_OWN_TASK_BYTES);
            for (int index = 0; index < count; index++) {
                nodes.add(new NodeSpec(
                        nodes.size(),
                        group,
                        nodes.size() % rackCount,
                        memory.getValue(index, count),
                        ownTaskBytes,
                        link.getValue(index, count),
                        diskCount,
                        diskRate.getValue(index, count),
                        diskSize.getValue(index, count),
                        diskJob ? readerCount : 0));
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

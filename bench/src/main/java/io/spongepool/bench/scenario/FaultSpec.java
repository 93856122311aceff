package io.spongepool.bench.scenario;

import io.spongepool.node.config.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * A timed fault.
 *
 * @param atMillis the time after the start, or {@link #AFTER_WRITES}
 * @param count how many of {@code candidates} are hit, fullest lender first
 * @param durationMillis when the fault is undone, or 0 for never
 * @param minLentBytes what each affected node must lend at that time for the run to be valid
 * @param waitsForRepair whether the fault lasts at least until the stripes that it degraded are repaired
 * @param startsDiskJobs whether the other jobs on the disks start only with this fault
 */
public record FaultSpec(
        Action action,
        long atMillis,
        List<NodeSpec> candidates,
        int count,
        long durationMillis,
        long minLentBytes,
        boolean waitsForRepair,
        boolean startsDiskJobs) {
    public static final long AFTER_WRITES = -1;

    /** What happens to the node. */
    public enum Action {
        KILL,
        PAUSE,
        PARTITION,
        SLOW,
        SLOW_DISK,
        RECLAIM,
        DRAIN,
        GROW;

        public boolean keepsNodeAvailable() {
            return this == RECLAIM || this == DRAIN || this == GROW;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    static List<FaultSpec> parseAll(ScenarioProperties properties, List<NodeSpec> nodes) {
        List<FaultSpec> faults = new ArrayList<>();
        for (String name : properties.listGroups("fault.")) {
            String prefix = "fault." + name + ".";
            List<NodeSpec> candidates = properties.parseValue(
                    prefix + "nodes", NodeSpec.LENDER_GROUP, group -> NodeSpec.selectGroup(nodes, group));
            faults.add(new FaultSpec(
                    properties.parseValue(
                            prefix + "action",
                            "",
                            text -> ScenarioProperties.parseChoice(text, List.of(Action.values()))),
                    properties.parseValue(
                            prefix + "at",
                            "written",
                            text -> text.equals("written")
                                    ? AFTER_WRITES
                                    : Units.parseDuration(text).toMillis()),
                    candidates,
                    properties.getCount(prefix + "count", 1, 1, candidates.size()),
                    properties
                            .parseValue(prefix + "duration", "0s", Units::parseDuration)
                            .toMillis(),
                    properties.parseValue(prefix + "min-lent", "0", Units::parseSize),
                    properties.getFlag(prefix + "wait-for-repair", false),
                    properties.getFlag(prefix + "start-disk-jobs", false)));
        }
        return faults;
    }
}

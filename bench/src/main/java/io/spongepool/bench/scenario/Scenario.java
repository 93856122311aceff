package io.spongepool.bench.scenario;

import io.spongepool.node.config.Units;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One variant of a scenario file.
 *
 * @param headline whether the variant counts towards the scenario's speedup
 * @param stores what the tasks or the job spill to, one run each
 * @param minLentBytes lent memory that the cluster must reach for the run to be valid
 * @param warmUp how long servers run other tasks first, as daemons that have been up for days would have
 */
public record Scenario(
        String variant,
        boolean headline,
        List<Store> stores,
        List<NodeSpec> nodes,
        long uplinkRate,
        Map<String, String> settings,
        List<TaskSpec> tasks,
        List<FaultSpec> faults,
        long minLentBytes,
        Duration warmUp,
        Job job) {
    /** Shell commands for a real engine's job, which replaces the tasks unless {@code command} is empty. */
    public record Job(String prepareCommand, String command, long memoryBytes) {}

    public static Scenario parse(String variant, ScenarioProperties properties) {
        List<NodeSpec> nodes = NodeSpec.parseAll(properties);
        Scenario scenario = new Scenario(
                variant,
                properties.getFlag("headline", true),
                properties.parse(
                        "stores",
                        "disk, spongepool",
                        text -> Stream.of(text.split(",", -1))
                                .map(name -> ScenarioProperties.parseChoice(name.strip(), List.of(Store.values())))
                                .toList()),
                nodes,
                properties.parse("rack.uplink-rate", "0", Units::parseRate),
                properties.getSection("setting."),
                TaskSpec.parseAll(properties, nodes),
                FaultSpec.parseAll(properties, nodes),
                properties.parse("min-lent", "0", Units::parseSize),
                properties.parse("warm-up", "15s", Units::parseDuration),
                new Job(
                        properties.getText("job.prepare", ""),
                        properties.getText("job.command", ""),
                        properties.parse("job.memory", "1 GiB", Units::parseSize)));
        properties.rejectUnusedKeys();
        if (scenario.tasks.isEmpty() == scenario.job.command.isEmpty()) {
            throw new IllegalArgumentException("A scenario needs either tasks.NAME keys or job.command");
        }
        return scenario;
    }
}

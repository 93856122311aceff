package io.spongepool.systemtests.history;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs mixed tasks through random faults, one at a time, and checks the history and the nodes' idle levels. */
@Command(
        name = "SoakRunner",
        showDefaultValues = true,
        description = "Runs a soak test on a local cluster. Exits with 1 if it fails.")
public final class SoakRunner implements Callable<Integer> {
    private static final int NODE_COUNT = 6;
    private static final int FIRST_OWNER = 4;
    /** A restart would hide a leak, so one tracker and lender (0) and one owner (5) run throughout. */
    private static final int[] RESTARTED_NODES = {1, 2, 3, 4};

    private static final int LOAD_COUNT = 4;
    private static final Duration PROGRESS_INTERVAL = Duration.ofMinutes(5);
    private static final Pattern HEAP_USAGE = Pattern.compile("generation +total \\d+K, used (\\d+)K");
    private static final String HEAP_BYTES = "LIVE_HEAP_BYTES";
    /** A warm node also has its peer connections, loaded classes and thread pools. */
    private static final Map<String, Long> IDLE_GROWTH_LIMITS =
            Map.of(HEAP_BYTES, 8L << 20, Sample.DESCRIPTORS, 32L, Sample.THREADS, 32L);

    private enum Fault {
        KILL_TASK,
        PAUSE_TASK,
        RECLAIM,
        PAUSE_NODE,
        KILL_NODE,
        STOP_NODE
    }

    @Option(names = "--dir", required = true, description = "A new directory for the cluster and its history.")
    Path directory = Path.of("");

    @Option(names = "--duration", description = "The run time, such as 600s.")
    Duration duration = Duration.ofHours(1);

    @Option(names = "--seed", description = "Selects the tasks and faults.")
    long seed = 1;

    private final List<LoadProcess> loads = new ArrayList<>();

    public static void main(String[] arguments) {
        ToolRunner.runTool(new SoakRunner(), arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterBuilder builder = LocalCluster.builder(directory)
                .enableShortCircuit()
                .nodeCount(NODE_COUNT)
                .memoryBytes(96L << 20)
                .setting("disk.write-rate", "100 MiB/s");
        IntStream.range(FIRST_OWNER, NODE_COUNT)
                .forEach(index -> builder.setting(index, "memory.size", "32m").setting(index, "disk.size", "128m"));
        try (RecordedCluster cluster = new RecordedCluster(builder)) {
            List<Sample> baselines = measureFootprints(cluster);
            runFaults(cluster);
            Report report = cluster.checkHistory();
            // Thread pools and buffer caches shrink after a minute without work.
            Thread.sleep(Duration.ofSeconds(70).toMillis());
            List<Sample> footprints = measureFootprints(cluster);
            for (int index = 0; index < NODE_COUNT; index++) {
                Sample baseline = baselines.get(index);
                Map<String, Long> limits = new TreeMap<>(IDLE_GROWTH_LIMITS);
                limits.replaceAll((name, growth) -> baseline.getValue(name) + growth);
                for (String excess : footprints.get(index).listValuesAbove(limits)) {
                    report.addViolation(Report.Rule.P5, "Node " + index + " is above its idle level: " + excess);
                }
            }
            System.out.println(Instant.now() + " Soak of " + duration.toMinutes() + " minutes: " + report);
            return report.getViolations().isEmpty() ? 0 : 1;
        }
    }

    private void runFaults(RecordedCluster cluster) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);
        Instant end = Instant.now().plus(duration);
        while (Instant.now().isBefore(end)) {
            Instant progressTime = Instant.now().plus(PROGRESS_INTERVAL);
            while (Instant.now().isBefore(end) && Instant.now().isBefore(progressTime)) {
                replaceFinishedLoads(cluster, random);
                Thread.sleep(random.nextLong(1000, 5000));
                Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
                injectFault(cluster, fault, random);
                faultCounts.merge(fault, 1, Integer::sum);
            }
            System.out.println(Instant.now() + " Faults so far: " + faultCounts);
            measureFootprints(cluster);
        }
    }

    private void replaceFinishedLoads(RecordedCluster cluster, SplittableRandom random) throws IOException {
        loads.removeIf(load -> !load.process().isAlive());
        while (loads.size() < LOAD_COUNT) {
            int taskCount = 1 << random.nextInt(4);
            long dataBytes = random.nextInt(4) == 0 ? 8L << 20 : random.nextLong(64L << 20, 384L << 20);
            loads.add(cluster.startLoad(
                    random.nextInt(FIRST_OWNER, NODE_COUNT),
                    "--tasks=" + taskCount,
                    "--data=" + dataBytes / taskCount,
                    "--rate=" + (16L << 20) / taskCount,
                    "--write-percent=" + random.nextInt(20, 70),
                    "--duration=" + random.nextInt(20, 240) + "s"));
        }
    }

    private void injectFault(RecordedCluster cluster, Fault fault, SplittableRandom random)
            throws IOException, InterruptedException {
        LoadProcess load = loads.get(random.nextInt(loads.size()));
        int restartedNode = RESTARTED_NODES[random.nextInt(RESTARTED_NODES.length)];
        long outageMillis = random.nextLong(20_000);
        switch (fault) {
            case KILL_TASK -> load.killProcess();
            case PAUSE_TASK -> {
                load.pauseProcess();
                Thread.sleep(outageMillis);
                load.resumeProcess();
            }
            case RECLAIM -> {
                cluster.startReclaim(random.nextInt(FIRST_OWNER), random.nextBoolean() ? 0 : 32L << 20);
                cluster.finishReclaims();
            }
            case PAUSE_NODE -> cluster.pauseNodes(Duration.ofMillis(outageMillis), random.nextInt(NODE_COUNT));
            case KILL_NODE -> {
                cluster.killNode(restartedNode);
                Thread.sleep(outageMillis);
                cluster.startNode(restartedNode);
                cluster.waitForRepair();
            }
            case STOP_NODE -> cluster.restartGracefully(restartedNode);
        }
    }

    /** Samples and prints each node after a full garbage collection. */
    private static List<Sample> measureFootprints(RecordedCluster cluster) throws IOException {
        List<Sample> footprints = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            long processId = cluster.getNode(index).getProcessId();
            Commands.runCommand(Commands.getJdkTool("jcmd"), processId, "GC.run");
            String heapInfo = Commands.runCommand(Commands.getJdkTool("jcmd"), processId, "GC.heap_info");
            Sample sample = cluster.recordSample(index);
            Map<String, Long> values = new TreeMap<>(sample.values());
            values.keySet().removeIf(name -> !name.startsWith("OS_") && !name.equals("FAILED_READS_TOTAL"));
            values.put(
                    HEAP_BYTES,
                    HEAP_USAGE
                            .matcher(heapInfo)
                            .results()
                            .mapToLong(match -> Long.parseLong(match.group(1)) << 10)
                            .reduce(Long::sum)
                            .orElseThrow(() -> new IOException("Cannot parse GC.heap_info: " + heapInfo)));
            System.out.println("  node " + index + ": " + values);
            footprints.add(new Sample(sample.timeMillis(), sample.machineId(), values));
        }
        return footprints;
    }
}

package io.spongepool.simulator;

import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed: a random cluster and load, a safety phase with faults, and a liveness phase without. */
public final class SeededSimulation {
    private static final long RECLAIM_DEADLINE_NANOS = 120 * Durations.SECOND;

    /** A timed-out put and then a renewal, after which an owner knows of every lost copy. */
    private static final long DETECTION_NANOS = 25 * Durations.SECOND;

    /** A holder verifies an old disk gradually, so its owners learn of losses over several renewals. */
    private static final int MIN_HEALTHY_SECONDS = 12;

    private static final int REPAIR_DEADLINE_SECONDS = 300;
    private static final long LIVENESS_DEADLINE_NANOS = 3600 * Durations.SECOND;

    private static final Duration BACKING_TIME = Duration.ofSeconds(Long.getLong("spongepool.backing-seconds", 50));

    /** No task reaches this quota or limit, but it makes discards take effect at once. */
    private static final long UNREACHABLE_BYTES = 1L << 50;

    private final EventQueue queue;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<RandomTask> tasks = new ArrayList<>();
    private final PromiseChecker checker;

    private final boolean extended;
    private boolean discards;
    private boolean reservesMemory;
    private List<String> tenants = List.of();
    private int stepChunkCount = Integer.MAX_VALUE;

    private SeededSimulation(long seed, boolean extended) {
        this.extended = extended;
        queue = new EventQueue(seed);
        network = new SimulatedNetwork(queue);
        checker = new PromiseChecker(nodes);
        checker.disksNeverFill = queue.drawBoolean(0.6);
    }

    /**
     * Runs a seed without own files and with the basic faults, and returns the deterministic digest of its events. Throws
     * at the first violation. Tests name seeds of this method, so new random choices belong in {@link #runExtended}.
     */
    public static long run(long seed) {
        return new SeededSimulation(seed, false).runPhases();
    }

    /** Like {@link #run}, with own files, all faults, short queues of reads, and tasks that keep their files to the end. */
    public static long runExtended(long seed) {
        return new SeededSimulation(seed, true).runPhases();
    }

    /** Like {@link #runExtended}, with tasks that discard prefixes of their files. */
    public static long runWithDiscards(long seed) {
        SeededSimulation simulation = new SeededSimulation(seed, true);
        simulation.discards = true;
        return simulation.runPhases();
    }

    /** Like {@link #runExtended}, with reserved memory on most nodes and, where disks may fill, no disk on some or all. */
    public static long runWithReservedMemory(long seed) {
        SeededSimulation simulation = new SeededSimulation(seed, true);
        simulation.reservesMemory = true;
        simulation.discards = simulation.queue.drawBoolean(0.3);
        return simulation.runPhases();
    }

    /** Like {@link #runExtended}, with three tenants that have random weights and memory limits. */
    public static long runWithTenants(long seed) {
        SeededSimulation simulation = new SeededSimulation(seed, true);
        simulation.tenants = List.of("team:a", "team:b", "team:c");
        // A memory limit may refuse a write if only reserved memory has room.
        simulation.reservesMemory = simulation.checker.disksNeverFill && simulation.queue.drawBoolean(0.4);
        simulation.discards = simulation.queue.drawBoolean(0.3);
        return simulation.runPhases();
    }

    /** Like {@link #runWithDiscards}, with compactions that take a step for each file and for each held copy. */
    public static long runWithCompactionSteps(long seed) {
        SeededSimulation simulation = new SeededSimulation(seed, true);
        simulation.discards = true;
        simulation.stepChunkCount = 1;
        return simulation.runPhases();
    }

    private long runPhases() {
        createCluster();
        nodes.forEach(node -> node.log.stepChunkCount = stepChunkCount);
        HealthObserver healthObserver = new HealthObserver(queue, nodes);
        runSafetyPhase(healthObserver);
        healthObserver.stop();
        runLivenessPhase();
        return queue.getDigest();
    }

    private void createCluster() {
        int nodeCount = (int) queue.drawLogUniform(3, 16) - queue.random.nextInt(3) / 2;
        int nodesPerMachine = queue.drawElement(List.of(1, 1, 1, 2, 3));
        int rackCount = 1 + queue.random.nextInt(extended ? 6 : 3);
        int chunkBytes = 4096 << queue.random.nextInt(7);
        NodeParameters settings = new NodeParameters(
                IntStream.range(0, 1 + queue.random.nextInt(2))
                        .mapToObj(index -> "n" + index)
                        .toList(),
                chunkBytes,
                queue.drawElement(List.of(1, 2, 4, 8, 8, 16)),
                (int) queue.drawLogUniform(6, 64),
                queue.drawElement(List.of(4, 48, 48)),
                queue.drawBoolean(0.2),
                Duration.ofSeconds(queue.drawElement(List.of(1, 10))),
                queue.drawBoolean(0.15) ? 20L * chunkBytes : Long.MAX_VALUE,
                chunkBytes * queue.drawLogUniform(100, 3000),
                BACKING_TIME,
                extended && queue.drawBoolean(0.3) ? (int) queue.drawLogUniform(1, 16) : Integer.MAX_VALUE,
                discards && queue.drawBoolean(0.6) ? UNREACHABLE_BYTES : Long.MAX_VALUE,
                drawTenantPolicies(chunkBytes));
        double disklessProbability =
                reservesMemory && !checker.disksNeverFill ? queue.drawElement(List.of(0.0, 0.5, 1.0, 1.0)) : 0;
        for (int index = 0; index < nodeCount; index++) {
            int machine = index / nodesPerMachine;
            long poolBytes = chunkBytes * (queue.drawLogUniform(1, 200) - 1);
            SimulatedNode.Hardware hardware = new SimulatedNode.Hardware(
                    poolBytes,
                    poolBytes / queue.drawElement(List.of(1, 7)),
                    chunkBytes
                            * (checker.disksNeverFill || queue.drawBoolean(0.2)
                                    ? 100_000
                                    : queue.drawLogUniform(1, 300)),
                    chunkBytes * queue.drawLogUniform(5, 2000));
            if (reservesMemory) {
                hardware = hardware.withReservedMemory(
                        queue.drawBoolean(0.8)
                                ? chunkBytes * queue.drawLogUniform(1, checker.disksNeverFill ? 100 : 400)
                                : 0);
                hardware = queue.drawBoolean(disklessProbability) ? hardware.withoutDisk() : hardware;
            }
            nodes.add(new SimulatedNode(
                    queue,
                    network,
                    new NodeInfo("n" + index, "m" + machine, "r" + machine % rackCount),
                    settings,
                    hardware));
            nodes.get(index).codec.compressedFraction = queue.drawElement(List.of(1.0, 0.8, 0.3));
            nodes.get(index).codec.compressionBytesPerSecond = queue.drawLogUniform(1 << 20, 1L << 36);
            nodes.get(index).taskDirectory.enabled = extended;
            nodes.get(index).info(hardware + " " + settings);
        }
        nodes.forEach(node -> node.log.rackSharingListener = source -> checker.checkRackSharing(node, source));
        nodes.forEach(SimulatedNode::start);
        network.lossProbability = queue.drawElement(List.of(0.0, 0.0, 0.001, 0.01));
        network.duplicateProbability = queue.drawElement(List.of(0.0, 0.02));
        network.maxLatencyNanos = queue.drawLogUniform(Durations.MILLISECOND, 300 * Durations.MILLISECOND);
    }

    private Map<String, TenantPolicy> drawTenantPolicies(int chunkBytes) {
        Map<String, TenantPolicy> policies = new LinkedHashMap<>();
        for (String tenant : tenants) {
            policies.put(
                    tenant,
                    new TenantPolicy(
                            1 + queue.random.nextInt(4),
                            queue.drawBoolean(0.3) ? chunkBytes * queue.drawLogUniform(1, 300) : Long.MAX_VALUE,
                            queue.drawBoolean(0.1) ? UNREACHABLE_BYTES : Long.MAX_VALUE));
        }
        return policies;
    }

    private void runSafetyPhase(HealthObserver healthObserver) {
        FaultInjector injector = new FaultInjector(queue, nodes, checker);
        checker.multipleFailures = queue.drawBoolean(0.15);
        for (int round = queue.random.nextInt(4); round >= 0; round--) {
            startTasks();
            queue.runFor(queue.drawLogUniform(100 * Durations.MILLISECOND, 20 * Durations.SECOND));
            boolean wholeRack = extended && queue.drawBoolean(0.2);
            FaultInjector.Fault fault = queue.drawElement(
                    wholeRack
                            ? FaultInjector.Fault.RACK_FAULTS
                            : extended ? List.of(FaultInjector.Fault.values()) : FaultInjector.Fault.BASIC);
            List<SimulatedNode> faultTargets = wholeRack ? drawRack() : drawMachines(fault);
            Runnable injectFault = () -> injector.runFault(fault, faultTargets);
            Runnable runFault = wholeRack ? () -> checker.runRackFault(injectFault) : injectFault;
            if (queue.drawBoolean(0.35)) {
                runReclaim(fault, faultTargets, runFault);
            } else {
                runFault.run();
            }
            boolean damageHidden = fault.isLatent()
                    && !(extended
                            && queue.runUntil(
                                    healthObserver::hasPassedAfterCorruption,
                                    REPAIR_DEADLINE_SECONDS * Durations.SECOND));
            if (!checker.multipleFailures && (damageHidden || round == 0 || !waitForRepair())) {
                return;
            }
        }
    }

    private List<SimulatedNode> drawMachines(FaultInjector.Fault fault) {
        List<String> machines = Stream.generate(
                        () -> queue.drawElement(nodes).info.machineId())
                .limit(checker.multipleFailures ? 2 : 1)
                .toList();
        return nodes.stream()
                .filter(node -> fault.canHitAllMachines() || machines.contains(node.info.machineId()))
                .toList();
    }

    private List<SimulatedNode> drawRack() {
        String rack = queue.drawElement(nodes).info.rack();
        return nodes.stream().filter(node -> node.info.rack().equals(rack)).toList();
    }

    private void startTasks() {
        for (int count = queue.random.nextInt(4); count >= 0; count--) {
            RandomTask task = new RandomTask(
                    nodes.get(queue.random.nextInt(1 + queue.random.nextInt(nodes.size()))),
                    tasks.size() + 1L,
                    checker,
                    extended && queue.drawBoolean(0.5),
                    discards);
            if (!tenants.isEmpty()) {
                task.assignRandomTenants(tenants);
            }
            tasks.add(task);
        }
    }

    /** Reclaims on some or all lenders, with a fault while the chunks move. */
    private void runReclaim(FaultInjector.Fault fault, List<SimulatedNode> faultTargets, Runnable runFault) {
        long startNanos = queue.getNanos();
        double probability = queue.drawElement(List.of(0.3, 1.0));
        // A reboot resets the lend limit.
        List<SimulatedNode> lenders = nodes.stream()
                .filter(node -> queue.drawBoolean(probability)
                        && !(fault == FaultInjector.Fault.REBOOT && faultTargets.contains(node)))
                .toList();
        lenders.forEach(node -> setLendLimit(node, queue.drawBoolean(0.7) ? 0 : node.getLentBytes() / 2));
        if (extended && queue.drawBoolean(0.3)) {
            startDiskReaders(lenders);
        }
        queue.runFor(queue.drawLogUniform(100_000, Durations.SECOND));
        runFault.run();
        queue.runUntil(
                () -> lenders.stream().allMatch(node -> node.getLentBytes() <= node.lendLimitBytes),
                startNanos + RECLAIM_DEADLINE_NANOS - queue.getNanos());
        List<NodeInfo> lateLenders = lenders.stream()
                .filter(node -> node.getLentBytes() > node.lendLimitBytes && !checker.isReclaimBlocked(node))
                .map(node -> node.info)
                .toList();
        Violation.check(lateLenders.isEmpty(), "P3: lent memory remains 120 s after a reclaim on {0}", lateLenders);
        lenders.forEach(node -> setLendLimit(node, node.hardware.getMemoryBytes()));
        queue.runFor(1);
    }

    /** Other jobs start after the chunks have arrived. They end within 30 s, since these disks can be far slower than real ones. */
    private void startDiskReaders(List<SimulatedNode> lenders) {
        int readerCount = 2 + queue.random.nextInt(7);
        lenders.forEach(node -> node.disk.device.setReaderCount(readerCount));
        queue.schedule(
                queue.random.nextLong(30 * Durations.SECOND),
                () -> lenders.forEach(node -> node.disk.device.setReaderCount(0)));
    }

    private void setLendLimit(SimulatedNode node, long bytes) {
        node.execute(core -> {
            node.lendLimitBytes = bytes;
            checker.limitChangeNanos.put(node, queue.getNanos());
            core.getAdminService().setLendLimit(bytes);
            PromiseChecker.expectEvictionStart(node, bytes);
        });
    }

    private boolean waitForRepair() {
        queue.runFor(DETECTION_NANOS);
        int healthySeconds = 0;
        for (int seconds = 0; seconds < REPAIR_DEADLINE_SECONDS && healthySeconds < MIN_HEALTHY_SECONDS; seconds++) {
            long corruptChunkCount = sumMetric(Metric.CORRUPT_CHUNKS_TOTAL);
            queue.runFor(Durations.SECOND);
            healthySeconds = sumMetric(Metric.DEGRADED_STRIPES) == 0
                            && corruptChunkCount == sumMetric(Metric.CORRUPT_CHUNKS_TOTAL)
                    ? healthySeconds + 1
                    : 0;
        }
        // An owner that failed itself may have stripes with several lost members.
        Violation.check(
                healthySeconds > 0
                        || !checker.disksNeverFill
                        || nodes.stream()
                                .allMatch(node -> mayHaveLostData(node)
                                        || node.getStatus().get(Metric.DEGRADED_STRIPES) == 0),
                "P1: stripes stay degraded although the disks have space");
        Violation.check(
                !checker.disksNeverFill
                        || queue.runUntil(
                                () -> nodes.stream()
                                        .allMatch(node ->
                                                mayHaveLostData(node) || node.log.countRackSharingStripes() == 0),
                                REPAIR_DEADLINE_SECONDS * Durations.SECOND),
                "P8: members of a stripe stay in one other rack although the disks have space");
        return healthySeconds >= MIN_HEALTHY_SECONDS;
    }

    private boolean mayHaveLostData(SimulatedNode node) {
        return node.dataLossAllowedUntilNanos != Durations.NEVER || checker.isExposed(node);
    }

    private long sumMetric(Metric metric) {
        return nodes.stream().mapToLong(node -> node.getStatus().get(metric)).sum();
    }

    private void runLivenessPhase() {
        network.lossProbability = Math.min(network.lossProbability, 0.001);
        network.duplicateProbability = 0;
        tasks.forEach(RandomTask::skipRemainingBursts);
        boolean finished = queue.runUntil(
                () -> {
                    tasks.removeIf(RandomTask::isFinished);
                    return tasks.isEmpty();
                },
                LIVENESS_DEADLINE_NANOS);
        nodes.forEach(node -> node.info(node.getStatus().metrics().toString()));
        Violation.check(finished, "Liveness: {0} tasks never finish", tasks.size());
        queue.runFor(PromiseChecker.CLEANUP_DEADLINE_NANOS);
        checker.checkCleanup();
    }
}

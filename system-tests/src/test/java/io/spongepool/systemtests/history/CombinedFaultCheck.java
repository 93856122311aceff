package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Runs discarding merges, tenants with limits and mounts on a cluster with racks, reserved memory and diskless nodes. Each failure of a
 * machine or a rack overlaps with another fault that the promises cover, so a call may fail only at a tenant's limit, or if its own
 * machine is lost. Only {@code -Dtest=CombinedFaultCheck} runs it; the properties {@code check.seed} and {@code check.minutes}
 * select the schedule and its length, and {@code check.failures} a part of the failures.
 */
class CombinedFaultCheck extends FaultTestBase {
    /** Nodes 0 to 2 are the trackers. The owners share a fourth rack. */
    private static final List<List<Integer>> LENDER_RACKS = List.of(List.of(0, 4), List.of(1, 5), List.of(2, 3));

    private static final List<Integer> LENDERS = List.of(0, 1, 2, 3, 4, 5);
    private static final int DISKLESS_OWNER = 8;
    private static final List<Integer> OWNERS = List.of(6, 7, DISKLESS_OWNER);
    private static final List<Integer> DISKLESS_NODES = List.of(4, 5, DISKLESS_OWNER);
    private static final List<Integer> RESERVING_NODES = List.of(1, 2, 4, 5);
    private static final int CLUSTER_SIZE = LENDERS.size() + OWNERS.size();

    /** The log, its mirror, and the staging that a node without disks keeps resident. */
    private static final long MAX_IDLE_TMPFS_BYTES = 16 * MIB;

    private static final String REACHED_LIMIT = "160m";
    private static final String UNREACHED_LIMIT = "640m";

    private enum Failure {
        CRASH,
        CRASH_AND_ERASE_DISK,
        CRASH_AND_ERASE_TMPFS,
        CRASH_AND_ERASE_ALL,
        CRASH_AND_RESTORE_OLD_DISK,
        CRASH_AND_RESTORE_OLD_MACHINE,
        CRASH_DURING_RECLAIM,
        PAUSE,
        PARTITION,
        RACK_LOSS,
        RACK_PAUSE,
        RACK_PARTITION,
        DRAIN,
        OWNER_LOSS,
        OWNER_OUTAGE
    }

    private enum ConcurrentFault {
        RESTART_OWNER,
        RESTART_OWNER_REPEATEDLY,
        RESTART_OWNER_WITHOUT_MEMORY_DIRECTORY,
        RESTART_OWNER_WITHOUT_MIRROR,
        STOP_OWNER_AND_ERASE_TMPFS,
        PAUSE_OWNER,
        PARTITION_OWNER,
        RESTART_RUNNING_NODES,
        RECLAIM_ALL,
        RECLAIM_ALL_AND_RESTART_OWNER,
        KILL_TASK
    }

    /** A load that is started again whenever it has ended. */
    private record LoadKind(int owner, boolean shortLived, String options) {}

    private final long seed = Long.getLong("check.seed", 1);
    private final SplittableRandom random = new SplittableRandom(seed);
    private final TestNetwork network = registerResource(new TestNetwork());
    private final List<LoadKind> loadKinds = new ArrayList<>();
    private final Map<LoadKind, LoadProcess> loads = new HashMap<>();
    private final List<Failure> pendingFailures = new ArrayList<>();
    private final List<ConcurrentFault> pendingFaults = new ArrayList<>();

    @Test
    @Timeout(value = 2, unit = TimeUnit.HOURS)
    void keepsPromisesWithAllFeaturesTogether() throws Exception {
        errorsPossible = true;
        startCluster(createCombinedBuilder());
        defineLoads();
        List<Failure> failures = System.getProperty("check.failures") == null
                ? List.of(Failure.values())
                : Stream.of(System.getProperty("check.failures").split(",", -1))
                        .map(Failure::valueOf)
                        .toList();
        Instant end = Instant.now().plus(Duration.ofMinutes(Long.getLong("check.minutes", 10)));
        while (Instant.now().isBefore(end)) {
            restartFinishedLoads();
            Thread.sleep(random.nextLong(1000, 4000));
            injectFailure(drawNext(pendingFailures, failures));
            waitForRepair();
            RecordedCluster.waitUntil(
                    "P8 covers all stripes",
                    Duration.ofMinutes(2),
                    () -> cluster.sumMetric("RACK_SHARING_STRIPES") == 0);
        }
        // The final reads prove that the redundancy is restored.
        List<Integer> rack = chooseFrom(LENDER_RACKS);
        printStep("final loss of nodes " + rack);
        for (int nodeIndex : rack) {
            cluster.killNode(nodeIndex);
        }
        cluster.finishLoads();
        // Its mount still has files, whose chunks only the expiry of their leases can free.
        cluster.killNode(OWNERS.get(Math.floorMod(seed + 1, OWNERS.size())));
        Report report = cluster.checkHistory();
        assertThat(report.getMeasurement("permitted_error_count"))
                .as("errors, which only the tasks of a lost owner may get: %s", report)
                .isEqualTo(report.getMeasurement("own_storage_error_count"));
    }

    private ClusterBuilder createCombinedBuilder() throws IOException {
        ClusterBuilder builder = LocalCluster.builder(directory)
                .nodeCount(CLUSTER_SIZE)
                .enableShortCircuit(index -> index != OWNERS.get(0))
                .memoryBytes(64 * MIB)
                .diskBytes(2048 * MIB)
                .setting("tenants.weights", "team:merge=3")
                .setting("tenants.memory-limits", "team:cold=96m, team:mount=64m")
                .setting(
                        "tenants.total-limits",
                        "team:mount=128m, team:full=" + REACHED_LIMIT + ", team:merge=" + UNREACHED_LIMIT);
        for (List<Integer> rack : LENDER_RACKS) {
            rack.forEach(index -> builder.setting(index, "rack.id", "/rack-" + rack.get(0)));
        }
        OWNERS.forEach(index -> builder.setting(index, "rack.id", "/owners")
                .setting(index, "memory.size", "32m")
                .setting(index, "disk.size", seed % 2 == 0 ? "96m" : "512m"));
        if (seed % 2 != 0) {
            // This owner's tasks keep most of their bytes in their own files.
            builder.setting(OWNERS.get(1), "memory.size", "auto");
        }
        DISKLESS_NODES.forEach(index -> builder.setting(index, "disk.directories", ""));
        RESERVING_NODES.forEach(index -> builder.setting(index, "memory.reserved", "192m"));
        network.createNamespaces(builder, CLUSTER_SIZE);
        return builder;
    }

    private void defineLoads() throws Exception {
        for (int index = 0; index < OWNERS.size(); index++) {
            int owner = OWNERS.get(Math.floorMod(seed + index, OWNERS.size()));
            loadKinds.add(new LoadKind(owner, false, "--tenant=team:cold --tasks=1 --data=160m"));
            loadKinds.add(new LoadKind(
                    owner,
                    true,
                    "--tenant=team:merge --total-limit=" + UNREACHED_LIMIT + " --merge --tasks=1 --data=80m --rate="
                            + (index == 0 ? "48m" : "4m")));
        }
        for (int index = 0; index < 2; index++) {
            int owner = OWNERS.get(Math.floorMod(seed + index, OWNERS.size()));
            loadKinds.add(new LoadKind(
                    owner,
                    false,
                    "--tenant=team:full --total-limit=" + REACHED_LIMIT + " --tasks=1 --data=100m --rate=2m"));
            loadKinds.add(new LoadKind(
                    owner,
                    index == 0,
                    "--tenant=team:mount --tasks=1 --data=96m --rate=3m --mount=" + startMount(owner)));
        }
    }

    private Path startMount(int owner) throws Exception {
        Path mountDirectory = directory.resolve("mount-" + owner);
        Path logFile = directory.resolve("mount-" + owner + ".log");
        Process process = Launcher.configureEnvironment(new ProcessBuilder(
                        Launcher.getScript().toString(),
                        "mount",
                        mountDirectory.toString(),
                        "--socket=" + cluster.getNode(owner).getSocket(),
                        "--local-directory=" + Files.createDirectory(directory.resolve("local-" + owner))))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        registerResource(() -> {
            process.destroyForcibly().waitFor();
            Commands.runCommand("umount", "--lazy", mountDirectory);
        });
        RecordedCluster.waitUntil(
                mountDirectory + " is mounted",
                Duration.ofMinutes(1),
                () -> Files.readString(logFile).contains("Mounted"));
        return mountDirectory;
    }

    private void restartFinishedLoads() throws Exception {
        List<LoadProcess> newLoads = new ArrayList<>();
        for (LoadKind kind : loadKinds) {
            int durationSeconds = kind.shortLived() ? random.nextInt(90, 300) : 7200;
            if (!loads.containsKey(kind) || !loads.get(kind).process().isAlive()) {
                String options = "%s --seed=%d --duration=%ds".formatted(kind.options(), seed, durationSeconds);
                loads.put(kind, cluster.startJob(kind.owner(), options.split(" ", -1)));
                newLoads.add(loads.get(kind));
            }
        }
        for (LoadProcess load : newLoads) {
            load.waitUntilReady();
        }
    }

    private void injectFailure(Failure failure) throws Exception {
        List<Integer> nodes = switch (failure) {
            case RACK_LOSS, RACK_PAUSE, RACK_PARTITION -> chooseFrom(LENDER_RACKS);
            case OWNER_LOSS, OWNER_OUTAGE -> List.of(chooseFrom(OWNERS));
            default -> List.of(chooseFrom(LENDERS));
        };
        printStep(failure + " of nodes " + nodes);
        switch (failure) {
            case CRASH -> crashNodes(nodes, false, false);
            case CRASH_AND_ERASE_DISK -> crashNodes(nodes, true, false);
            case CRASH_AND_ERASE_TMPFS -> crashNodes(nodes, false, true);
            case CRASH_AND_ERASE_ALL, RACK_LOSS -> crashNodes(nodes, true, true);
            case CRASH_AND_RESTORE_OLD_DISK -> restoreOldState(nodes.get(0), false);
            case CRASH_AND_RESTORE_OLD_MACHINE -> restoreOldState(nodes.get(0), true);
            case CRASH_DURING_RECLAIM -> crashDuringReclaim(nodes);
            case PAUSE, RACK_PAUSE -> pauseNodes(nodes);
            case PARTITION, RACK_PARTITION -> partitionNodes(nodes);
            case DRAIN -> drainNode(nodes.get(0));
            case OWNER_LOSS, OWNER_OUTAGE -> loseOwner(nodes.get(0), failure == Failure.OWNER_LOSS);
        }
    }

    private void crashNodes(List<Integer> nodes, boolean erasesDisk, boolean erasesTmpfs) throws Exception {
        for (int nodeIndex : nodes) {
            cluster.killNode(nodeIndex);
        }
        for (int nodeIndex : nodes) {
            if (erasesDisk) {
                eraseDisk(nodeIndex);
            }
            if (erasesTmpfs) {
                eraseTmpfs(nodeIndex, true, true);
            }
        }
        // A node that returns at once is still on record as the holder of its chunks.
        boolean returnsAtOnce = random.nextInt(3) == 0;
        if (!returnsAtOnce) {
            injectConcurrentFault(nodes);
        }
        for (int nodeIndex : nodes) {
            cluster.startNode(nodeIndex);
        }
        if (returnsAtOnce) {
            printStep("  started again at once");
            injectConcurrentFault(nodes);
        }
    }

    /** Returns a lender to a snapshot. Without {@code restoresTmpfs}, its tmpfs is either current or empty. */
    private void restoreOldState(int nodeIndex, boolean restoresTmpfs) throws Exception {
        LocalNode node = cluster.getNode(nodeIndex);
        List<Path> roots = new ArrayList<>(List.of(node.getDiskDirectory(), Path.of(node.getSocket() + ".overflow")));
        if (restoresTmpfs) {
            roots.addAll(List.of(
                    node.getMemoryDirectory(), node.findMirrorDirectory().orElseThrow()));
        }
        roots.removeIf(root -> !Files.exists(root));
        cluster.killNode(nodeIndex);
        for (Path root : roots) {
            Commands.runCommand("cp", "-a", root, root + ".old");
        }
        cluster.startNode(nodeIndex);
        Thread.sleep(random.nextLong(5000, 20_000));
        cluster.killNode(nodeIndex);
        for (Path root : roots) {
            removeTree(root);
            Files.move(Path.of(root + ".old"), root);
        }
        if (!restoresTmpfs && random.nextBoolean()) {
            printStep("  with an empty tmpfs");
            eraseTmpfs(nodeIndex, true, true);
        }
        cluster.startNode(nodeIndex);
        injectConcurrentFault(List.of(nodeIndex));
        // Only a read shows that a chunk is outdated, and this command has all of them read.
        Commands.runProcess(Launcher.configureEnvironment(new ProcessBuilder(
                Launcher.getScript().toString(), "status", "--wait-healthy", "--socket=" + node.getSocket())));
    }

    /** The other lenders reclaim too, while the chunks of the crashed one are moving to them. */
    private void crashDuringReclaim(List<Integer> nodes) throws Exception {
        for (int index : LENDERS) {
            cluster.getNode(index).reclaim(0);
        }
        Thread.sleep(random.nextLong(1500));
        crashNodes(nodes, random.nextBoolean(), random.nextBoolean());
        for (int index : LENDERS) {
            cluster.getNode(index).lend(Long.MAX_VALUE);
        }
    }

    private void pauseNodes(List<Integer> nodes) throws Exception {
        for (int nodeIndex : nodes) {
            cluster.beginFault(Operation.PAUSE, nodeIndex);
            cluster.getNode(nodeIndex).pause();
        }
        injectConcurrentFault(nodes);
        for (int nodeIndex : nodes) {
            cluster.getNode(nodeIndex).resume();
            cluster.endFault(Operation.PAUSE, nodeIndex);
        }
    }

    /** The nodes still reach each other. A third of the partitions outlast the leases. */
    private void partitionNodes(List<Integer> nodes) throws Exception {
        long endMillis = System.currentTimeMillis() + (random.nextInt(3) == 0 ? 52_000 : 0);
        for (int nodeIndex : nodes) {
            String host = TestNetwork.getHost(nodes.get(nodes.size() - 1 - nodes.indexOf(nodeIndex)));
            cluster.beginFault(Operation.PARTITION, nodeIndex);
            network.dropPackets(
                    nodeIndex,
                    nodes.size() == 1 ? "" : "ip saddr != " + host + " ip daddr != " + host,
                    "input",
                    "output");
        }
        injectConcurrentFault(nodes);
        Thread.sleep(Math.max(0, endMillis - System.currentTimeMillis()));
        for (int nodeIndex : nodes) {
            network.removeFilter(nodeIndex);
            cluster.endFault(Operation.PARTITION, nodeIndex);
        }
    }

    /** A drained node holds nothing, so it can be erased together with a machine of another rack. */
    private void drainNode(int nodeIndex) throws Exception {
        LocalNode node = cluster.getNode(nodeIndex);
        node.drain();
        Thread.sleep(random.nextLong(1000));
        restartNode(random.nextBoolean() ? nodeIndex : chooseFrom(OWNERS), 0);
        RecordedCluster.waitUntil(
                node + " is drained",
                Duration.ofMinutes(3),
                () -> node.getState().equals("DRAINED"));
        waitForRepair();
        List<Integer> otherRack = chooseFrom(
                LENDER_RACKS.stream().filter(rack -> !rack.contains(nodeIndex)).toList());
        List<Integer> nodes = List.of(nodeIndex, chooseFrom(otherRack));
        printStep("  drained; loss of nodes " + nodes);
        crashNodes(nodes, true, true);
        node.lend(Long.MAX_VALUE);
    }

    /** The owner's tasks may get errors, but no wrong bytes. Other owners' tasks are unaffected. */
    private void loseOwner(int owner, boolean erasesData) throws Exception {
        cluster.beginFault(Operation.STORAGE_FAULT, owner);
        // The range starts before the leases expire, and ends after the clients' timeout.
        long outageMillis = random.nextLong(42_000, 66_000);
        if (erasesData) {
            cluster.killNode(owner);
            eraseDisk(owner);
            eraseTmpfs(owner, true, true);
            cluster.startNode(owner);
        } else {
            switch (random.nextInt(3)) {
                case 0 -> restartNode(owner, outageMillis);
                case 1 -> cluster.pauseNodes(Duration.ofMillis(outageMillis), owner);
                default -> partitionOwner(owner, outageMillis);
            }
        }
        List<LoadProcess> ownerLoads = loads.values().stream()
                .filter(load -> load.nodeIndex() == owner)
                .toList();
        Thread.sleep(3000);
        ownerLoads.forEach(LoadProcess::requestFinish);
        for (LoadProcess load : ownerLoads) {
            assertThat(load.waitForExit()).as("%s has exited", load.name()).isTrue();
        }
        cluster.endFault(Operation.STORAGE_FAULT, owner);
    }

    private void injectConcurrentFault(List<Integer> failedNodes) throws Exception {
        ConcurrentFault fault = drawNext(pendingFaults, List.of(ConcurrentFault.values()));
        int owner = chooseFrom(OWNERS);
        // The range covers the time before detection, the repair delay and the repair.
        Thread.sleep(random.nextLong(18_000));
        printStep("  " + fault + " with owner " + owner);
        List<Integer> healthyNodes = IntStream.range(0, CLUSTER_SIZE)
                .filter(index -> !failedNodes.contains(index))
                .boxed()
                .toList();
        switch (fault) {
            case RESTART_OWNER -> restartNode(owner, random.nextLong(15_000));
            case RESTART_OWNER_REPEATEDLY -> {
                for (int restartCount = 0; restartCount < 4; restartCount++) {
                    restartNode(owner, 0);
                    Thread.sleep(random.nextLong(2000));
                }
            }
            case RESTART_OWNER_WITHOUT_MEMORY_DIRECTORY, RESTART_OWNER_WITHOUT_MIRROR -> {
                boolean erasesMirror = fault == ConcurrentFault.RESTART_OWNER_WITHOUT_MIRROR;
                cluster.killNode(owner);
                eraseTmpfs(owner, !erasesMirror, erasesMirror);
                cluster.startNode(owner);
            }
            case STOP_OWNER_AND_ERASE_TMPFS -> stopOwnerAndEraseTmpfs(owner);
            case PAUSE_OWNER -> cluster.pauseNodes(Duration.ofMillis(random.nextLong(20_000)), owner);
            case PARTITION_OWNER -> partitionOwner(owner, random.nextLong(2000, 25_000));
            case RESTART_RUNNING_NODES -> {
                for (int index : healthyNodes) {
                    cluster.killNode(index);
                }
                startNodesTogether(healthyNodes);
            }
            case RECLAIM_ALL, RECLAIM_ALL_AND_RESTART_OWNER -> {
                List<Integer> lenders =
                        healthyNodes.stream().filter(LENDERS::contains).toList();
                for (int index : lenders) {
                    cluster.startReclaim(index, 0);
                }
                if (fault == ConcurrentFault.RECLAIM_ALL_AND_RESTART_OWNER) {
                    restartNode(owner, 0);
                }
                cluster.waitForReclaims();
                for (int index : lenders) {
                    assertThat(cluster.recordSample(index).getValue(Sample.TMPFS_BYTES))
                            .as("the tmpfs of node %d after its reclaim", index)
                            .isLessThan(MAX_IDLE_TMPFS_BYTES);
                }
                cluster.finishReclaims();
            }
            case KILL_TASK -> loads.get(chooseFrom(loadKinds)).killProcess();
        }
        Thread.sleep(random.nextLong(1000, 4000));
    }

    /** The disk mirror has staged bytes only within {@code disk.size}. That of the diskless owner has no such limit. */
    private void stopOwnerAndEraseTmpfs(int preferredOwner) throws Exception {
        boolean hasRoom = cluster.recordSample(preferredOwner).getValue(Sample.MIN_ROOM_BYTES) > 128 * MIB;
        int owner = hasRoom ? preferredOwner : DISKLESS_OWNER;
        cluster.beginFault(Operation.CRASH, owner);
        cluster.getNode(owner).stop();
        eraseTmpfs(owner, true, true);
        cluster.startNode(owner);
    }

    /** One after another, the last would exceed the 30 s of P6 on a busy machine. */
    private void startNodesTogether(List<Integer> nodes) throws Exception {
        List<FutureTask<Integer>> starts = new ArrayList<>();
        for (int index : nodes) {
            FutureTask<Integer> start = new FutureTask<>(() -> {
                cluster.startNode(index);
                return index;
            });
            starts.add(start);
            new Thread(start, "start-" + index).start();
        }
        for (FutureTask<Integer> start : starts) {
            start.get();
        }
    }

    private void partitionOwner(int owner, long durationMillis) throws Exception {
        cluster.beginFault(Operation.PARTITION, owner);
        network.dropPackets(owner, "", "input", "output");
        Thread.sleep(durationMillis);
        network.removeFilter(owner);
        cluster.endFault(Operation.PARTITION, owner);
    }

    private void restartNode(int nodeIndex, long outageMillis) throws Exception {
        cluster.killNode(nodeIndex);
        Thread.sleep(outageMillis);
        cluster.startNode(nodeIndex);
    }

    /** Includes the disk mirror of a diskless node, which is beside its socket. */
    private void eraseDisk(int nodeIndex) throws IOException {
        LocalNode node = cluster.getNode(nodeIndex);
        removeTree(node.getDiskDirectory());
        removeTree(Path.of(node.getSocket() + ".overflow"));
    }

    private void eraseTmpfs(int nodeIndex, boolean erasesMemoryDirectory, boolean erasesMirror) throws IOException {
        LocalNode node = cluster.getNode(nodeIndex);
        if (erasesMirror) {
            removeTree(node.findMirrorDirectory().orElseThrow());
        }
        if (erasesMemoryDirectory) {
            removeTree(node.getMemoryDirectory());
        }
    }

    /** The rename makes the removal atomic for tasks that create files meanwhile. */
    private static void removeTree(Path root) throws IOException {
        if (Files.exists(root)) {
            Commands.runCommand("rm", "-rf", Files.move(root, Path.of(root + ".removed")));
        }
    }

    /** Draws every value once before any is repeated. */
    private <T> T drawNext(List<T> pendingValues, List<T> allValues) {
        if (pendingValues.isEmpty()) {
            pendingValues.addAll(allValues);
        }
        return pendingValues.remove(random.nextInt(pendingValues.size()));
    }

    private <T> T chooseFrom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private void printStep(String description) {
        System.out.printf("%s seed=%d: %s%n", Instant.now(), seed, description);
    }
}

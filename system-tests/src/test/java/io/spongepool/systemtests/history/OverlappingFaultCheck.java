package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Injects owner restarts and reclaims of all lenders while one lender has failed. The promises cover each such
 * combination, so no call may fail. Only capacities and one link rate differ from the default settings. Only
 * {@code -Dtest=OverlappingFaultCheck} runs it; the properties {@code check.seed} and {@code check.minutes} select the
 * schedule and its length.
 */
class OverlappingFaultCheck extends FaultTestBase {
    private static final List<Integer> OWNERS = List.of(OWNER, OTHER_OWNER);

    private enum LenderFault {
        CRASH,
        CRASH_AND_ERASE,
        PAUSE,
        PARTITION,
        ONE_WAY_PARTITION,
        DISK_FAILURE
    }

    private enum ConcurrentFault {
        RESTART_OWNER,
        RESTART_OWNER_REPEATEDLY,
        RESTART_RUNNING_NODES,
        RECLAIM_ALL,
        RECLAIM_ALL_AND_RESTART_OWNER
    }

    private final long seed = Long.getLong("check.seed", 1);
    private final SplittableRandom random = new SplittableRandom(seed);
    private final TestNetwork network = registerResource(new TestNetwork());
    private final List<TestDisk> disks = new ArrayList<>();
    private final List<LoadProcess> loads = new ArrayList<>();

    @Test
    @Timeout(value = 2, unit = TimeUnit.HOURS)
    void survivesRestartsAndReclaimsDuringLenderFaults() throws Exception {
        startCluster(createDefaultBuilder());
        for (int owner : OWNERS) {
            cluster.startLoad(owner, "--data=384m", "--duration=7200s").waitUntilReady();
        }
        Instant end = Instant.now().plus(Duration.ofMinutes(Long.getLong("check.minutes", 10)));
        List<LenderFault> pendingFaults = new ArrayList<>();
        int failedDiskCount = 0;
        while (Instant.now().isBefore(end)) {
            if (pendingFaults.isEmpty()) {
                pendingFaults.addAll(List.of(LenderFault.values()));
                if (failedDiskCount == LENDER_COUNT) {
                    pendingFaults.remove(LenderFault.DISK_FAILURE);
                }
            }
            replaceFinishedLoads();
            Thread.sleep(random.nextLong(1000, 4000));
            LenderFault fault = pendingFaults.remove(random.nextInt(pendingFaults.size()));
            // Each loop device can fail only once.
            injectLenderFault(
                    fault, fault == LenderFault.DISK_FAILURE ? failedDiskCount++ : random.nextInt(LENDER_COUNT));
        }
        assertThat(cluster.sumMetric("HELD_CHUNKS")).isPositive();
        killSecondMachineAfterRepair();
    }

    private ClusterBuilder createDefaultBuilder() throws Exception {
        ClusterBuilder builder = LocalCluster.builder(directory)
                .enableShortCircuit()
                .nodeCount(NODE_COUNT)
                .diskBytes(3072 * MIB)
                .setting(OWNER, "disk.size", "384m");
        if (seed % 2 == 0) {
            // With an uncapped pool and a disk that is faster than the link, tasks write large spills to their own
            // files.
            builder.setting(OWNER, "memory.size", "auto")
                    .setting(OWNER, "disk.size", "1g")
                    .setting(OWNER, "network.link-rate", "500 Mbit/s");
        }
        network.createNamespaces(builder, NODE_COUNT);
        for (int index = 0; index < LENDER_COUNT; index++) {
            disks.add(registerResource(new TestDisk(directory.resolve("mount-" + index), "ext4", "2G")));
            builder.setting(
                    index,
                    "disk.directories",
                    disks.get(index).getDirectory() + "," + directory.resolve("node-" + index + "/disk"));
        }
        return builder.setting(OTHER_OWNER, "disk.directories", startBusyDisk().toString());
    }

    /** Another job writes to this disk without a sync, so that its node uses direct I/O. */
    private Path startBusyDisk() throws Exception {
        TestDisk disk = registerResource(new TestDisk(directory.resolve("busy-mount"), "ext4", "4G"));
        disk.setWriteRate(100 * MIB);
        Path file = disk.getDirectory().resolveSibling("other-job");
        Process job = new ProcessBuilder(
                        "sh",
                        "-c",
                        "while dd if=/dev/zero of=\"$0\" bs=1M count=64 oflag=direct conv=notrunc status=none; do :; done",
                        file.toString())
                .start();
        registerResource(() -> job.destroyForcibly().waitFor());
        return disk.getDirectory();
    }

    private void replaceFinishedLoads() throws Exception {
        loads.removeIf(load -> !load.process().isAlive());
        while (loads.size() < 2) {
            loads.add(cluster.startLoad(
                    OWNERS.get(random.nextInt(OWNERS.size())),
                    "--data=" + random.nextLong(32 * MIB, 320 * MIB),
                    "--rate=24m",
                    "--duration=" + random.nextInt(15, 90) + "s"));
        }
    }

    private void injectLenderFault(LenderFault fault, int lender) throws Exception {
        System.out.printf("%s seed=%d: %s of node %d%n", Instant.now(), seed, fault, lender);
        switch (fault) {
            case CRASH, CRASH_AND_ERASE -> {
                if (fault == LenderFault.CRASH) {
                    cluster.killNode(lender);
                } else {
                    cluster.killNodeAndEraseChunks(lender);
                }
                injectConcurrentFault(lender);
                cluster.startNode(lender);
            }
            case PAUSE -> {
                cluster.beginFault(Operation.PAUSE, lender);
                cluster.getNode(lender).pause();
                injectConcurrentFault(lender);
                cluster.getNode(lender).resume();
                cluster.endFault(Operation.PAUSE, lender);
            }
            case PARTITION, ONE_WAY_PARTITION -> {
                cluster.beginFault(Operation.PARTITION, lender);
                network.dropPackets(
                        lender, "", (fault == LenderFault.PARTITION ? "input output" : "output").split(" "));
                injectConcurrentFault(lender);
                network.removeFilter(lender);
                cluster.endFault(Operation.PARTITION, lender);
            }
            case DISK_FAILURE -> {
                cluster.beginFault(Operation.STORAGE_FAULT, lender);
                disks.get(lender).failDevice();
                injectConcurrentFault(lender);
                // The next fault must not begin before the node has detected this one.
                waitForLogMessage(lender, "Skipping disk directory");
                disks.get(lender).close();
                cluster.endFault(Operation.STORAGE_FAULT, lender);
            }
        }
        waitForRepair();
    }

    private void injectConcurrentFault(int failedLender) throws Exception {
        ConcurrentFault fault = ConcurrentFault.values()[random.nextInt(ConcurrentFault.values().length)];
        int owner = OWNERS.get(random.nextInt(OWNERS.size()));
        // The range covers the time before detection, the repair delay and the repair.
        Thread.sleep(random.nextLong(20_000));
        System.out.printf("%s   %s with owner %d%n", Instant.now(), fault, owner);
        List<Integer> healthyNodes = IntStream.range(0, NODE_COUNT)
                .filter(index -> index != failedLender)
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
            case RESTART_RUNNING_NODES -> {
                for (int index : healthyNodes) {
                    cluster.killNode(index);
                }
                for (int index : healthyNodes) {
                    cluster.startNode(index);
                }
            }
            case RECLAIM_ALL, RECLAIM_ALL_AND_RESTART_OWNER -> {
                for (int index : healthyNodes) {
                    if (!OWNERS.contains(index)) {
                        cluster.startReclaim(index, 0);
                    }
                }
                if (fault == ConcurrentFault.RECLAIM_ALL_AND_RESTART_OWNER) {
                    restartNode(owner, 0);
                }
                cluster.finishReclaims();
            }
        }
        Thread.sleep(random.nextLong(2000, 6000));
    }

    private void restartNode(int nodeIndex, long outageMillis) throws Exception {
        cluster.killNode(nodeIndex);
        Thread.sleep(outageMillis);
        cluster.startNode(nodeIndex);
    }
}

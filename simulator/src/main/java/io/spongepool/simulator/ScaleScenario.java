package io.spongepool.simulator;

import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A fault-free cluster. The first nodes run one task each; the others are equal lenders.
 *
 * @param rackSize the number of nodes in a rack
 * @param taskBytes the size of each task's spill, largest first
 */
public record ScaleScenario(
        int nodeCount,
        int nodesPerMachine,
        int rackSize,
        int chunkBytes,
        long linkRate,
        Hardware owner,
        Hardware lender,
        List<Long> taskBytes) {
    private static final long MEGABYTE = 1_000_000L;
    private static final long GIGABYTE = 1_000_000_000L;
    private static final long HEADROOM_BYTES = 8L << 30;
    private static final long LINK_RATE = 1_180_000_000L;
    private static final long DISK_RATE = 150L << 20;

    /**
     * Returns spills of 30 to 80 GB on 10 Gbit/s links, with 10 TB of idle memory for each 300 tasks. Chunks of 32 MiB
     * keep the number of events manageable. Spills and chunks are divided by {@code sizeDivisor}, a power of two.
     */
    public static ScaleScenario createTrueSize(int nodeCount, int taskCount, int sizeDivisor) {
        long idleBytes = 10_000 * GIGABYTE / 300 * taskCount / (nodeCount - taskCount);
        long maxBytes = 80 * GIGABYTE / sizeDivisor;
        return new ScaleScenario(
                nodeCount,
                1,
                40,
                (32 << 20) / sizeDivisor,
                LINK_RATE,
                createWorker(0, HEADROOM_BYTES / sizeDivisor, DISK_RATE),
                createWorker(idleBytes, HEADROOM_BYTES / sizeDivisor, DISK_RATE),
                LongStream.range(0, taskCount)
                        .mapToObj(index -> maxBytes - maxBytes * 5 / 8 * index / taskCount)
                        .toList());
    }

    /** Returns the benchmark scenario {@code peak} at full rates, with a tenth of the machines and of each size. */
    static ScaleScenario createPeak(long idleBytes, long diskRate) {
        return new ScaleScenario(
                50,
                1,
                50,
                1 << 20,
                LINK_RATE,
                createWorker(0, HEADROOM_BYTES / 10, diskRate),
                createWorker(idleBytes / 100 / 20, HEADROOM_BYTES / 10, diskRate),
                LongStream.range(0, 30)
                        .mapToObj(index -> 8 * GIGABYTE - 5 * GIGABYTE * index / 29)
                        .toList());
    }

    /** The pool takes all but a quarter of the headroom, which is an eighth of a worker's memory. */
    private static Hardware createWorker(long idleBytes, long headroomBytes, long diskRate) {
        return new Hardware(
                idleBytes + headroomBytes / 4 * 3,
                (long) (Hardware.DIRTY_RATIO * (idleBytes + headroomBytes)),
                2000 * GIGABYTE,
                diskRate);
    }

    /** Returns the benchmark scenario {@code scale}: spills of 100 to 800 MB, which need a third of the idle memory. */
    static ScaleScenario createSkewed(int nodeCount, int taskCount) {
        return new ScaleScenario(
                nodeCount,
                4,
                100,
                256 << 10,
                LINK_RATE / 10,
                createWorker(0, HEADROOM_BYTES / 100, DISK_RATE / 10),
                createWorker(128L << 20, HEADROOM_BYTES / 100, DISK_RATE / 10),
                LongStream.rangeClosed(1, taskCount)
                        .mapToObj(rank -> 100 * MEGABYTE + 700 * MEGABYTE / rank)
                        .toList());
    }
}

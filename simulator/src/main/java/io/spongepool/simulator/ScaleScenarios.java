package io.spongepool.simulator;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.simulator.ScaleScenario.Job;
import io.spongepool.simulator.ScaleScenario.Task;
import io.spongepool.simulator.ScaleScenario.Worker;
import io.spongepool.simulator.model.IdleEviction;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The large clusters that the simulator knows. Those with a benchmark scenario's name have its sizes and rates. */
public final class ScaleScenarios {
    static final List<String> NAMES = List.of(
            "peak",
            "small-peak",
            "peak-4tb",
            "peak-12tb",
            "evicted-peak",
            "evicted-copies-peak",
            "quarter-peak",
            "short-quarter-peak",
            "busy-peak",
            "scan-peak",
            "rolling-peak",
            "true-peak",
            "true-busy-peak",
            "reserved-peak",
            "herd",
            "diskless-herd",
            "fast-disk");

    private static final long MEGABYTE = 1_000_000L;
    private static final long GIGABYTE = 1_000_000_000L;
    private static final long HEADROOM_BYTES = 8L << 30;
    private static final long LINK_RATE = 1_180_000_000L;
    private static final long DISK_RATE = 150L << 20;
    private static final long SEEK_NANOS = 8 * Durations.MILLISECOND;
    private static final long SCALED_BUFFER_BYTES = 22 * MEGABYTE;
    private static final int BUFFER_CHUNKS = 48;
    private static final int DEFAULT_BUFFER_CHUNKS = 128;
    private static final Duration BACKING_TIME = Duration.ofSeconds(50);

    private ScaleScenarios() {}

    /** Returns the scenario {@code name} with {@code workerCount} workers, three fifths of which run a task. */
    static ScaleScenario create(String name, int workerCount) {
        return switch (name) {
            case "peak" -> createPeak(workerCount, 400 * MEGABYTE);
            case "small-peak" -> createSmallPeak(workerCount);
            case "peak-4tb" -> createPeak(workerCount, 200 * MEGABYTE);
            case "peak-12tb" -> createPeak(workerCount, 600 * MEGABYTE);
            case "evicted-peak" ->
                create("peak", workerCount).withEviction(new IdleEviction(6 * Durations.SECOND, 0, 0.6, false));
            case "evicted-copies-peak" ->
                create("peak", workerCount).withEviction(new IdleEviction(6 * Durations.SECOND, 0, 0.6, true));
            case "quarter-peak" -> createQuarterPeak(workerCount, 1);
            case "short-quarter-peak" -> createQuarterPeak(workerCount, 4);
            case "busy-peak" ->
                create("peak", workerCount).withWorkers(worker -> new Worker(worker.hardware(), Job.DIRECT_READER));
            case "scan-peak" ->
                create("peak", workerCount).withWorkers(worker -> new Worker(worker.hardware(), Job.BUFFERED_SCAN));
            case "rolling-peak" -> createRollingPeak(workerCount);
            case "true-peak" -> createTruePeak(workerCount);
            case "true-busy-peak" ->
                createTruePeak(workerCount).withWorkers(worker -> new Worker(worker.hardware(), Job.DIRECT_READER));
            case "herd" -> createHerd(workerCount, DISK_RATE / 10, SEEK_NANOS);
            case "reserved-peak" -> create("peak", workerCount).withWorkers(worker -> reserveMemory(worker, 25));
            case "diskless-herd" ->
                create("herd", workerCount)
                        .withWorkers(worker ->
                                new Worker(reserveMemory(worker, 100).hardware().withoutDisk(), worker.job()));
            case "fast-disk" -> createHerd(workerCount, 1700 * MEGABYTE / 8, 0);
            default -> throw new IllegalArgumentException("Unknown scenario '" + name + "'; expected one of " + NAMES);
        };
    }

    /**
     * Returns spills of 30 to 80 GB on 10 Gbit/s links, with 10 TB of idle memory for each 300 tasks. Large chunks
     * keep the number of events manageable. Spills and chunks are divided by {@code sizeDivisor}, a power of two.
     */
    public static ScaleScenario createTrueSize(int nodeCount, int taskCount, int sizeDivisor) {
        long idleBytes = 10_000 * GIGABYTE / 300 * taskCount / (nodeCount - taskCount);
        long maxBytes = 80 * GIGABYTE / sizeDivisor;
        return new ScaleScenario(
                createList(
                        nodeCount,
                        index -> createWorker(
                                index < taskCount ? 0 : idleBytes, HEADROOM_BYTES / sizeDivisor, DISK_RATE, 0)),
                1,
                40,
                Math.min(CoreSettings.MAX_CHUNK_BYTES, (32 << 20) / sizeDivisor),
                BUFFER_CHUNKS,
                LINK_RATE,
                BACKING_TIME,
                createList(taskCount, index -> new Task(index, maxBytes - maxBytes * 5 / 8 * index / taskCount)));
    }

    /** Returns the benchmark scenario {@code scale}: spills of 100 to 800 MB, which need a third of the idle memory. */
    static ScaleScenario createSkewed(int nodeCount, int taskCount) {
        return new ScaleScenario(
                createList(
                        nodeCount,
                        index -> createWorker(
                                index < taskCount ? 0 : 128L << 20, HEADROOM_BYTES / 100, DISK_RATE / 10, 0)),
                4,
                100,
                256 << 10,
                BUFFER_CHUNKS,
                LINK_RATE / 10,
                BACKING_TIME,
                createList(taskCount, index -> new Task(index, 100 * MEGABYTE + 700 * MEGABYTE / (index + 1))));
    }

    /** The first three fifths of the workers have no idle memory. The others have from a fifth to 1.8 times the mean. */
    private static List<Worker> createWorkers(
            int count, long meanIdleBytes, long headroomBytes, long diskRate, long seekNanos) {
        int ownerCount = getOwnerCount(count);
        return createList(
                count,
                index -> createWorker(
                        index < ownerCount
                                ? 0
                                : interpolateBytes(
                                        meanIdleBytes / 5,
                                        meanIdleBytes / 5 * 9,
                                        index - ownerCount,
                                        count - ownerCount),
                        headroomBytes,
                        diskRate,
                        seekNanos));
    }

    private static ScaleScenario createPeak(int workerCount, long meanIdleBytes) {
        int taskCount = getOwnerCount(workerCount);
        return createScaled(
                createWorkers(workerCount, meanIdleBytes, HEADROOM_BYTES / 100, DISK_RATE / 10, SEEK_NANOS),
                taskCount,
                index -> interpolateBytes(300 * MEGABYTE, 800 * MEGABYTE, index, taskCount));
    }

    /** Five of twelve workers run equal tasks, and the others have equal memory. */
    private static ScaleScenario createSmallPeak(int workerCount) {
        int taskCount = Math.max(1, workerCount * 5 / 12);
        List<Worker> workers = createList(
                workerCount,
                index -> createWorker(
                        index < taskCount ? 0 : 140L << 20, HEADROOM_BYTES / 100, DISK_RATE / 10, SEEK_NANOS));
        return createScaled(workers, taskCount, index -> 400L << 20);
    }

    /** The tasks of the peak arrive over 20 s in random order, and two thirds of them compute. */
    private static ScaleScenario createRollingPeak(int workerCount) {
        SplittableRandom random = new SplittableRandom(1);
        return create("peak", workerCount)
                .withTasks(task -> new Task(
                        task.workerIndex(),
                        task.bytes(),
                        task.runBytes(),
                        random.nextLong(20 * Durations.SECOND),
                        List.of(0L, 40 * MEGABYTE, 150 * MEGABYTE).get(random.nextInt(3)),
                        false));
    }

    /** The peak at its true sizes and rates. The largest chunks keep the number of events manageable. */
    private static ScaleScenario createTruePeak(int workerCount) {
        int taskCount = getOwnerCount(workerCount);
        return new ScaleScenario(
                createWorkers(workerCount, 40 * GIGABYTE, HEADROOM_BYTES, DISK_RATE, SEEK_NANOS),
                1,
                40,
                CoreSettings.MAX_CHUNK_BYTES,
                DEFAULT_BUFFER_CHUNKS,
                LINK_RATE,
                BACKING_TIME,
                createList(
                        taskCount,
                        index -> new Task(
                                index,
                                interpolateBytes(30 * GIGABYTE, 80 * GIGABYTE, index, taskCount),
                                4 * GIGABYTE,
                                0,
                                0,
                                false)));
    }

    /**
     * The peak with a quarter of the true bytes and rates, on machines that sweep their page cache every 100 s. Sizes and
     * times are further divided by {@code divisor}.
     */
    private static ScaleScenario createQuarterPeak(int workerCount, int divisor) {
        int taskCount = getOwnerCount(workerCount);
        long gigabyte = GIGABYTE / divisor;
        IntFunction<Long> idleBytes = index -> index < taskCount
                ? 0
                : interpolateBytes(8 * gigabyte, 12 * gigabyte, index - taskCount, workerCount - taskCount);
        return new ScaleScenario(
                        createList(
                                workerCount,
                                index -> createWorker(
                                        idleBytes.apply(index),
                                        HEADROOM_BYTES / 4 / divisor,
                                        DISK_RATE / 4,
                                        SEEK_NANOS)),
                        1,
                        workerCount,
                        256 << 10,
                        DEFAULT_BUFFER_CHUNKS,
                        LINK_RATE / 4,
                        BACKING_TIME.dividedBy(divisor),
                        createList(
                                taskCount,
                                index -> new Task(
                                        index,
                                        interpolateBytes(15 * gigabyte / 2, 20 * gigabyte, index, taskCount),
                                        96L << 20,
                                        0,
                                        0,
                                        false)))
                .withEviction(new IdleEviction(0, 100 * Durations.SECOND / divisor, 1, false));
    }

    private static ScaleScenario createHerd(int workerCount, long diskRate, long seekNanos) {
        return createScaled(
                createWorkers(workerCount, 500 * MEGABYTE, HEADROOM_BYTES / 100, diskRate, seekNanos),
                getOwnerCount(workerCount),
                index -> 800 * MEGABYTE / (index + 1));
    }

    /** Reserves {@code percent} of a scaled worker's idle memory, which the page cache and the dirty limit then lack. */
    private static Worker reserveMemory(Worker worker, int percent) {
        Hardware hardware = worker.hardware();
        long bytes = (hardware.cacheBytes() + SCALED_BUFFER_BYTES - HEADROOM_BYTES / 100) * percent / 100;
        return new Worker(
                new Hardware(
                        hardware.poolBytes() - bytes,
                        hardware.dirtyBytes() - (long) (Hardware.DIRTY_RATIO * (double) bytes),
                        hardware.cacheBytes() - bytes,
                        hardware.diskBytes(),
                        hardware.diskRate(),
                        hardware.seekNanos(),
                        bytes),
                worker.job());
    }

    /** The benchmarks' buffers do not shrink with their sizes, and take this much of each worker's memory. */
    private static Worker subtractBuffers(Worker worker) {
        Hardware hardware = worker.hardware();
        return new Worker(
                new Hardware(
                        hardware.poolBytes() - SCALED_BUFFER_BYTES,
                        hardware.dirtyBytes(),
                        hardware.cacheBytes() - SCALED_BUFFER_BYTES,
                        hardware.diskBytes(),
                        hardware.diskRate(),
                        hardware.seekNanos()),
                worker.job());
    }

    /** Rates and times are divided by 10, sizes by 100 and chunks by 8, as in the benchmarks. */
    private static ScaleScenario createScaled(List<Worker> workers, int taskCount, IntFunction<Long> taskBytes) {
        return new ScaleScenario(
                        workers,
                        1,
                        workers.size(),
                        128 << 10,
                        DEFAULT_BUFFER_CHUNKS,
                        LINK_RATE / 10,
                        BACKING_TIME.dividedBy(10),
                        createList(taskCount, index -> new Task(index, taskBytes.apply(index), 40L << 20, 0, 0, false)))
                .withWorkers(ScaleScenarios::subtractBuffers);
    }

    /** The pool takes all but a quarter of the headroom, which is an eighth of a worker's memory. */
    static Worker createWorker(long idleBytes, long headroomBytes, long diskRate, long seekNanos) {
        return new Worker(
                new Hardware(
                        idleBytes + headroomBytes / 4 * 3,
                        (long) (Hardware.DIRTY_RATIO * (idleBytes + headroomBytes)),
                        idleBytes + headroomBytes,
                        2000 * GIGABYTE,
                        diskRate,
                        seekNanos),
                Job.NONE);
    }

    static <T> List<T> createList(int count, IntFunction<T> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }

    private static int getOwnerCount(int workerCount) {
        return workerCount * 3 / 5;
    }

    private static long interpolateBytes(long first, long last, int index, int count) {
        return first + (last - first) * index / Math.max(1, count - 1);
    }
}

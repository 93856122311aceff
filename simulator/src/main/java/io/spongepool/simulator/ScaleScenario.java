package io.spongepool.simulator;

import io.spongepool.simulator.model.IdleEviction;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fault-free cluster and its tasks.
 *
 * @param rackSize the number of nodes in a rack
 * @param bufferChunks the size of staging and of the read buffer
 */
public record ScaleScenario(
        List<Worker> workers,
        int nodesPerMachine,
        int rackSize,
        int chunkBytes,
        int bufferChunks,
        long linkRate,
        Duration backingTime,
        List<Task> tasks) {
    /** What else uses a worker's disk or cores. */
    public enum Job {
        NONE,
        /** Wants all of the disk's time, and bypasses the page cache. */
        DIRECT_READER,
        /** Reads through the page cache at half of the disk's rate. */
        BUFFERED_SCAN,
        /** Leaves the node a quarter of its cores, with which it transfers at a third of its link's rate. */
        COMPUTATION
    }

    public record Worker(
            Hardware hardware, Job job, @Nullable IdleEviction eviction) {
        /** A worker whose kernel evicts pages only when memory is full. */
        public Worker(Hardware hardware, Job job) {
            this(hardware, job, null);
        }
    }

    /**
     * A task that writes {@code bytes} in runs, merges them and exits.
     *
     * @param computeRate the rate at which it produces and consumes bytes, or 0 for no limit
     * @param hinted whether it announces its size
     */
    public record Task(int workerIndex, long bytes, long runBytes, long startNanos, long computeRate, boolean hinted) {
        /** A task with one run, which starts at once and neither computes nor announces its size. */
        public Task(int workerIndex, long bytes) {
            this(workerIndex, bytes, bytes, 0, 0, false);
        }
    }

    ScaleScenario withTasks(UnaryOperator<Task> change) {
        return new ScaleScenario(
                workers,
                nodesPerMachine,
                rackSize,
                chunkBytes,
                bufferChunks,
                linkRate,
                backingTime,
                tasks.stream().map(change).toList());
    }

    ScaleScenario withWorkers(UnaryOperator<Worker> change) {
        return new ScaleScenario(
                workers.stream().map(change).toList(),
                nodesPerMachine,
                rackSize,
                chunkBytes,
                bufferChunks,
                linkRate,
                backingTime,
                tasks);
    }

    /** Four of five workers get {@code eviction}. */
    ScaleScenario withEviction(IdleEviction eviction) {
        Iterator<Integer> indexes = IntStream.range(0, workers.size()).iterator();
        return withWorkers(
                worker -> new Worker(worker.hardware(), worker.job(), indexes.next() % 5 == 2 ? null : eviction));
    }

    ScaleScenario withHints() {
        return withTasks(task -> new Task(
                task.workerIndex(), task.bytes(), task.runBytes(), task.startNanos(), task.computeRate(), true));
    }
}

package io.spongepool.spark;

import io.spongepool.adapter.SpillStore;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;

/** What the agent keeps for a running task attempt. Thread-safe. */
final class TaskState {
    final SpillStore store;

    /** The bytes that the task has written to per-partition shuffle files. */
    final AtomicLong partitionBytes = new AtomicLong();

    /** The size of the shuffle blocks that the task reads, which stands for the size of its spills. */
    final AtomicLong shuffleInputBytes = new AtomicLong();

    TaskState(TaskContext context) {
        String taskName = SparkEnv.get().conf().get("spark.app.id", "spark") + " stage " + context.stageId() + "."
                + context.stageAttemptNumber() + " partition " + context.partitionId() + " TID "
                + context.taskAttemptId();
        store = new SpillStore(
                SparkAgent.getSocket(),
                taskName,
                AttemptLimit.isLastAttempt(context, SparkEnv.get().conf()));
        store.setSizeEstimator(shuffleInputBytes::get);
    }
}

package io.spongepool.spark;

import io.spongepool.adapter.RetryPolicy;
import io.spongepool.adapter.SpillStore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.BarrierTaskContext;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;

/** What the agent keeps for a running task attempt. Thread-safe. */
final class TaskState {
    /** A local master ignores spark.task.maxFailures, and has one attempt unless its URL gives a number. */
    private static final Pattern LOCAL_MASTER = Pattern.compile("local(?:\\[[0-9*]+(?:\\s*,\\s*([0-9]+))?\\])?");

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
                isLastAttempt(context, SparkEnv.get().conf()));
        store.setSizeEstimator(shuffleInputBytes::get);
    }

    private static boolean isLastAttempt(TaskContext context, SparkConf configuration) {
        // The failure of a barrier task restarts its whole stage, in which attempt numbers start at 0 again.
        if (context instanceof BarrierTaskContext) {
            return RetryPolicy.isLastAttempt(
                    context.stageAttemptNumber(),
                    configuration.getInt("spark.stage.maxConsecutiveAttempts", RetryPolicy.DEFAULT_MAX_FAILURE_COUNT));
        }
        int maxFailureCount = configuration.getInt("spark.task.maxFailures", RetryPolicy.DEFAULT_MAX_FAILURE_COUNT);
        Matcher localMaster = LOCAL_MASTER.matcher(configuration.get("spark.master", ""));
        if (localMaster.matches()) {
            maxFailureCount = localMaster.group(1) == null ? 1 : Integer.parseInt(localMaster.group(1));
        }
        return RetryPolicy.isLastAttempt(context.attemptNumber(), maxFailureCount);
    }
}

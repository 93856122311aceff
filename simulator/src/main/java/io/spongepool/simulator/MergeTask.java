package io.spongepool.simulator;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.common.Durations;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Writes runs one after another, reads them all at the same relative speed as a merge does, and exits. */
final class MergeTask {
    /** Whether the merge discards what it has read, as a read-once stream does. */
    private static final boolean READ_ONCE = Boolean.getBoolean("spongepool.read-once");

    /** The tasks belong to this many tenants in turn. */
    static final String TENANT_COUNT_PROPERTY = "spongepool.tenants";

    private static final class Run {
        final int fileId;
        final long length;
        long offset;

        Run(int fileId, long length) {
            this.fileId = fileId;
            this.length = length;
        }
    }

    final ScaleScenario.Task task;
    private final SimulatedNode node;
    private final EventQueue queue;
    private final int callBytes;
    private final Queue<Run> unwrittenRuns = new ArrayDeque<>();
    private final Queue<Run> unreadRuns =
            new PriorityQueue<>(Comparator.<Run>comparingDouble(run -> (double) run.offset / run.length)
                    .thenComparingInt(run -> run.fileId));
    private long startNanos;
    private long computeNanos;
    private long spillNanos;
    private long maxCallNanos;
    private long writeEndNanos;
    private long mergeNanos;

    MergeTask(SimulatedNode node, ScaleScenario.Task task) {
        this.task = task;
        this.node = node;
        this.queue = node.queue;
        this.callBytes = node.settings.getChunkBytes();
        long runBytes = Math.max(1, task.runBytes() / callBytes) * callBytes;
        for (long remaining = task.bytes() / callBytes * callBytes; remaining > 0; remaining -= runBytes) {
            unwrittenRuns.add(new Run(unwrittenRuns.size(), Math.min(runBytes, remaining)));
        }
    }

    void start(long processId, Runnable onExit) {
        startNanos = queue.getNanos();
        SimulatedClient client = new SimulatedClient(node, processId, MergeTask::rejectFailure);
        int tenantCount = Integer.getInteger(TENANT_COUNT_PROPERTY, 1);
        if (tenantCount > 1) {
            client.assignTenant("team:" + processId % tenantCount);
        }
        if (task.hinted()) {
            client.setExpectedBytes(task.bytes());
        }
        makeNextCall(client, onExit);
    }

    /** Returns the time for which the task was blocked. */
    double getSpillSeconds() {
        return spillNanos / 1e9;
    }

    /** Returns the time from the last append until the exit. */
    double getMergeSeconds() {
        return mergeNanos / 1e9;
    }

    double getMaxCallSeconds() {
        return maxCallNanos / 1e9;
    }

    private void makeNextCall(SimulatedClient client, Runnable onExit) {
        long callStartNanos = queue.getNanos();
        Runnable proceed = () -> {
            maxCallNanos = Math.max(maxCallNanos, queue.getNanos() - callStartNanos);
            long nanos = task.computeRate() == 0 ? 0 : Durations.getTransferNanos(callBytes, task.computeRate());
            computeNanos += nanos;
            queue.schedule(nanos, () -> makeNextCall(client, onExit));
        };
        if (!unwrittenRuns.isEmpty()) {
            writeEndNanos = queue.getNanos();
            appendToRun(client, unwrittenRuns.element(), proceed);
        } else if (!unreadRuns.isEmpty()) {
            readFromRun(client, unreadRuns.remove(), proceed);
        } else {
            client.exit(true);
            spillNanos = queue.getNanos() - startNanos - computeNanos;
            mergeNanos = queue.getNanos() - writeEndNanos;
            onExit.run();
        }
    }

    private void appendToRun(SimulatedClient client, Run run, Runnable proceed) {
        long offset = run.offset;
        run.offset = (offset + callBytes) % run.length;
        if (run.offset == 0) {
            unreadRuns.add(unwrittenRuns.remove());
            node.info("Run " + run.fileId + " is written");
        }
        client.append(
                run.fileId,
                offset,
                callBytes,
                run.offset == 0,
                Callback.of(length -> proceed.run(), MergeTask::rejectFailure));
    }

    private void readFromRun(SimulatedClient client, Run run, Runnable proceed) {
        long offset = run.offset;
        run.offset += callBytes;
        if (run.offset < run.length) {
            unreadRuns.add(run);
        }
        client.read(
                run.fileId,
                offset,
                callBytes,
                ReadMode.SEQUENTIAL,
                Callback.of(
                        correct -> {
                            Violation.check(correct, "P2: a read returns wrong bytes");
                            if (READ_ONCE) {
                                discardReadBytes(client, run);
                            }
                            proceed.run();
                        },
                        MergeTask::rejectFailure));
    }

    private void discardReadBytes(SimulatedClient client, Run run) {
        if (run.offset == run.length) {
            client.delete(run.fileId);
        } else if (run.offset % ProtocolLimits.DISCARD_STEP_BYTES < callBytes) {
            client.discardPrefix(run.fileId, run.offset, () -> {});
        }
    }

    private static void rejectFailure(Failure failure) {
        throw new Violation("P1: " + failure);
    }
}

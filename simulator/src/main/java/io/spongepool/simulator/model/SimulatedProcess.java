package io.spongepool.simulator.model;

import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.PayloadProcessor;
import io.spongepool.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** One run of a node's process: its executor, which can be paused or killed, and its payload references. */
public final class SimulatedProcess implements Scheduler, PayloadProcessor {
    private static final long MAX_WORK_NANOS = 2 * Durations.MILLISECOND;

    private final EventQueue queue;
    private final Queue<Runnable> pausedTasks = new ArrayDeque<>();
    private boolean alive = true;
    private boolean paused;
    private long referenceCount;

    SimulatedProcess(EventQueue queue) {
        this.queue = queue;
    }

    /** Returns the content of {@code payload} and releases it. */
    public static Content consume(Payload payload) {
        payload.release();
        return ((Reference) payload).content;
    }

    public Payload createPayload(Content content) {
        referenceCount++;
        return new Reference(content);
    }

    public long getReferenceCount() {
        return referenceCount;
    }

    public boolean isAlive() {
        return alive;
    }

    public void setPaused(boolean value) {
        paused = value;
        while (!paused && !pausedTasks.isEmpty()) {
            run(pausedTasks.remove());
        }
    }

    @Override
    public long getNanos() {
        return queue.getNanos();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        queue.schedule(delayNanos, () -> run(task));
    }

    @Override
    public void computeChecksum(Payload data, IntConsumer callback) {
        scheduleWork(() -> callback.accept(consume(data).computeChecksum()));
    }

    @Override
    public void computeParity(List<Payload> inputs, Consumer<Parity> callback) {
        List<Content> contents = inputs.stream().map(SimulatedProcess::consume).toList();
        Content parity = Content.xor(contents);
        scheduleWork(() -> callback.accept(new Parity(
                createPayload(parity),
                parity.computeChecksum(),
                contents.stream().map(Content::computeChecksum).toList())));
    }

    /** Completes work of another thread after a random time, so that completions are reordered. */
    void scheduleWork(Runnable completion) {
        schedule(queue.drawScale(1000, MAX_WORK_NANOS), completion);
    }

    void kill() {
        alive = false;
    }

    private void run(Runnable task) {
        if (paused) {
            pausedTasks.add(task);
        } else if (alive) {
            task.run();
        }
    }

    private final class Reference implements Payload {
        private final Content content;
        private boolean released;

        Reference(Content content) {
            this.content = content;
        }

        @Override
        public int length() {
            return content.length();
        }

        @Override
        public Payload slice(int offset, int length) {
            Violation.check(!released, "Accounting: a payload is used after its release");
            return createPayload(content.slice(offset, length));
        }

        @Override
        public void release() {
            Violation.check(!released, "Accounting: a payload is released twice");
            released = true;
            referenceCount--;
        }
    }
}

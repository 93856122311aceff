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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a node's process: its executor, which can be paused or killed, and its payload references. */
public final class SimulatedProcess implements Scheduler, PayloadProcessor {
    static final long MAX_WORK_NANOS = 2 * Durations.MILLISECOND;

    /** Unwinds the task during which the process dies. */
    private static final class CrashSignal extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Added to each computation of a worker thread, as on a machine without free cores. */
    public long extraWorkNanos;

    private final SimulatedNode node;
    private final EventQueue queue;
    private final Queue<Runnable> pausedTasks = new ArrayDeque<>();
    private boolean alive = true;
    private boolean paused;
    private long referenceCount;
    private int remainingCrashPoints;

    SimulatedProcess(SimulatedNode node) {
        this.node = node;
        this.queue = node.queue;
    }

    /** Returns the content of {@code payload} and releases it. */
    public static Content consumeContent(Payload payload) {
        payload.release();
        return ((Reference) payload).content;
    }

    /** The same for a part of a task's read, which may be discardable. Returns null if the kernel has taken it. */
    public static @Nullable Content consumeReadResult(Payload payload) {
        if (!(payload instanceof SimulatedPrefetchStore.SlotRange range)) {
            return consumeContent(payload);
        }
        boolean intact = range.isIntact();
        range.release();
        return intact ? ((Reference) range.bytes()).content : null;
    }

    public Payload createPayload(Content content) {
        return createPayload(content, null);
    }

    /** See {@link Payload#isFromDevice}. */
    Payload createReadPayload(Content content, boolean fromDevice) {
        Reference reference = (Reference) createPayload(content);
        reference.fromDevice = fromDevice;
        return reference;
    }

    /** Creates a payload that keeps {@code slot} resident until it and its slices are released. */
    Payload createPayload(Content content, SlotStore.@Nullable Slot slot) {
        Reference reference = new Reference(content, slot);
        reference.addReferences(1);
        return reference;
    }

    /** Makes the process die within a task, just before or after the given log append or send from now. */
    public void scheduleCrash(int crashPointCount) {
        remainingCrashPoints = crashPointCount;
    }

    /** An observer's call runs outside a task, so nothing would catch a crash at a send within {@code query}. */
    <T> T callWithoutCrashPoints(Supplier<T> query) {
        int savedCount = remainingCrashPoints;
        remainingCrashPoints = 0;
        T result = query.get();
        remainingCrashPoints = savedCount;
        return result;
    }

    void reachCrashPoint() {
        if (remainingCrashPoints > 0 && --remainingCrashPoints == 0) {
            throw new CrashSignal();
        }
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
            runTask(pausedTasks.remove());
        }
    }

    @Override
    public long getNanos() {
        return queue.getNanos();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        queue.schedule(delayNanos, () -> runTask(task));
    }

    @Override
    public void computeChecksum(Payload data, IntConsumer callback) {
        scheduleWork(() -> callback.accept(consumeContent(data).computeChecksum()));
    }

    @Override
    public void computeParity(List<Payload> inputs, Consumer<Parity> callback) {
        List<Content> contents =
                inputs.stream().map(SimulatedProcess::consumeContent).toList();
        Content parity = Content.xor(contents);
        scheduleWork(() -> callback.accept(new Parity(
                createPayload(parity),
                parity.computeChecksum(),
                contents.stream().map(Content::computeChecksum).toList())));
    }

    /** Completes work of another thread after a random time, so that completions are reordered. */
    void scheduleWork(Runnable completion) {
        schedule(queue.drawLogUniform(1000, MAX_WORK_NANOS) + extraWorkNanos, completion);
    }

    void kill() {
        alive = false;
    }

    private void runTask(Runnable task) {
        if (paused) {
            pausedTasks.add(task);
        } else if (alive) {
            try {
                task.run();
                node.audit.checkAfterEvent();
            } catch (CrashSignal signal) {
                node.kill();
            }
        }
    }

    private final class Reference implements Payload {
        private final Content content;
        private final SlotStore.@Nullable Slot slot;
        private boolean fromDevice;
        private boolean released;

        Reference(Content content, SlotStore.@Nullable Slot slot) {
            this.content = content;
            this.slot = slot;
        }

        @Override
        public int length() {
            return content.length();
        }

        @Override
        public boolean isFromDevice() {
            return fromDevice;
        }

        @Override
        public Payload slice(int offset, int length) {
            Violation.check(!released, "Accounting: a payload is used after its release");
            return createPayload(content.slice(offset, length), slot);
        }

        @Override
        public void release() {
            Violation.check(!released, "Accounting: a payload is released twice");
            released = true;
            addReferences(-1);
        }

        void addReferences(int delta) {
            referenceCount += delta;
            if (slot != null) {
                slot.pinCount += delta;
            }
        }
    }
}

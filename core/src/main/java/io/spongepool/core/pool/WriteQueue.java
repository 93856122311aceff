package io.spongepool.core.pool;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Starts writes to the disk store while the {@link ReleaseBudget} has room. The node's own chunks go first. */
public final class WriteQueue {
    /** After this wait, another node's chunk goes before the node's own. */
    private static final long MAX_HELD_WAIT_NANOS = 500 * Durations.MILLISECOND;
    /** A copy to the page cache takes this long only if the kernel throttles it. */
    private static final long THROTTLED_WRITE_NANOS = 100 * Durations.MILLISECOND;

    /** Whose chunk a write is, and its tier. The order is the priority. */
    public enum Kind {
        OWN_MEMORY,
        OWN_DISK,
        HELD_MEMORY,
        HELD_DISK;

        public static Kind of(boolean own, boolean inMemory) {
            return own ? (inMemory ? OWN_MEMORY : OWN_DISK) : (inMemory ? HELD_MEMORY : HELD_DISK);
        }

        boolean isOwn() {
            return this == OWN_MEMORY || this == OWN_DISK;
        }

        boolean isWriteThrough() {
            return this == OWN_DISK || this == HELD_DISK;
        }
    }

    private record Write(Kind kind, Payload data, int bytes, long streamId, long startNanos, Callback<Long> callback) {}

    private final Scheduler scheduler;
    private final DiskStore disk;
    private final ReleaseBudget budget;
    private final Map<Kind, Queue<Write>> queues = new EnumMap<>(Kind.class);
    private final ByteCounter queuedBytes = new ByteCounter("queued writes");
    private final ByteCounter queuedWriteThroughBytes = new ByteCounter("queued disk writes");
    private final ByteCounter copyingBytes = new ByteCounter("writes to the page cache");
    /** Started writes to a disk tier that have not yet left the page cache. */
    private final ByteCounter writeThroughBytes = new ByteCounter("disk writes");

    private final ByteCounter ownPendingBytes = new ByteCounter("own writes");
    private final ByteCounter heldPendingBytes = new ByteCounter("held writes");
    private Runnable progressListener = () -> {};
    private long lastCopyNanos;

    WriteQueue(Scheduler scheduler, DiskStore disk, ReleaseBudget budget) {
        this.scheduler = scheduler;
        this.disk = disk;
        this.budget = budget;
        for (Kind kind : Kind.values()) {
            queues.put(kind, new ArrayDeque<>());
        }
    }

    /** {@code listener} runs whenever room may have become available. */
    public void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    /** Stores {@code data}, now or later. The result is its address in the disk store. */
    public void submitWrite(Kind kind, Payload data, long streamId, Callback<Long> callback) {
        Write write =
                new Write(kind, data, DiskStore.getSlotBytes(data.length()), streamId, scheduler.getNanos(), callback);
        requireNonNull(queues.get(kind)).add(write);
        countQueued(write, write.bytes());
        getPendingCounter(kind).add(write.bytes());
        startWrites();
    }

    /** Returns the bytes that can be written to a tier without waiting for the disks. If negative, the backlog. */
    public long getBurstBytes(boolean inMemory) {
        long bytes = budget.getLimitBytes() - disk.getUnwrittenBytes() - queuedBytes.get();
        if (!inMemory) {
            bytes = Math.min(
                    bytes,
                    budget.getWriteThroughLimitBytes() - writeThroughBytes.get() - queuedWriteThroughBytes.get());
        }
        boolean throttled = copyingBytes.get() > 0 && scheduler.getNanos() - lastCopyNanos > THROTTLED_WRITE_NANOS;
        return throttled ? Math.min(bytes, -copyingBytes.get() - queuedBytes.get()) : bytes;
    }

    /** Returns the value of {@link #getBurstBytes} when nothing is unwritten. */
    public long getMaxBurstBytes(boolean inMemory) {
        return Math.min(budget.getTargetBytes(), inMemory ? Long.MAX_VALUE : budget.getWriteThroughLimitBytes());
    }

    /** Returns the bytes that can be written to memory before the store starts to use the disks. */
    public long getIdleDiskBurstBytes() {
        return Math.min(
                getBurstBytes(true),
                budget.getWriteBackThresholdBytes() - disk.getUnwrittenBytes() - queuedBytes.get());
    }

    /** Returns the bytes of the node's own chunks, or of other nodes', that are submitted and not yet stored. */
    public long getPendingBytes(boolean own) {
        return (own ? ownPendingBytes : heldPendingBytes).get();
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    void onRoomAvailable() {
        startWrites();
        progressListener.run();
    }

    void startWrites() {
        while (queuedBytes.get() > 0 && disk.getUnwrittenBytes() < budget.getLimitBytes()) {
            Write write = selectNextWrite();
            if (write == null) {
                return;
            }
            requireNonNull(queues.get(write.kind())).remove();
            startWrite(write);
        }
    }

    private @Nullable Write selectNextWrite() {
        boolean writeThroughOpen = writeThroughBytes.get() < budget.getWriteThroughLimitBytes();
        Write best = null;
        for (Queue<Write> queue : queues.values()) {
            Write write = queue.peek();
            if (write != null
                    && (writeThroughOpen || !write.kind().isWriteThrough())
                    && (best == null || getDueNanos(write) < getDueNanos(best))) {
                best = write;
            }
        }
        return best;
    }

    private static long getDueNanos(Write write) {
        return write.startNanos() + (write.kind().isOwn() ? 0 : MAX_HELD_WAIT_NANOS);
    }

    private void startWrite(Write write) {
        countQueued(write, -write.bytes());
        if (copyingBytes.get() == 0) {
            lastCopyNanos = scheduler.getNanos();
        }
        // Only the node's own chunks can wait for a turn of the disk, since they are safe in staging.
        boolean direct = write.kind() == Kind.OWN_DISK && budget.getDirectLimitBytes() > 0;
        int copiedBytes = direct ? 0 : write.bytes();
        copyingBytes.add(copiedBytes);
        int transitBytes = write.kind().isWriteThrough() ? write.bytes() : 0;
        writeThroughBytes.add(transitBytes);
        Runnable releaseTransitBytes = () -> {
            writeThroughBytes.subtract(transitBytes);
            onRoomAvailable();
        };
        Callback<Long> callback = Callback.of(
                address -> {
                    finishCopy(write, copiedBytes);
                    if (write.kind().isWriteThrough()) {
                        disk.evict(address, false, releaseTransitBytes);
                    }
                    write.callback().onSuccess(address);
                },
                failure -> {
                    finishCopy(write, copiedBytes);
                    write.callback().onFailure(failure);
                    releaseTransitBytes.run();
                });
        if (direct) {
            disk.writeDirectly(write.data(), write.streamId(), callback);
        } else {
            disk.write(write.data(), write.streamId(), callback);
        }
    }

    private void finishCopy(Write write, int copiedBytes) {
        // A direct write proceeds while the kernel throttles the copies.
        if (copiedBytes > 0) {
            lastCopyNanos = scheduler.getNanos();
        }
        copyingBytes.subtract(copiedBytes);
        getPendingCounter(write.kind()).subtract(write.bytes());
    }

    private void countQueued(Write write, int delta) {
        queuedBytes.add(delta);
        queuedWriteThroughBytes.add(write.kind().isWriteThrough() ? delta : 0);
    }

    private ByteCounter getPendingCounter(Kind kind) {
        return kind.isOwn() ? ownPendingBytes : heldPendingBytes;
    }
}

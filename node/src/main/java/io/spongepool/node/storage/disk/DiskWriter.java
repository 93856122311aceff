package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.DiskStore;
import io.spongepool.node.buffer.BufferPayload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns writes to directories, copies them to the page cache and accounts for their space. Thread-safe. The kernel
 * serializes buffered writes to one file, so each segment has one queue, whose small slots share system calls.
 */
final class DiskWriter {
    /** Larger slots are written alone. The kernel could put two in one large page, which it then drops for neither. */
    private static final int MAX_BATCHED_SLOT_BYTES = 32 << 10;

    private static final int MAX_BATCH_SLOT_COUNT = 64;

    /** With the padding, a full batch has the 1,024 buffers that one system call accepts. */
    private static final int MAX_COMPONENT_COUNT = 15;

    private static final ByteBuffer PADDING = ByteBuffer.allocateDirect(DiskStore.BLOCK_BYTES);

    private record Request(Payload data, long streamId, int failureCount, Callback<Long> callback) {}

    /** One attempt at a request. It has its own reference, because the kernel may read the bytes after a timeout. */
    private record Attempt(Request request, DiskAddress slot, ByteBuf source, IoWatchdog.Operation operation) {}

    private final List<DiskVolume> volumes;
    private final long maxBytes;
    private final ByteBufAllocator allocator;
    private final Executor core;
    private final Map<DiskSegment, Queue<Attempt>> queuesBySegment = new HashMap<>();
    private int lastVolumeIndex;
    /** The capacities of the slots that are stored or being written. */
    private long slotBytes;

    DiskWriter(List<DiskVolume> volumes, long maxBytes, ByteBufAllocator allocator, Executor core) {
        this.volumes = volumes;
        this.maxBytes = maxBytes;
        this.allocator = allocator;
        this.core = core;
    }

    void submitWrite(Payload data, long streamId, Callback<Long> callback) {
        submitRequest(new Request(data, streamId, 0, callback));
    }

    synchronized void addSlotBytes(DiskVolume volume, long delta) {
        slotBytes += delta;
        volume.addSlotBytes(delta);
    }

    /** Returns the space within the size cap, of which each file system offers {@code offeredBytes}. */
    synchronized long getAvailableBytes(ToLongFunction<DiskSpace> offeredBytes) {
        return Math.max(
                0,
                Math.min(
                        maxBytes - slotBytes,
                        DiskVolume.sumOverHealthy(
                                volumes, DiskVolume::getSpace, volume -> offeredBytes.applyAsLong(volume.getSpace()))));
    }

    private void submitRequest(Request request) {
        if (request.failureCount() > volumes.size() || !tryStartAttempt(request)) {
            rejectRequest(request);
        }
    }

    private synchronized boolean tryStartAttempt(Request request) {
        int capacity = DiskStore.getSlotBytes(request.data().length());
        DiskVolume volume = maxBytes - slotBytes < capacity ? null : selectVolume(capacity);
        if (volume == null) {
            return false;
        }
        addSlotBytes(volume, capacity);
        volume.writeBack.reserveBytes(capacity);
        DiskAddress slot = volume.directory.allocateRange(request.streamId(), capacity);
        DiskSegment segment = volume.directory.getSegment(slot);
        Queue<Attempt> queue = queuesBySegment.computeIfAbsent(segment, unused -> {
            volume.writers.execute(() -> writeNextBatch(volume, segment));
            return new ArrayDeque<>();
        });
        queue.add(new Attempt(
                request,
                slot,
                BufferPayload.unwrap(request.data().share()),
                volume.writeWatchdog.startOperation(() -> retryRequest(volume, request))));
        return true;
    }

    /**
     * Returns the directory whose backlog is written soonest, so faster disks take more. A disk that is too full to
     * lend goes last.
     */
    private @Nullable DiskVolume selectVolume(int capacity) {
        DiskVolume best = null;
        double bestCost = Double.MAX_VALUE;
        lastVolumeIndex++;
        for (int step = 0; step < volumes.size(); step++) {
            DiskVolume volume = volumes.get(Math.floorMod(lastVolumeIndex + step, volumes.size()));
            double cost = (double) (volume.writeBack.getUnwrittenBytes() + capacity) / volume.getWriteBytesPerSecond()
                    + (volume.getSpace().getLendableBytes() < capacity ? Integer.MAX_VALUE : 0);
            if (volume.getState() == DiskVolume.State.HEALTHY
                    && volume.getSpace().getAvailableBytes() >= capacity
                    && cost < bestCost) {
                best = volume;
                bestCost = cost;
            }
        }
        return best;
    }

    private void writeNextBatch(DiskVolume volume, DiskSegment segment) {
        List<Attempt> batch = new ArrayList<>();
        int length = 0;

        synchronized (this) {
            Queue<Attempt> queue = requireNonNull(queuesBySegment.get(segment));
            do {
                length += queue.element().slot().length();
                batch.add(queue.remove());
            } while (batch.size() < MAX_BATCH_SLOT_COUNT && isBatchable(batch.get(0)) && isBatchable(queue.peek()));
        }
        boolean written = writeBatch(volume, segment, batch, length);
        synchronized (this) {
            if (requireNonNull(queuesBySegment.get(segment)).isEmpty()) {
                queuesBySegment.remove(segment);
            } else {
                volume.writers.execute(() -> writeNextBatch(volume, segment));
            }
        }
        batch.forEach(attempt -> finishAttempt(volume, segment, attempt, written));
        volumes.forEach(other -> other.writeBack.startIfNeeded());
    }

    private static boolean isBatchable(@Nullable Attempt attempt) {
        return attempt != null && attempt.slot().length() <= MAX_BATCHED_SLOT_BYTES;
    }

    /** Writes consecutive slots and releases their sources. Returns false after an error. */
    private boolean writeBatch(DiskVolume volume, DiskSegment segment, List<Attempt> batch, int length) {
        List<ByteBuf> sources = new ArrayList<>(batch.size());
        List<ByteBuffer> buffers = new ArrayList<>(2 * batch.size());
        for (Attempt attempt : batch) {
            ByteBuf source = toDirectBuffer(attempt.source());
            sources.add(source);
            Collections.addAll(buffers, source.nioBuffers());
            buffers.add(PADDING.slice(0, attempt.slot().length() - source.readableBytes()));
        }
        try {
            volume.writeRange(segment, batch.get(0).slot().offset(), length, buffers);
            return true;
        } catch (IOException e) {
            volume.recordFailure(e);
            return false;
        } finally {
            sources.forEach(ByteBuf::release);
        }
    }

    /** Exchanges the reference to {@code source} for one that a system call can read. */
    private ByteBuf toDirectBuffer(ByteBuf source) {
        if (source.isDirect() && source.nioBufferCount() <= MAX_COMPONENT_COUNT) {
            return source;
        }
        ByteBuf copy = allocator
                .directBuffer(source.readableBytes())
                .writeBytes(source, source.readerIndex(), source.readableBytes());
        source.release();
        return copy;
    }

    private void finishAttempt(DiskVolume volume, DiskSegment segment, Attempt attempt, boolean written) {
        Request request = attempt.request();
        boolean timedOut = !attempt.operation().complete();
        if (written && !timedOut) {
            volume.writeBack.addSlot(segment, attempt.slot());
            request.data().release();
            core.execute(() -> request.callback().onSuccess(attempt.slot().encode()));
            return;
        }
        volume.freeRange(attempt.slot());
        if (!timedOut) {
            retryRequest(volume, request);
        }
    }

    private void retryRequest(DiskVolume failedVolume, Request request) {
        int capacity = DiskStore.getSlotBytes(request.data().length());
        addSlotBytes(failedVolume, -capacity);
        failedVolume.writeBack.releaseBytes(capacity);
        submitRequest(new Request(request.data(), request.streamId(), request.failureCount() + 1, request.callback()));
    }

    private void rejectRequest(Request request) {
        int capacity = DiskStore.getSlotBytes(request.data().length());
        request.data().release();
        long failedCount = volumes.stream()
                .filter(volume -> volume.getState() == DiskVolume.State.FAILED)
                .count();
        Failure failure = new Failure(
                failedCount > 0 && failedCount == volumes.size() ? Failure.Kind.UNAVAILABLE : Failure.Kind.NO_SPACE,
                "No disk directory can store " + capacity + " bytes (" + failedCount + " of " + volumes.size()
                        + " have failed)");
        core.execute(() -> request.callback().onFailure(failure));
    }
}

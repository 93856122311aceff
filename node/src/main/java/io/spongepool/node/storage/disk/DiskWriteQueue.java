package io.spongepool.node.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.ChunkStore;
import io.spongepool.node.buffer.BufferPayload;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Assigns writes to disks and accounts for their space. Thread-safe. A write stays in the shared queue until a disk
 * can start it, so faster disks take more, urgent writes overtake, and a backlog is coalesced into large writes.
 */
final class DiskWriteQueue {
    private static final int MIN_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    /** Below this rate one write in the device and one behind it suffice, and more would only delay reads. */
    private static final long FAST_DEVICE_BYTES_PER_SECOND = 400 << 20;

    private static final int SLOW_DEVICE_WRITE_DEPTH = 2;

    private static final class Request {
        final Payload data;
        final int capacity;
        final int paddedLength;
        final boolean urgent;
        final Callback<Long> callback;
        int failureCount;

        Request(Payload data, boolean urgent, Callback<Long> callback) {
            this.data = data;
            this.capacity = ChunkStore.getSlotBytes(data.length());
            this.paddedLength = AlignedBuffers.roundUpToBlock(Math.max(1, data.length()));
            this.urgent = urgent;
            this.callback = callback;
        }
    }

    private final List<DiskVolume> volumes;
    private final long maxBytes;
    private final ByteBufAllocator allocator;
    private final Executor core;
    private final Deque<Request> urgentRequests = new ArrayDeque<>();
    private final Deque<Request> normalRequests = new ArrayDeque<>();
    private final int[] batchCounts;
    private int lastVolumeIndex;
    private long queuedBytes;

    /** The capacities of the slots that are stored or being written. */
    private long slotBytes;

    DiskWriteQueue(List<DiskVolume> volumes, long maxBytes, ByteBufAllocator allocator, Executor core) {
        this.volumes = volumes;
        this.maxBytes = maxBytes;
        this.allocator = allocator;
        this.core = core;
        this.batchCounts = new int[volumes.size()];
    }

    void submitWrite(Payload data, boolean urgent, Callback<Long> callback) {
        Request request = new Request(data, urgent, callback);
        List<Request> rejected = new ArrayList<>();
        synchronized (this) {
            if (getAvailableBytes() < request.capacity) {
                rejected.add(request);
            } else {
                getQueue(request).addLast(request);
                queuedBytes += request.capacity;
                startBatches(rejected);
            }
        }
        rejected.forEach(this::rejectRequest);
    }

    synchronized void addSlotBytes(DiskVolume volume, long delta) {
        slotBytes += delta;
        volume.addSlotBytes(delta);
    }

    synchronized long getAvailableBytes() {
        long deviceBytes = DiskVolume.sumOverHealthyDevices(
                volumes, volume -> volume.getDevice().getAvailableBytes());
        return Math.max(0, Math.min(maxBytes - slotBytes, deviceBytes) - queuedBytes);
    }

    private Deque<Request> getQueue(Request request) {
        return request.urgent ? urgentRequests : normalRequests;
    }

    private @Nullable Request peekRequest() {
        return urgentRequests.isEmpty() ? normalRequests.peek() : urgentRequests.peek();
    }

    /** Starts batches while a disk is idle, and moves the requests that no disk has room for to {@code rejected}. */
    private void startBatches(List<Request> rejected) {
        for (Request request = peekRequest(); request != null; request = peekRequest()) {
            boolean hasSpace = false;
            int bestIndex = -1;
            for (int step = 1; step <= volumes.size(); step++) {
                int index = (lastVolumeIndex + step) % volumes.size();
                DiskVolume volume = volumes.get(index);
                if (canStore(volume, request)) {
                    hasSpace = true;
                    int depth = isFast(volume) ? DiskVolume.MAX_WRITE_DEPTH : SLOW_DEVICE_WRITE_DEPTH;
                    if (batchCounts[index] < depth && (bestIndex < 0 || batchCounts[index] < batchCounts[bestIndex])) {
                        bestIndex = index;
                    }
                }
            }
            if (bestIndex >= 0) {
                startBatch(bestIndex, request);
            } else if (hasSpace) {
                return;
            } else {
                dequeueRequest(request);
                rejected.add(request);
            }
        }
    }

    private void startBatch(int volumeIndex, Request firstRequest) {
        DiskVolume volume = volumes.get(volumeIndex);
        List<Request> batch = new ArrayList<>();
        int remainingBytes = isFast(volume) ? MAX_BATCH_BYTES : MIN_BATCH_BYTES;
        Request request = firstRequest;
        do {
            dequeueRequest(request);
            addSlotBytes(volume, request.capacity);
            batch.add(request);
            remainingBytes -= request.paddedLength;
            request = peekRequest();
        } while (request != null && request.paddedLength <= remainingBytes && canStore(volume, request));
        batchCounts[volumeIndex]++;
        lastVolumeIndex = volumeIndex;
        long spareBytes =
                Math.min(maxBytes - slotBytes, volume.getDevice().getAvailableBytes()) / (4L * volumes.size());
        // The writer has its own references, because the kernel may read the bytes after the requests time out.
        List<Payload> sources = new ArrayList<>(batch.size());
        batch.forEach(member -> sources.add(member.data.share()));
        IoWatchdog.Operation operation =
                volume.writeWatchdog.startOperation(() -> finishBatch(volumeIndex, batch, null));
        volume.writers.execute(() -> {
            DiskAddress range = writeBatch(volume, batch, sources, spareBytes);
            if (operation.complete()) {
                finishBatch(volumeIndex, batch, range);
            } else if (range != null) {
                volume.freeRange(range);
            }
        });
    }

    private void dequeueRequest(Request request) {
        getQueue(request).removeFirst();
        queuedBytes -= request.capacity;
    }

    /** {@code range} is null after an error or a timeout. */
    private void finishBatch(int volumeIndex, List<Request> batch, @Nullable DiskAddress range) {
        DiskVolume volume = volumes.get(volumeIndex);
        List<Request> rejected = new ArrayList<>();
        synchronized (this) {
            batchCounts[volumeIndex]--;
            if (range == null) {
                requeueBatch(volume, batch, rejected);
            }
            startBatches(rejected);
        }
        rejected.forEach(this::rejectRequest);
        if (range != null) {
            completeBatch(batch, range);
        }
    }

    /** Writes and releases {@code sources}, one for each request. Returns null after an error. */
    private @Nullable DiskAddress writeBatch(
            DiskVolume volume, List<Request> batch, List<Payload> sources, long spareBytes) {
        List<ByteBuf> buffers = new ArrayList<>(batch.size());
        for (int index = 0; index < batch.size(); index++) {
            buffers.add(prepareBuffer(batch.get(index), BufferPayload.unwrap(sources.get(index))));
        }
        try {
            return volume.appendBuffers(buffers.stream().map(ByteBuf::nioBuffer).toList(), spareBytes);
        } catch (IOException e) {
            volume.recordFailure(e);
            return null;
        } finally {
            buffers.forEach(ByteBuf::release);
        }
    }

    /** Exchanges the reference to {@code source} for one to an aligned buffer with the same bytes. */
    private ByteBuf prepareBuffer(Request request, ByteBuf source) {
        // An eviction is copied, so that a blocked write does not pin the pool memory that a reclaim waits for.
        if (!request.urgent && AlignedBuffers.isAligned(source)) {
            return source;
        }
        int length = source.readableBytes();
        ByteBuf copy = AlignedBuffers.allocateBuffer(allocator, request.paddedLength)
                .setBytes(0, source, source.readerIndex(), length)
                .setZero(length, request.paddedLength - length);
        source.release();
        return copy;
    }

    private void requeueBatch(DiskVolume volume, List<Request> batch, List<Request> rejected) {
        for (int index = batch.size() - 1; index >= 0; index--) {
            Request request = batch.get(index);
            addSlotBytes(volume, -request.capacity);
            if (++request.failureCount > volumes.size()) {
                rejected.add(request);
            } else {
                getQueue(request).addFirst(request);
                queuedBytes += request.capacity;
            }
        }
    }

    private void completeBatch(List<Request> batch, DiskAddress range) {
        int offset = range.offset();
        for (Request request : batch) {
            long address = new DiskAddress(range.segmentId(), offset, request.paddedLength).encode();
            offset += request.paddedLength;
            request.data.release();
            core.execute(() -> request.callback.onSuccess(address));
        }
    }

    private void rejectRequest(Request request) {
        request.data.release();
        long failedCount = volumes.stream()
                .filter(volume -> volume.getState() == DiskVolume.State.FAILED)
                .count();
        Failure failure = new Failure(
                failedCount > 0 && failedCount == volumes.size() ? Failure.Kind.UNAVAILABLE : Failure.Kind.NO_SPACE,
                "No disk directory can store " + request.capacity + " bytes (" + failedCount + " of " + volumes.size()
                        + " have failed)");
        core.execute(() -> request.callback.onFailure(failure));
    }

    private static boolean canStore(DiskVolume volume, Request request) {
        return volume.getState() == DiskVolume.State.HEALTHY
                && volume.getDevice().getAvailableBytes() >= request.capacity;
    }

    private static boolean isFast(DiskVolume volume) {
        return volume.getWriteBytesPerSecond() >= FAST_DEVICE_BYTES_PER_SECOND;
    }
}

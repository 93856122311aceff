package io.spongepool.core.pool;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.port.DiskStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Withholds disk space, and then reserved memory, from new chunks for the pending repairs of this node and of other owners. Appends wait for that
 * space and are not refused, so the reserve shrinks whenever it has taken the last space for {@link #MAX_BLOCKING_NANOS}.
 */
public final class RepairReserve {
    /** How often an owner repeats its request. */
    public static final long REQUEST_INTERVAL_NANOS = Durations.SECOND;

    private static final long REQUEST_EXPIRY_NANOS = 3 * REQUEST_INTERVAL_NANOS;

    /** Below the 47 s after which a waiting append is refused. */
    private static final long MAX_BLOCKING_NANOS = 35 * Durations.SECOND;

    /** Leaves room to add all requests without overflow. */
    private static final long MAX_REQUEST_BYTES = 1L << 44;

    private record Request(long bytes, long receivedNanos) {}

    private final NodeContext context;
    private final Capacity capacity;
    private final Map<Long, Request> requestsByOwnerId = new HashMap<>();
    private long localBytes;
    private long limitBytes = Long.MAX_VALUE;
    private boolean blocking;
    private long blockingStartNanos;
    private long pendingBytesAtBlockingStart;

    public RepairReserve(NodeContext context, Capacity capacity) {
        this.context = context;
        this.capacity = capacity;
    }

    /** Sets the size of this node's missing chunks. Its disks can take a member of any of its stripes. */
    public void setLocalBytes(long bytes) {
        localBytes = bytes;
        updateReserve();
    }

    public void recordRequest(long ownerId, long bytes) {
        requestsByOwnerId.put(ownerId, new Request(Math.min(bytes, MAX_REQUEST_BYTES), context.getRunningNanos()));
        updateReserve();
    }

    /** Returns whether only the reserve keeps new chunks off the disks. */
    public boolean isBlocking() {
        return blocking;
    }

    /** Returns the disk space for other owners' repaired chunks. */
    public long getLendableBytes() {
        DiskStore disk = context.environment.disk();
        return Math.max(0, capacity.getRepairDiskBytes() - (disk.getAvailableBytes() - disk.getLendableBytes()));
    }

    public void onTick() {
        requestsByOwnerId
                .values()
                .removeIf(request -> context.getRunningNanos() - request.receivedNanos() > REQUEST_EXPIRY_NANOS);
        updateReserve();
    }

    private void updateReserve() {
        long now = context.getRunningNanos();
        long chunkBytes = context.settings.getChunkBytes();
        ReservedMemory memory = capacity.getReservedMemory();
        long freeBytes = capacity.getRepairDiskBytes();
        long lendableBytes = getLendableBytes();
        long requestedBytes =
                requestsByOwnerId.values().stream().mapToLong(Request::bytes).sum();
        long pendingBytes = localBytes + requestedBytes;
        if (pendingBytes == 0) {
            limitBytes = Long.MAX_VALUE;
        } else if (blocking && now - blockingStartNanos >= MAX_BLOCKING_NANOS) {
            // A repair that advances yields one staging's worth of chunks. A stalled one yields all of its space.
            limitBytes = pendingBytes < pendingBytesAtBlockingStart
                    ? Math.max(0, freeBytes + memory.getRepairBytes() - context.settings.getStagingBytes())
                    : 0;
        }
        // Local chunks take the lendable part of the free space first, so a request withholds the other part too.
        long remoteBytes =
                requestedBytes > 0 && lendableBytes >= chunkBytes ? requestedBytes + freeBytes - lendableBytes : 0;
        long reserveBytes = Math.min(limitBytes, localBytes + remoteBytes);
        capacity.setRepairReserve(reserveBytes);
        memory.setRepairReserve(Math.min(
                Math.max(0, limitBytes - Math.min(freeBytes, reserveBytes)),
                Math.max(0, requestedBytes - lendableBytes)));
        if (!blocking) {
            blockingStartNanos = now;
            pendingBytesAtBlockingStart = pendingBytes;
        }
        blocking = (freeBytes >= chunkBytes || memory.isWithheld()) && freeBytes - reserveBytes < chunkBytes;
    }
}

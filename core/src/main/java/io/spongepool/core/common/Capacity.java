package io.spongepool.core.common;

import io.spongepool.core.port.DiskStore;
import io.spongepool.core.status.Metric;

/** The pool memory, disk space and disk backing that a node's owner and holder roles share. */
public final class Capacity {
    /** Longer than a capacity sweep, so that a store that keeps failing leads to a refusal and not to a livelock. */
    private static final long FAILURE_BACKOFF_NANOS = 3 * Durations.SECOND;

    private static final long DISK_QUEUE_NANOS = 60 * Durations.MILLISECOND;
    private static final long DISK_BUSY_NANOS = 200 * Durations.MILLISECOND;

    public final ByteCounter localMemory = new ByteCounter("local memory");
    public final ByteCounter lentMemory = new ByteCounter("lent memory");

    /** Lent memory here, and remote memory of this node's sessions, that this node's disks must be able to take. */
    public final ByteCounter backing = new ByteCounter("disk backing");

    /** Other nodes' unfinished writes to this node's disks. */
    public final ByteCounter inboundDiskQueue = new ByteCounter("inbound disk queue");

    private final NodeContext context;
    private final DiskStore disk;
    private long poolLimitBytes;
    private long memoryFailureNanos = Durations.NEVER;
    private long diskFailureNanos = Durations.NEVER;
    private long diskSaturationNanos = Durations.NEVER;

    public Capacity(NodeContext context) {
        this.context = context;
        this.disk = context.environment.disk();
    }

    public long getPoolLimitBytes() {
        return poolLimitBytes;
    }

    public void setPoolLimitBytes(long bytes) {
        // Leaves room to add other sizes without overflow.
        poolLimitBytes = Math.min(bytes, Long.MAX_VALUE / 4);
    }

    public long getPoolFreeBytes() {
        boolean failing = context.getNanos() - memoryFailureNanos < FAILURE_BACKOFF_NANOS;
        return failing ? 0 : Math.max(0, poolLimitBytes - localMemory.get() - lentMemory.get());
    }

    /** Returns the disk space for evictions, which may use what is reserved as backing. */
    public long getDiskAvailableBytes() {
        return context.getNanos() - diskFailureNanos < FAILURE_BACKOFF_NANOS ? 0 : disk.getAvailableBytes();
    }

    /** Returns the disk space for new chunks. */
    public long getDiskFreeBytes() {
        return Math.max(0, getDiskAvailableBytes() - backing.get());
    }

    public long getBackingLimitBytes() {
        return Math.min(
                getDiskAvailableBytes(),
                Durations.getBytesIn(context.settings.getBackingTime().toNanos(), disk.getWriteBytesPerSecond()));
    }

    public long getBackingFreeBytes() {
        return Math.max(0, getBackingLimitBytes() - backing.get());
    }

    /** Returns the queued bytes that keep the disks busy without adding much latency. */
    public long getDiskQueueLimitBytes() {
        long bytes = Math.min(
                Durations.getBytesIn(DISK_QUEUE_NANOS, disk.getWriteBytesPerSecond()),
                context.settings.getStagingBytes() / 2);
        return Math.max(4L * context.settings.getChunkBytes(), bytes);
    }

    public void recordMemoryFailure() {
        memoryFailureNanos = context.getNanos();
    }

    public void recordDiskFailure() {
        diskFailureNanos = context.getNanos();
    }

    /** Notes that local tasks or an eviction have more to write than the disks take. */
    public void recordDiskSaturation() {
        diskSaturationNanos = context.getNanos();
    }

    /** Returns whether other owners should prefer another node's disks. */
    public boolean isDiskBusy() {
        return context.getNanos() - diskSaturationNanos < DISK_BUSY_NANOS || disk.isContended();
    }

    public void updateGauges() {
        context.metrics.set(Metric.POOL_LIMIT_BYTES, poolLimitBytes);
        context.metrics.set(Metric.LOCAL_MEMORY_BYTES, localMemory.get());
        context.metrics.set(Metric.LENT_BYTES, lentMemory.get());
        context.metrics.set(
                Metric.LENT_RESIDENT_BYTES, context.environment.lentMemory().getResidentBytes());
        context.metrics.set(Metric.DISK_AVAILABLE_BYTES, getDiskAvailableBytes());
        context.metrics.set(Metric.DISK_WRITE_BYTES_PER_SECOND, disk.getWriteBytesPerSecond());
        context.metrics.set(Metric.BACKING_BYTES, backing.get());
        context.metrics.set(Metric.BACKING_LIMIT_BYTES, getBackingLimitBytes());
    }
}

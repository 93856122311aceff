package io.spongepool.core.pool;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The pool memory, disk space and disk time that a node's owner and holder roles share. */
public final class Capacity {
    /** Longer than a capacity sweep, so that a store that keeps failing leads to a refusal and not to a livelock. */
    private static final long FAILURE_BACKOFF_NANOS = 3 * Durations.SECOND;

    private static final long DISK_QUEUE_NANOS = 60 * Durations.MILLISECOND;
    private static final long DISK_BUSY_NANOS = 200 * Durations.MILLISECOND;

    private static final int SMALL_SPILL_RESERVE_DIVISOR = 32;
    private static final int CAP_RESERVE_DIVISOR = 8;

    /**
     * Own files would take too little of a larger spill to save time, and their write-back would compete with the node's. See
     * journal/design/own-files-at-the-peak.md.
     */
    private static final int MAX_GRANTED_SPILL_DIRTY_LIMITS = 16;

    /** By default, a check of the pool's pages starts every 2 s. */
    private static final int RESIDENCY_PASSES_PER_BACKING_TIME = 25;

    /** Tasks' files cannot leave a disk that fills up, so they get at most a tenth of its free space. */
    public static final int TASK_SPACE_DIVISOR = 10;

    private final NodeContext context;
    private final DiskStore disk;
    private final CachedSlots localMemory;
    private final CachedSlots lentMemory;
    private final ByteCounter cleanCopyBytes = new ByteCounter("clean copies");
    private final ReservedMemory reservedMemory;
    private final ReleaseBudget budget;
    private final WriteQueue writeQueue;
    private final List<Consumer<Set<Long>>> writeBackFailureListeners = new ArrayList<>();
    private TaskBytes taskBytes = TaskBytes.ZERO;
    private long poolLimitBytes;
    private long repairReserveBytes;
    private long withheldBytes;
    private boolean poolLimitKnown;
    private long diskFailureNanos = Durations.NEVER;
    private long diskSaturationNanos = Durations.NEVER;

    public Capacity(NodeContext context) {
        this.context = context;
        disk = context.environment.disk();
        long passIntervalNanos = context.settings.getBackingTime().toNanos() / RESIDENCY_PASSES_PER_BACKING_TIME;
        localMemory = new CachedSlots(context.environment.scheduler(), disk, passIntervalNanos, "local memory");
        lentMemory = new CachedSlots(context.environment.scheduler(), disk, passIntervalNanos, "lent memory");
        reservedMemory = new ReservedMemory(context);
        budget = new ReleaseBudget(context.settings, disk);
        writeQueue = new WriteQueue(context.environment.scheduler(), disk, budget);
        disk.setListener(new DiskStore.Listener() {
            @Override
            public void onWriteBack(long bytes) {
                budget.onWriteBack(bytes);
                writeQueue.onRoomAvailable();
            }

            @Override
            public void onWriteBackFailure(Set<Long> addresses) {
                writeBackFailureListeners.forEach(listener -> listener.accept(addresses));
            }
        });
    }

    public CachedSlots getLocalMemory() {
        return localMemory;
    }

    public CachedSlots getLentMemory() {
        return lentMemory;
    }

    public ByteCounter getCleanCopyBytes() {
        return cleanCopyBytes;
    }

    public ReservedMemory getReservedMemory() {
        return reservedMemory;
    }

    /** Returns {@link #getLentBytes} and the chunks in reserved memory. */
    public long getTotalLentBytes() {
        return getLentBytes() + reservedMemory.getUsedBytes();
    }

    /** Returns the pool memory of other nodes' chunks and clean copies. */
    public long getLentBytes() {
        return lentMemory.getUsedBytes() + cleanCopyBytes.get();
    }

    public WriteQueue getWriteQueue() {
        return writeQueue;
    }

    /** {@code listener} receives the addresses of slots whose bytes may never reach the disk. */
    public void addWriteBackFailureListener(Consumer<Set<Long>> listener) {
        writeBackFailureListeners.add(listener);
    }

    public long getPoolLimitBytes() {
        return poolLimitBytes;
    }

    /** Returns the unwritten bytes at which the kernel throttles writers. */
    public long getDirtyLimitBytes() {
        return budget.getDirtyLimitBytes();
    }

    /** Returns false until the first limit is set. Restored chunks are not evicted before that. */
    public boolean isPoolLimitKnown() {
        return poolLimitKnown;
    }

    public void setLimits(long poolBytes, long dirtyBytes) {
        // Leaves room to add other sizes without overflow.
        poolLimitBytes = Math.min(poolBytes, Long.MAX_VALUE / 4);
        poolLimitKnown = true;
        localMemory.setLimit(poolLimitBytes);
        budget.setDirtyLimit(dirtyBytes);
        writeQueue.startWrites();
    }

    public void setMaxUnwrittenBytes(long bytes) {
        budget.setMaxUnwrittenBytes(bytes);
    }

    /** Sets the memory that may be lent and is not, in which the store can cache chunks of the disk tiers. */
    public void setSpareBytes(long bytes) {
        budget.setSpareBytes(bytes);
    }

    /** Returns the memory for the node's own chunks, which displace clean copies. */
    public long getPoolFreeBytes() {
        return Math.max(0, poolLimitBytes - localMemory.getUsedBytes() - lentMemory.getUsedBytes());
    }

    /** Returns the memory below the configured cap, which unlike the pool limit not even a small spill may exceed. */
    public long getBytesBelowCap() {
        return Math.max(0, context.settings.getMaxPoolBytes() - localMemory.getUsedBytes() - lentMemory.getUsedBytes());
    }

    /** Returns {@link #getBytesBelowCap} without the part that large spills leave to small ones, which cannot displace own files. */
    public long getLargeSpillBytesBelowCap() {
        long capBytes = context.settings.getMaxPoolBytes();
        return Math.max(0, getBytesBelowCap() - (taskBytes.memoryBytes() >= capBytes / 2 ? getCapReserveBytes() : 0));
    }

    /** Returns that part, which is also the most that a small spill has. */
    public long getCapReserveBytes() {
        return context.settings.getMaxPoolBytes() / CAP_RESERVE_DIVISOR;
    }

    /** Counts the files that local tasks write themselves as local memory, disk space and unwritten bytes. */
    public void setTaskBytes(TaskBytes bytes) {
        localMemory.chargeBytes(bytes.memoryBytes() - taskBytes.memoryBytes());
        taskBytes = bytes;
        disk.setExternalBytes(bytes.allocatedBytes());
        budget.setTaskBytes(bytes.unwrittenBytes());
    }

    /**
     * Returns the bytes that a task may add to its own files: those that stay in memory without a wait for the disks.
     * {@code expectedBytes} is the announced size of its spill, or 0.
     */
    public long getGrantableBytes(long expectedBytes) {
        long burstBytes = disk.isContended() ? writeQueue.getIdleDiskBurstBytes() : writeQueue.getBurstBytes(true);
        long memoryBytes = getPoolFreeBytes() - poolLimitBytes / SMALL_SPILL_RESERVE_DIVISOR;
        // Where no other node could take the bytes sooner, the kernel may throttle the task as it does a local file.
        boolean diskIsFastest = context.settings.getSeeds().isEmpty()
                || disk.getWriteBytesPerSecond() >= context.settings.getLinkBytesPerSecond();
        long roomBytes =
                expectedBytes / MAX_GRANTED_SPILL_DIRTY_LIMITS > getDirtyLimitBytes() ? 0 : budget.getTaskRoomBytes();
        long unwrittenBytes = diskIsFastest ? Long.MAX_VALUE : Math.min(burstBytes, roomBytes);
        return Math.min(unwrittenBytes, Math.min(getGrantableDiskBytes(TASK_SPACE_DIVISOR), memoryBytes));
    }

    /** Returns the disk space that tasks may add to their own files, if those get the free space over {@code divisor}. */
    public long getGrantableDiskBytes(int divisor) {
        // Samples of the free space lag behind tasks' writes, so their files are subtracted again.
        return Math.min(getLendableDiskBytes(), disk.getFileSystemBytes() / divisor - taskBytes.getUnallocatedBytes())
                - taskBytes.allocatedBytes();
    }

    /** Returns the disk space for the node's own chunks, in memory or not. */
    public long getDiskFreeBytes() {
        return isSpaceWithheld() ? 0 : getUnusedDiskBytes();
    }

    /**
     * Sets the disk space that tasks may take for small spills at any time. Most never do, so it counts as free until
     * nothing else is left.
     */
    public void setWithheldBytes(long bytes) {
        withheldBytes = bytes;
    }

    /** Returns the free disk space that no task may take yet, which is negative if too much is withheld. */
    public long getUnwithheldDiskBytes() {
        return getUnusedDiskBytes() - withheldBytes;
    }

    /** Returns the disk space for repaired chunks. */
    public long getRepairDiskBytes() {
        return subtractQueuedBytes(disk.getAvailableBytes());
    }

    /** Returns whether only the repair reserve, queued writes, revocable grants and late samples keep out a new chunk, which then waits. */
    public boolean isSpaceReserved() {
        int chunkBytes = context.settings.getChunkBytes();
        return getDiskFreeBytes() < chunkBytes
                && !isFailing()
                && disk.getMaxAvailableBytes() - taskBytes.irrevocableBytes() >= chunkBytes;
    }

    /** Returns whether tasks lose their unused grants, because another node's chunk would not fit. */
    public boolean isRevokingGrants() {
        return getLendableDiskBytes() < context.settings.getChunkBytes();
    }

    /** Returns whether another node's chunk may fit once the grants are revoked and the samples are current. */
    public boolean isLendableSpaceGranted() {
        return (taskBytes.getUnallocatedBytes() > taskBytes.irrevocableBytes()
                        || isSpaceWithheld()
                        || disk.getMaxLendableBytes() > disk.getLendableBytes())
                && isRevokingGrants()
                && !isFailing()
                && disk.getMaxLendableBytes() - taskBytes.irrevocableBytes() >= context.settings.getChunkBytes();
    }

    /** Withholds disk space from new chunks. This node's disks can take a member of any of its stripes. */
    public void setRepairReserve(long bytes) {
        repairReserveBytes = bytes;
    }

    /** Returns the disk space for other nodes' chunks, in memory or not. */
    public long getLendableDiskBytes() {
        return Math.min(getDiskFreeBytes(), subtractQueuedBytes(disk.getLendableBytes()));
    }

    /** Returns the queued bytes that keep the disks busy without adding much latency. */
    public long getDiskQueueLimitBytes() {
        long bytes = Math.min(
                Math.max(
                        budget.getDirectLimitBytes(),
                        Durations.getBytesIn(DISK_QUEUE_NANOS, disk.getWriteBytesPerSecond())),
                context.settings.getStagingBytes() / 2);
        return Math.max(4L * context.settings.getChunkBytes(), bytes);
    }

    public void recordDiskFailure() {
        diskFailureNanos = context.getNanos();
    }

    /** Notes that local tasks need all of the disks' time, now or to read their chunks back. */
    public void recordDiskSaturation() {
        diskSaturationNanos = context.getNanos();
    }

    /** Returns whether other owners should prefer another node's disks. */
    public boolean isDiskBusy() {
        return context.getNanos() - diskSaturationNanos < DISK_BUSY_NANOS
                || lentMemory.isEvicting()
                || localMemory.isEvicting();
    }

    public void onTick() {
        localMemory.setPaddingBytes(disk.getPaddingBytes(false));
        lentMemory.setPaddingBytes(disk.getPaddingBytes(true));
        budget.applyTarget();
        writeQueue.startWrites();
        localMemory.onTick();
        lentMemory.onTick();
    }

    public void updateGauges() {
        context.metrics.set(Metric.METADATA_BYTES, context.metadata.getUsedBytes());
        context.metrics.set(Metric.METADATA_LIMIT_BYTES, context.metadata.getLimitBytes());
        context.metrics.set(Metric.DISCARDABLE_POOL_BYTES, disk.getDiscardableBytes());
        context.metrics.set(Metric.READ_AHEAD_BYTES, disk.getReadAheadBytes());
        context.metrics.set(Metric.POOL_LIMIT_BYTES, poolLimitBytes);
        context.metrics.set(Metric.LOCAL_MEMORY_BYTES, localMemory.getUsedBytes());
        context.metrics.set(Metric.LENT_BYTES, getTotalLentBytes());
        context.metrics.set(Metric.RESERVED_MEMORY_BYTES, reservedMemory.getUsedBytes());
        context.metrics.set(Metric.RESERVED_MEMORY_LIMIT_BYTES, reservedMemory.getLimitBytes());
        context.metrics.set(Metric.CLEAN_COPY_BYTES, cleanCopyBytes.get());
        context.metrics.set(
                Metric.LENT_RESIDENT_BYTES,
                getLentBytes()
                        + reservedMemory.getUnreleasedBytes()
                        + disk.getUndroppedBytes()
                        + disk.getFreedLentBytes());
        context.metrics.set(Metric.DISK_AVAILABLE_BYTES, getDiskFreeBytes());
        context.metrics.set(Metric.DISK_LENDABLE_BYTES, getLendableDiskBytes());
        context.metrics.set(Metric.DISK_WRITE_BYTES_PER_SECOND, disk.getWriteBytesPerSecond());
        context.metrics.set(Metric.BACKING_BYTES, disk.getUnwrittenBytes());
        context.metrics.set(Metric.BACKING_LIMIT_BYTES, budget.getTargetBytes());
    }

    boolean isFailing() {
        return context.getNanos() - diskFailureNanos < FAILURE_BACKOFF_NANOS;
    }

    private boolean isSpaceWithheld() {
        return getUnwithheldDiskBytes() < 0;
    }

    private long getUnusedDiskBytes() {
        return subtractQueuedBytes(disk.getAvailableBytes() - repairReserveBytes);
    }

    private long subtractQueuedBytes(long bytes) {
        return isFailing() ? 0 : Math.max(0, bytes - writeQueue.getQueuedBytes() - taskBytes.getUnallocatedBytes());
    }
}

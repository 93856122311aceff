package io.spongepool.core.pool;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;

/**
 * The limit on a node's unwritten bytes, its own and lent ones together. They are the only memory that it cannot give
 * back at once. The limit follows the kernel's dirty limit and what the disks write in the backing time.
 */
final class ReleaseBudget {
    /** Keeps the disks busy on a node with hardly any memory. */
    private static final int MIN_CHUNK_COUNT = 8;
    /** Enough for long writes by each of a few dozen streams. */
    private static final int MAX_WRITE_THROUGH_CHUNK_COUNT = 256;

    private static final long MAX_WRITE_THROUGH_NANOS = 2 * Durations.SECOND;

    private final CoreSettings settings;
    private final DiskStore disk;
    private long dirtyLimitBytes;
    private long spareBytes;
    private long taskBytes;
    /** Exceeds the target after the target has fallen below the unwritten bytes. */
    private long ceilingBytes;

    ReleaseBudget(CoreSettings settings, DiskStore disk) {
        this.settings = settings;
        this.disk = disk;
    }

    void setDirtyLimit(long bytes) {
        dirtyLimitBytes = Math.min(bytes, Long.MAX_VALUE / 16);
        applyTarget();
    }

    long getDirtyLimitBytes() {
        return dirtyLimitBytes;
    }

    void setSpareBytes(long bytes) {
        spareBytes = bytes;
        applyTarget();
    }

    /** Sets the unwritten bytes of the files that tasks write themselves. */
    void setTaskBytes(long bytes) {
        taskBytes = bytes;
        applyTarget();
    }

    /** Returns the bytes that tasks may add to those. The node keeps a quarter of the budget even then, for long writes. */
    long getTaskRoomBytes() {
        return getTotalBytes() - disk.getUnwrittenBytes() - taskBytes;
    }

    /** Returns the part of the budget for the node's writes. */
    long getTargetBytes() {
        return raiseToMinimum(getTotalBytes() / 4 + Math.max(0, getTotalBytes() - getTotalBytes() / 4 - taskBytes));
    }

    private long getTotalBytes() {
        // A measured rate can be a few percent too high.
        long backingBytes =
                Durations.getBytesIn(settings.getBackingTime().toNanos() / 16 * 15, disk.getWriteBytesPerSecond());
        return raiseToMinimum(Math.min(backingBytes, Math.min(dirtyLimitBytes, disk.getMaxUnwrittenBytes())));
    }

    /** Returns the unwritten bytes at which writes wait. */
    long getLimitBytes() {
        return ceilingBytes;
    }

    /** Returns the unwritten bytes above which the disks are in use. */
    long getWriteBackThresholdBytes() {
        return getTargetBytes() / 2;
    }

    /** Returns the limit on chunks that are on their way to a disk tier through the page cache. */
    long getWriteThroughLimitBytes() {
        return raiseToMinimum(Math.min(
                (long) MAX_WRITE_THROUGH_CHUNK_COUNT * settings.getChunkBytes(),
                Durations.getBytesIn(MAX_WRITE_THROUGH_NANOS, disk.getWriteBytesPerSecond())));
    }

    /** Follows changes of the memory and of the disks' rate. */
    void applyTarget() {
        ceilingBytes = Math.max(getTargetBytes(), Math.min(ceilingBytes, disk.getUnwrittenBytes()));
        disk.setCacheLimits(getWriteBackThresholdBytes(), raiseToMinimum(2 * dirtyLimitBytes), spareBytes);
    }

    /** Above the target, new writes get a quarter of the disks' rate, so that no task waits for the whole excess. */
    void onWriteBack(long bytes) {
        ceilingBytes = Math.max(getTargetBytes(), ceilingBytes - bytes + bytes / 4);
    }

    private long raiseToMinimum(long bytes) {
        return Math.max((long) MIN_CHUNK_COUNT * settings.getChunkBytes(), bytes);
    }
}

package io.spongepool.core.message;

/**
 * A holder's capacity at one moment. It is only a hint to the receiver.
 *
 * @param incarnation changes when the holder's process restarts
 * @param lendLimitBytes the most memory that the holder lends now
 * @param memoryFreeBytes free memory for which the holder also has disk space
 * @param burstBytes what the holder can put in memory without waiting for its disks; if negative, its backlog
 * @param diskQueueMillis the expected wait of a put to disk, or {@link #DISK_BUSY}
 * @param windowBytes the unanswered put bytes allowed to each owner; one chunk is always allowed
 * @param diskBytesPerSecond the rate at which the backlog shrinks
 * @param cleanCopyFreeBytes free memory for clean copies, which need no disk
 */
public record Load(
        long incarnation,
        long lendLimitBytes,
        long memoryFreeBytes,
        long burstBytes,
        long diskFreeBytes,
        int diskQueueMillis,
        int windowBytes,
        long diskBytesPerSecond,
        long cleanCopyFreeBytes) {
    /** The holder's own tasks or a reclaim need its disks. */
    public static final int DISK_BUSY = Integer.MAX_VALUE;

    /** Stands for the rate of a holder that does not report one. */
    public static final long DEFAULT_DISK_BYTES_PER_SECOND = 150 << 20;

    public static final Load NONE = new Load(0, 0, 0, 0, 0, 0, 0, DEFAULT_DISK_BYTES_PER_SECOND, 0);

    /** Returns this load with a window of one chunk. */
    public Load withoutWindow() {
        return new Load(
                incarnation,
                lendLimitBytes,
                memoryFreeBytes,
                burstBytes,
                diskFreeBytes,
                diskQueueMillis,
                0,
                diskBytesPerSecond,
                cleanCopyFreeBytes);
    }
}

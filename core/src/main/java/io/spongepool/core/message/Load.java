package io.spongepool.core.message;

/**
 * A holder's capacity at one moment. It is only a hint to the receiver.
 *
 * @param incarnation changes when the holder's process restarts
 * @param lendLimitBytes the most memory that the holder lends now
 * @param memoryFreeBytes free reserved memory, and free pool memory for which the holder also has disk space
 * @param burstBytes what the holder can store without waiting for its disks; if negative, its backlog
 * @param congestionPercent 0 until half of the holder's limit on unwritten bytes is used, 100 at that limit, and more
 *     with a backlog
 * @param windowBytes the unanswered put bytes allowed to each owner; one chunk is always allowed
 * @param diskBytesPerSecond the rate at which the backlog shrinks
 * @param cleanCopyFreeBytes free memory for clean copies, which need no disk
 * @param minPriority the lowest {@link Priority} of a session that should send new chunks
 * @param forecastNanos the time that its disks need for the writes that owners have announced, or 0 without any
 * @param ids they are here so that every reply and sample has them
 */
public record Load(
        long incarnation,
        long lendLimitBytes,
        long memoryFreeBytes,
        long burstBytes,
        long diskFreeBytes,
        int congestionPercent,
        int windowBytes,
        long diskBytesPerSecond,
        long cleanCopyFreeBytes,
        long minPriority,
        long forecastNanos,
        StableIds ids) {
    /** Stands for the rate of a holder that has not reported one. */
    private static final long DEFAULT_DISK_BYTES_PER_SECOND = 150 << 20;

    public static final Load NONE = new Load(0, 0, 0, 0, 0, 0, 0, DEFAULT_DISK_BYTES_PER_SECOND, 0, Priority.LOWEST);

    /** Creates the load of a node whose ids are unknown. */
    public Load(
            long incarnation,
            long lendLimitBytes,
            long memoryFreeBytes,
            long burstBytes,
            long diskFreeBytes,
            int congestionPercent,
            int windowBytes,
            long diskBytesPerSecond,
            long cleanCopyFreeBytes,
            long minPriority) {
        this(
                incarnation,
                lendLimitBytes,
                memoryFreeBytes,
                burstBytes,
                diskFreeBytes,
                congestionPercent,
                windowBytes,
                diskBytesPerSecond,
                cleanCopyFreeBytes,
                minPriority,
                0,
                StableIds.UNKNOWN);
    }

    /**
     * Returns whether the announced writes are expected to fit in memory. The sessions that end meanwhile free two thirds
     * of what they need. Without announcements, the end is unknown.
     */
    public static boolean isEndOfPeak(long forecastBytes, long freeMemoryBytes) {
        return forecastBytes > 0 && forecastBytes / 3 <= freeMemoryBytes;
    }

    /** Returns the room in any tier. Reserved memory needs no disk space. */
    public long getFreeBytes() {
        return Math.max(diskFreeBytes, memoryFreeBytes);
    }

    /** Returns whether the holder has reported that it lends neither memory nor disk space, as in a drain. */
    public boolean isDraining() {
        return incarnation != 0 && lendLimitBytes == 0 && diskFreeBytes == 0;
    }

    public long getForecastBytes() {
        return (long) (forecastNanos / 1e9 * diskBytesPerSecond);
    }

    /** Returns this load with a window of one chunk. */
    public Load withoutWindow() {
        return new Load(
                incarnation,
                lendLimitBytes,
                memoryFreeBytes,
                burstBytes,
                diskFreeBytes,
                congestionPercent,
                0,
                diskBytesPerSecond,
                cleanCopyFreeBytes,
                minPriority,
                forecastNanos,
                ids);
    }
}

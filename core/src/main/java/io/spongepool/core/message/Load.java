package io.spongepool.core.message;

/**
 * A holder's capacity at one moment. It is only a hint to the receiver.
 *
 * @param incarnation changes when the holder's process restarts
 * @param lendLimitBytes the most memory that the holder lends now
 * @param lenderBackedFreeBytes free memory that the holder's disks can back
 * @param ownerBackedFreeBytes free memory for chunks that their owner backs
 * @param diskQueueMillis the expected wait of a disk write, or {@link #DISK_BUSY}
 * @param windowBytes the unanswered put bytes allowed to each owner; one chunk is always allowed
 */
public record Load(
        long incarnation,
        long lendLimitBytes,
        long lenderBackedFreeBytes,
        long ownerBackedFreeBytes,
        long diskFreeBytes,
        int diskQueueMillis,
        int windowBytes) {
    public static final int DISK_BUSY = Integer.MAX_VALUE;
    public static final Load NONE = new Load(0, 0, 0, 0, 0, 0, 0);
}

package io.spongepool.node.memory;

/**
 * The settings of the automatic pool limit.
 *
 * @param maxPoolBytes the cap on the limit, or {@code Long.MAX_VALUE}
 * @param headroomBytes the memory that stays available to other processes, or {@link #AUTOMATIC_HEADROOM}
 * @param stagingBytes the staging size, which is outside the pool
 */
public record PoolSettings(long maxPoolBytes, long headroomBytes, long stagingBytes) {
    public static final long AUTOMATIC_HEADROOM = -1;

    private static final long MAX_AUTOMATIC_HEADROOM_BYTES = 4L << 30;

    /** Returns the headroom in a machine or a cgroup of {@code totalBytes}.  */
    long getHeadroomBytes(long totalBytes) {
        return headroomBytes != AUTOMATIC_HEADROOM
                ? headroomBytes
                : Math.min(MAX_AUTOMATIC_HEADROOM_BYTES, totalBytes / 32);
    }
}

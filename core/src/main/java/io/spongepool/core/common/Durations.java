package io.spongepool.core.common;

/** Time constants in nanoseconds, the unit of the core's clock. */
public final class Durations {
    public static final long MILLISECOND = 1_000_000L;
    public static final long SECOND = 1000 * MILLISECOND;

    /** A timestamp far enough in the past to have expired, and near enough not to overflow. */
    public static final long NEVER = Long.MIN_VALUE / 4;

    private Durations() {}

    public static long getBytesIn(long nanos, long bytesPerSecond) {
        return (long) ((double) nanos / SECOND * bytesPerSecond);
    }

    public static long getTransferNanos(long bytes, long bytesPerSecond) {
        return (long) ((double) bytes / Math.max(1, bytesPerSecond) * SECOND);
    }
}

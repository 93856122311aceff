package io.spongepool.core.message;

/**
 * The order in which sessions get the time of other nodes' disks, highest first. It finishes a few sessions at a time,
 * so that the live bytes fit in memory. See journal/design/task-order.md.
 */
public final class Priority {
    public static final long LOWEST = 0;

    /** Of small sessions, of those without a disk of their own, and of drains. */
    public static final long URGENT = Long.MAX_VALUE - 1;

    /** In a load: of the holder's own tasks and reclaims. */
    public static final long HOLDER = Long.MAX_VALUE;

    /** In a put: ranks as {@link #URGENT}, and may take the space that is reserved for repairs. */
    public static final long REPAIR = Long.MAX_VALUE;

    /** Sizes that agree in this many bits after the highest one are ordered by their tie-breakers. */
    private static final int WRITTEN_PRECISION_BITS = 2;

    /** An announced size does not grow, so it can be more precise. */
    private static final int EXPECTED_PRECISION_BITS = 6;

    /** The remaining time shrinks while a session writes, so sessions that are this close take turns. */
    private static final int REMAINING_PRECISION_BITS = 4;

    /** Above every size that is ranked. */
    private static final long MAX_SIZE_BYTES = 1L << 60;

    private static final long MIN_CRITICAL = 4 * MAX_SIZE_BYTES;

    private Priority() {}

    /**
     * Returns the priority of a large session. Those that have announced their size go first, smallest first. The others,
     * and those that have written twice as much as they announced, follow in descending order of written bytes.
     */
    public static long ofSession(long writtenBytes, long expectedBytes, long tieBreaker) {
        return writtenBytes / 2 < expectedBytes
                ? MIN_CRITICAL - MAX_SIZE_BYTES - roundSize(expectedBytes, EXPECTED_PRECISION_BITS, tieBreaker)
                : roundSize(writtenBytes, WRITTEN_PRECISION_BITS, tieBreaker);
    }

    /**
     * Returns the priority of a session that would end last unless it writes now. These go before the others, in descending
     * order of {@code remainingNanos}: the least time for the session's remaining writes and its merge.
     */
    public static long ofCriticalSession(long remainingNanos, long tieBreaker) {
        return MIN_CRITICAL + roundSize(remainingNanos, REMAINING_PRECISION_BITS, tieBreaker);
    }

    /**
     * Raises the priority of a session with an announced size, within its class, so that new sessions cannot starve it.
     * {@code increment} is in nanoseconds for a critical session, and otherwise in bytes.
     */
    public static long addAge(long priority, long increment) {
        return priority + Math.min(increment, MAX_SIZE_BYTES / 2);
    }

    /** Loads are stale, so with exact sizes two growing sessions would overtake each other in turn, and both be admitted. */
    private static long roundSize(long bytes, int precisionBits, long tieBreaker) {
        long size = Math.min(bytes, MAX_SIZE_BYTES);
        long mask = Math.max(1, Long.highestOneBit(size) >> precisionBits) - 1;
        // The tie-breaker's high bits count, so that two sessions keep their order as they grow.
        return (size & ~mask) | (mask & (tieBreaker >>> Long.numberOfLeadingZeros(mask)));
    }
}

package io.spongepool.core.message;

/**
 * The order in which sessions get the time of other nodes' disks, highest first. A large session's priority is its size
 * in bytes. See journal/task-order.md.
 */
public final class Priority {
    public static final long LOWEST = 0;

    /** Of small sessions, of those without a disk of their own, and of repairs and drains. */
    public static final long URGENT = Long.MAX_VALUE - 1;

    /** Of the holder's own tasks and reclaims. No put has it. */
    public static final long HOLDER = Long.MAX_VALUE;

    private Priority() {}
}

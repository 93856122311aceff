package io.spongepool.adapter;

/** What an attempt reports to its engine. Every engine uses these names. */
public enum SpillCounter {
    /** Bytes written to Spongepool, after the engine's compression. The next four divide them by tier. */
    SPILLED_BYTES,
    LOCAL_MEMORY_BYTES,
    REMOTE_MEMORY_BYTES,
    LOCAL_DISK_BYTES,
    REMOTE_DISK_BYTES,
    /** Time in Spongepool calls, summed over the attempt's threads. */
    BLOCKED_MILLIS,
    /** 1 if the attempt has sent any spill to the engine's own directories. */
    FALLBACK_TASKS;

    /** The counter group in MapReduce and Tez. */
    public static final String GROUP = "Spongepool";

    /** An engine's counters. */
    public interface Sink {
        /** {@code delta} is never zero. It is negative if staged bytes have moved to another tier. */
        void incrementCounter(SpillCounter counter, long delta);
    }
}

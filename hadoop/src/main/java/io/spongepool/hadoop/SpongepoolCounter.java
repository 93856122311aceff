package io.spongepool.hadoop;

/** The job counters in the group {@value #GROUP}. A counter that would be zero is not created. */
public enum SpongepoolCounter {
    /** Bytes written to Spongepool, after Hadoop's compression. */
    SPILLED_BYTES,
    LOCAL_MEMORY_BYTES,
    REMOTE_MEMORY_BYTES,
    LOCAL_DISK_BYTES,
    REMOTE_DISK_BYTES,
    /** Time in Spongepool calls, summed over a task's threads. */
    BLOCKED_MILLIS,
    /** Task attempts that spilled to Hadoop's local directories for some or all of their runs. */
    FALLBACK_TASKS;

    public static final String GROUP = "Spongepool";
}

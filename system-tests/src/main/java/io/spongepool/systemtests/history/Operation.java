package io.spongepool.systemtests.history;

/** The subject of an {@link Event}. */
enum Operation {
    OPEN_SESSION,
    CREATE,
    WRITE,
    SYNC,
    SEAL,
    READ,
    /** A read from a stream that discards what it has read or skipped. */
    READ_ONCE,
    /** The length is that of the discarded prefix. */
    DISCARD,
    /** A write at any offset of a file in the mount. */
    OVERWRITE,
    TRUNCATE,
    DELETE,
    CLOSE_SESSION,

    /** SIGKILL of the load process that the actor names. */
    TASK_KILL,
    /** SIGSTOP until SIGCONT of the load process that the actor names. */
    TASK_PAUSE,
    /** The load process that the actor names belongs to the tenant in the detail. The length is the tenant's total limit. */
    TOTAL_LIMIT,
    /** A node is down. The interval ends when it runs again or its chunks are repaired. */
    CRASH,
    PAUSE,
    PARTITION,
    /** Corruption, I/O errors or lost files in a node's memory or disk directories, until their repair. */
    STORAGE_FAULT,
    /** A reclaim or drain, until the node may lend again. The length is the lent byte count to keep. */
    RECLAIM,
    /** A {@link GrowingProcess}. The length is its size, and the result's detail its longest delay in milliseconds. */
    GROWTH,
    /** The time from a sampler's last observation of a node's process until it found the process gone. */
    NODE_EXIT,
    /** A node's metrics and operating system figures, as {@code NAME=VALUE} pairs in the detail. */
    SAMPLE;

    boolean isClientCall() {
        return compareTo(CLOSE_SESSION) <= 0;
    }

    /** For these operations the actor is the node's {@code machine.id}. */
    boolean isNodeFault() {
        return this == CRASH || this == PAUSE || this == PARTITION || this == STORAGE_FAULT;
    }
}

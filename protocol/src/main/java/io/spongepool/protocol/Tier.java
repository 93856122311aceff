package io.spongepool.protocol;

/** Where a chunk is stored, nearest first. */
public enum Tier {
    LOCAL_MEMORY,
    REMOTE_MEMORY,
    LOCAL_DISK,
    REMOTE_DISK
}

package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;

/** Slots in memory. The caller enforces the limits on allocated bytes. Adjacent addresses share a segment. */
public interface MemoryStore extends ChunkStore {
    /** Allocates a slot and copies {@code data} to its start. The result is the address; the failure is NO_SPACE. */
    void write(Payload data, int capacity, Callback<Long> callback);

    /** Copies {@code data} into an allocated slot at {@code offset}. */
    void append(long address, int offset, Payload data, Runnable onComplete);

    /** Makes the store return free slots to the operating system at once while it has more than {@code bytes}. */
    void setResidentLimit(long bytes);

    /** Returns the memory taken from the operating system, free slots included. */
    long getResidentBytes();
}

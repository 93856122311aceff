package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Payload;

/** Slots in memory that outlive the process, for staging and reserved memory. The caller enforces the limit on allocated bytes. */
public interface MemoryStore extends ChunkStore {
    /** Returns the capacity of the smallest staging slot for {@code length} bytes: a power of two from 4 KiB. */
    static int getSlotBytes(int length) {
        return Math.max(CoreSettings.MIN_CHUNK_BYTES, Integer.highestOneBit(Math.max(1, length - 1)) << 1);
    }

    /** Copies {@code data} to the start of a new slot. The result is the address; the failure is NO_SPACE or TRANSIENT. */
    void write(Payload data, int capacity, Callback<Long> callback);

    /** Copies {@code data} into an allocated slot at {@code offset}. */
    void append(long address, int offset, Payload data, Runnable onComplete);

    /** Returns whether a payload or a pending operation refers to a slot. */
    boolean isInUse(long address);

    /**
     * Turns the first {@code length} bytes of a slot that is not in use into slots of {@code pieceBytes}, each at {@code
     * address} plus its offset, and frees the rest. Such a piece of a previous process can be restored in any case.
     */
    void splitSlot(long address, int capacity, int pieceBytes, int length);

    /** Makes the store return free slots to the operating system at once while it has more than {@code bytes}. */
    void setResidentLimit(long bytes);

    /** Returns the memory taken from the operating system, free slots included. */
    long getResidentBytes();
}

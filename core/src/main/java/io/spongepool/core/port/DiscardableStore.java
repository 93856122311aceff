package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;

/**
 * Slots in memory that the kernel may take back at any moment, without a write. Methods are called on the core executor
 * and do not block. Callbacks run there as later tasks.
 */
public interface DiscardableStore {
    /** Returns the largest slot, or 0 if the kernel has no such memory. */
    int getMaxSlotBytes();

    /** Returns the memory that a slot with {@code length} bytes takes. */
    int getMemoryBytes(int length);

    /** Allocates a slot and copies {@code data} to it. The result is the address. */
    void write(Payload data, Callback<Long> callback);

    /** Reads a range of the stored bytes. It fails if the kernel has taken any of them. */
    void read(long address, int offset, int length, Callback<Payload> callback);

    /** Returns whether the kernel has taken none of the first {@code length} bytes of a slot. */
    boolean isResident(long address, int length);

    /** Marks a slot as used, so that the kernel takes pages that other jobs have read once before it takes this slot. */
    void activate(long address, int length);

    /** Frees a slot once its pending reads have ended. */
    void free(long address);
}

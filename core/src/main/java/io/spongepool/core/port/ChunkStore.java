package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Payload;

/**
 * Storage for chunks at opaque, non-negative addresses.
 *
 * <p>Methods are called on the core executor and do not block, except for the two that restore. Callbacks run there as
 * later tasks. Every {@code capacity} is a result of {@link #getSlotBytes}.
 */
public interface ChunkStore {
    /** Returns the capacity of the smallest slot for {@code length} bytes: a power of two from 4 KiB. */
    static int getSlotBytes(int length) {
        return Math.max(CoreSettings.MIN_CHUNK_BYTES, Integer.highestOneBit(Math.max(1, length - 1)) << 1);
    }

    /** Reads any range of the stored bytes. The result stays valid after {@link #free}. */
    void read(long address, int offset, int length, Callback<Payload> callback);

    /** Frees a slot. The store reuses it only after its pending operations end and its payloads are released. */
    void free(long address, int capacity);

    /** Claims a slot of the previous process, at start-up. Returns false if its storage no longer exists. */
    boolean restore(long address, int capacity);

    /** Frees everything that was not restored. Called once, before any other operation. */
    void finishRestore();
}

package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;

/**
 * Storage for chunks at opaque, non-negative addresses.
 *
 * <p>Methods are called on the core executor and do not block, except for the two that restore. Callbacks run there as
 * later tasks. Every {@code capacity} is a result of the store's {@code getSlotBytes}.
 */
public interface ChunkStore {

    /** Reads any range of the stored bytes. The result stays valid after {@link #free}. */
    void read(long address, int offset, int length, Callback<Payload> callback);

    /** Frees a slot. The store reuses it only after its pending operations end and its payloads are released. */
    void free(long address, int capacity);

    /** Claims a slot of the previous process, at start-up. Returns false if its storage no longer exists. */
    boolean restore(long address, int capacity);

    /** Frees everything that was not restored. Called once, before any other operation. */
    void finishRestore();
}

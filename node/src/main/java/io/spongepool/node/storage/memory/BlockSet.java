package io.spongepool.node.storage.memory;

import io.spongepool.core.api.CoreSettings;
import org.jspecify.annotations.Nullable;

/** Disjoint blocks of a memory store's address space. Not thread-safe. */
interface BlockSet {
    long NONE = -1;
    int MIN_BLOCK_BYTES = CoreSettings.MIN_CHUNK_BYTES;
    int MAX_BLOCK_BYTES = CoreSettings.MAX_CHUNK_BYTES;

    record Block(long address, int length) {}

    /** Returns whether the set can have a block of {@code length} bytes at {@code address}. It reads no state. */
    boolean isValidBlock(long address, int length);

    long getTotalBytes();

    void addBlock(long address, int length);

    /** Removes {@code length} bytes from the lowest of the smallest blocks that fit. Returns their address or NONE. */
    long takeBlock(int length);

    /** Removes the given block, and returns false if the set does not contain all of it. */
    boolean removeBlock(long address, int length);

    /** Removes the block that is best released, or a part of it if it exceeds {@code maxBytes}. Returns null if the set is empty. */
    @Nullable
    Block takeReleasableBlock(long maxBytes);
}

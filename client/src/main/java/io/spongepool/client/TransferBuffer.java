package io.spongepool.client;

import java.nio.ByteBuffer;

/** A range of a {@link BufferPool}. The pool may replace {@link #bytes} whenever the session's lock is released. */
final class TransferBuffer {
    final BufferPool pool;
    final int poolOffset;
    final int capacity;
    ByteBuffer bytes;
    boolean shared;

    /**
     * The length of the prefix that may be accessed. The node allocates pages of the read area only to fill them, and
     * on a full tmpfs even a read of any other page raises SIGBUS.
     */
    int accessibleBytes;

    TransferBuffer(BufferPool pool, int poolOffset, ByteBuffer bytes, boolean shared) {
        this.pool = pool;
        this.poolOffset = poolOffset;
        this.capacity = bytes.capacity();
        this.accessibleBytes = capacity;
        this.bytes = bytes;
        this.shared = shared;
    }
}

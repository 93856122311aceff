package io.spongepool.client;

import java.io.IOException;

/**
 * No tier of any node has room for a write, the node has no room for its metadata, or a quota or a limit on files or sessions
 * is reached. Acknowledged bytes stay readable, and a delete makes room again.
 */
public final class CapacityExceededException extends IOException {
    private static final long serialVersionUID = 1;

    public CapacityExceededException(String message) {
        super(message);
    }
}

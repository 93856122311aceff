package io.spongepool.client;

import java.io.IOException;

/** No tier of any node has room for a write. Acknowledged bytes stay readable, and a delete makes room again. */
public final class CapacityExceededException extends IOException {
    private static final long serialVersionUID = 1;

    public CapacityExceededException(String message) {
        super(message);
    }
}

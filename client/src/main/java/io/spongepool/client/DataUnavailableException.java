package io.spongepool.client;

import java.io.IOException;

/** Spilled bytes are lost, corrupt or unreachable, or the node has ended the session. The task should be rerun. */
public final class DataUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    public DataUnavailableException(String message) {
        super(message);
    }
}

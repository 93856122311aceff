package io.spongepool.client;

import java.io.IOException;

/** No compatible node answers on the socket. A session that has thrown this exception is unusable. */
public final class NodeUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    public NodeUnavailableException(String message) {
        super(message);
    }
}

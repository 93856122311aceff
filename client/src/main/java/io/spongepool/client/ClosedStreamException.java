package io.spongepool.client;

import java.nio.channels.ClosedChannelException;

/** The exception that the channel contract requires after a close, with a message that names the file. */
final class ClosedStreamException extends ClosedChannelException {
    private static final long serialVersionUID = 1;

    private final String message;

    ClosedStreamException(String message) {
        this.message = message;
    }

    @Override
    public String getMessage() {
        return message;
    }
}

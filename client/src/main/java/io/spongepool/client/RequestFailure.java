package io.spongepool.client;

import io.spongepool.protocol.ErrorCode;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.AccessDeniedException;
import org.jspecify.annotations.Nullable;

/**
 * Why a request failed. Each caller gets its own exception, with its own stack trace.
 *
 * @param code the node's error, or null if the node is unavailable
 */
record RequestFailure(@Nullable ErrorCode code, String message) {
    IOException toException() {
        if (code == null) {
            return new NodeUnavailableException(message);
        }
        return switch (code) {
            case NO_SPACE -> new CapacityExceededException(message);
            case UNAVAILABLE, UNKNOWN_SESSION, UNKNOWN_FILE -> new DataUnavailableException(message);
            case ACCESS_DENIED -> new AccessDeniedException(null, null, message);
            case INVALID_REQUEST -> new IOException(message);
            case PROTOCOL_VIOLATION -> new ProtocolException(message);
        };
    }
}

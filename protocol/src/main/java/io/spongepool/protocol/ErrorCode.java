package io.spongepool.protocol;

import java.net.ProtocolException;

/** The class of an error reply, carried in the header's flags. */
public enum ErrorCode {
    NO_SPACE(1),
    UNAVAILABLE(2),
    UNKNOWN_SESSION(3),
    UNKNOWN_FILE(4),
    ACCESS_DENIED(5),
    INVALID_REQUEST(6),
    /** The node closes the connection after this reply. */
    PROTOCOL_VIOLATION(7);

    private final int code;

    ErrorCode(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }

    public static ErrorCode fromCode(int code) throws ProtocolException {
        for (ErrorCode error : values()) {
            if (error.code == code) {
                return error;
            }
        }
        throw new ProtocolException("Unknown error code " + code);
    }
}

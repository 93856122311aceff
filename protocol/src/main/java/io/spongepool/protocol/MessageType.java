package io.spongepool.protocol;

import java.net.ProtocolException;

/** The type of a frame. docs/client-protocol.md lists the fields and body of each. */
public enum MessageType {
    OPEN_SESSION(1, SessionRequest.MAX_BYTES),
    ATTACH_SESSION(2, SessionRequest.MAX_BYTES),
    GET_STATISTICS(3, 0),
    CLOSE_SESSION(4, 0),
    APPEND(5, ProtocolLimits.MAX_TRANSFER_BYTES),
    READ(6, 0),
    DELETE(7, 0),
    PING(8, 0),
    CREATE_SEGMENT(11, 0),
    RELEASE_SEGMENT(12, 0),
    CONFIRM_SEGMENT(13, 0),
    UPDATE_GRANT(14, GrantRequest.BYTES),
    DISCARD(15, 0),
    REPORT_WAITS(16, WaitReport.BYTES),
    GET_STATUS(32, ProtocolLimits.MAX_NAME_BYTES),
    SET_LEND_LIMIT(33, 0),
    DRAIN(34, 0),
    CLOSE_CONTAINER_SESSIONS(35, ProtocolLimits.MAX_NAME_BYTES),
    RESERVE_MEMORY(36, ProtocolLimits.MAX_NAME_BYTES),
    END_SESSION(37, ProtocolLimits.MAX_NAME_BYTES),
    DISMISS_NODE(38, ProtocolLimits.MAX_NAME_BYTES),
    ASSIGN_TENANT(39, ProtocolLimits.MAX_NAME_BYTES),
    SUCCESS(64, ProtocolLimits.MAX_REPLY_BYTES),
    ERROR(65, ProtocolLimits.MAX_REPLY_BYTES);

    private static final MessageType[] VALUES = values();

    final int code;
    final int maxBodyBytes;

    MessageType(int code, int maxBodyBytes) {
        this.code = code;
        this.maxBodyBytes = maxBodyBytes;
    }

    public boolean isReply() {
        return this == SUCCESS || this == ERROR;
    }

    static MessageType fromCode(int code) throws ProtocolException {
        for (MessageType type : VALUES) {
            if (type.code == code) {
                return type;
            }
        }
        throw new ProtocolException("Unknown message type " + code);
    }
}

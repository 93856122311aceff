package io.spongepool.node.peer.codec;

/**
 * The first byte of a frame is the ordinal of its type, so new types go at the end. A new type passes the first protocol version
 * that has it to the constructor, and its frames are dropped on a connection of an earlier version.
 */
public enum FrameType {
    HELLO,
    /** The sender's last frame on a connection that it closes in order. */
    GOODBYE,
    PUT,
    PUT_REPLY,
    GET,
    GET_REPLY,
    GET_FAILURE,
    DELETE,
    PROBE,
    LOAD_REPLY,
    RENEW,
    INVENTORY,
    EVICT,
    REPORT,
    SAMPLE_REQUEST,
    SAMPLE_REPLY,
    SUMMARY_REQUEST,
    SUMMARY_REPLY,
    /** A {@link RoutingMessage}. */
    ROUTING,
    HEALTH_REQUEST,
    HEALTH_REPLY,
    SESSIONS_REQUEST,
    SESSIONS_REPLY,
    END_SESSION,
    DISMISS,
    RETAIN_CLEAN_COPIES,
    ANNOUNCE_READS(4),
    CLEAN_COPIES_LOST(4),
    ANNOUNCE_WRITES(4),
    TENANT_REPORT(4),
    TENANT_STATES(4),
    RELEASE_COPIES(4);

    private final int minVersion;

    FrameType() {
        this(Preamble.MIN_VERSION);
    }

    FrameType(int minVersion) {
        this.minVersion = minVersion;
    }

    public int getMinVersion() {
        return minVersion;
    }

    public boolean hasPayload() {
        return this == PUT || this == GET_REPLY;
    }
}

package io.spongepool.core.api;

/** Why an operation failed. The message is written for the task's or the operator's log. */
public record Failure(Kind kind, String message) {
    /** The class of a failure. */
    public enum Kind {
        /** A store, or for an append the whole cluster, has no room. */
        NO_SPACE,
        /** The bytes are lost, corrupt or unreachable, or the device failed. */
        UNAVAILABLE,
        /** A disk has not completed a read in time. The bytes may be intact. */
        TIMEOUT,
        /** The process lacks descriptors or memory now. It says nothing about the bytes or the device. */
        TRANSIENT,
        /** The session has ended, or the node lost its metadata. */
        UNKNOWN_SESSION,
        UNKNOWN_FILE,
        ACCESS_DENIED,
        /** The request contradicts the file's state or exceeds a limit. */
        INVALID_REQUEST
    }
}

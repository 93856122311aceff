package io.spongepool.protocol;

/** The limits of the client protocol. A node closes a connection that exceeds one. */
public final class ProtocolLimits {
    /** The largest append or read. */
    public static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** The largest task name, container id, status view or path, in UTF-8. */
    public static final int MAX_NAME_BYTES = 1024;

    /** The largest status report or error message. */
    public static final int MAX_REPLY_BYTES = 16 << 20;

    /** The most unanswered requests on one connection. */
    public static final int MAX_PENDING_REQUESTS = 1024;

    /** The largest value of {@link #getWindowBytes}. */
    public static final int MAX_WINDOW_BYTES = 16 << 20;

    /** The size of the sparse shared memory into which the node copies reads. */
    public static final int READ_AREA_BYTES = 32 << 20;

    private ProtocolLimits() {}

    /**
     * Returns the most bytes in unanswered appends on one connection, and separately in unanswered reads. It is also
     * the size of the shared memory from which the node takes appends.
     */
    public static int getWindowBytes(int version) {
        return version == 1 ? 4 << 20 : MAX_WINDOW_BYTES;
    }
}

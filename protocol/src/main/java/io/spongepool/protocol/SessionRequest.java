package io.spongepool.protocol;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The body of OPEN_SESSION and ATTACH_SESSION. The token is the session's 128-bit secret. */
public final class SessionRequest {
    private static final int FIXED_BYTES = 4 * Long.BYTES + 2 * Character.BYTES;
    static final int MAX_BYTES = FIXED_BYTES + 2 * ProtocolLimits.MAX_NAME_BYTES;

    private final SessionId id;
    private final long tokenHigh;
    private final long tokenLow;
    private final String taskName;
    private final String containerId;

    public SessionRequest(SessionId id, long tokenHigh, long tokenLow, String taskName, String containerId) {
        this.id = id;
        this.tokenHigh = tokenHigh;
        this.tokenLow = tokenLow;
        this.taskName = taskName;
        this.containerId = containerId;
    }

    public static SessionRequest decode(ByteBuffer body) throws ProtocolException {
        if (body.remaining() < FIXED_BYTES) {
            throw new ProtocolException(
                    "A session request has " + body.remaining() + " bytes; the minimum is " + FIXED_BYTES);
        }
        SessionId id = new SessionId(body.getLong(), body.getLong());
        long tokenHigh = body.getLong();
        long tokenLow = body.getLong();
        int taskLength = body.getChar();
        int containerLength = body.getChar();
        if (Math.max(taskLength, containerLength) > ProtocolLimits.MAX_NAME_BYTES
                || taskLength + containerLength != body.remaining()) {
            throw new ProtocolException("Name lengths " + taskLength + " and " + containerLength + " must add up to "
                    + body.remaining() + " and be at most " + ProtocolLimits.MAX_NAME_BYTES);
        }
        return new SessionRequest(
                id,
                tokenHigh,
                tokenLow,
                WireText.decodeText(Buffers.sliceRange(body, body.position(), taskLength)),
                WireText.decodeText(Buffers.sliceRange(body, body.position() + taskLength, containerLength)));
    }

    public ByteBuffer encode() {
        byte[] task = WireText.encodeName("taskName", taskName);
        byte[] container = WireText.encodeName("containerId", containerId);
        return Buffers.flipBuffer(ByteBuffer.allocate(FIXED_BYTES + task.length + container.length)
                .putLong(id.high())
                .putLong(id.low())
                .putLong(tokenHigh)
                .putLong(tokenLow)
                .putChar((char) task.length)
                .putChar((char) container.length)
                .put(task)
                .put(container));
    }

    @Override
    public String toString() {
        return "SessionRequest[" + id + ", " + taskName + "]";
    }

    public SessionId id() {
        return id;
    }

    public long tokenHigh() {
        return tokenHigh;
    }

    public long tokenLow() {
        return tokenLow;
    }

    public String taskName() {
        return taskName;
    }

    public String containerId() {
        return containerId;
    }
}

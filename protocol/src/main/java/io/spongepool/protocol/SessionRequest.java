package io.spongepool.protocol;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The body of OPEN_SESSION and ATTACH_SESSION. The token is the session's 128-bit secret. */
public final class SessionRequest {
    /** The user id of a session that belongs to the user of its process. Linux assigns it to no user. */
    public static final int OWN_USER = -1;

    private static final int FIXED_BYTES = 4 * Long.BYTES + 2 * Character.BYTES;
    static final int MAX_BYTES = FIXED_BYTES + 2 * ProtocolLimits.MAX_NAME_BYTES + 2 * Integer.BYTES;

    private final SessionId id;
    private final long tokenHigh;
    private final long tokenLow;
    private final String taskName;
    private final String containerId;
    private final int userId;
    private final int processId;

    public SessionRequest(SessionId id, long tokenHigh, long tokenLow, String taskName, String containerId) {
        this(id, tokenHigh, tokenLow, taskName, containerId, OWN_USER, 0);
    }

    public SessionRequest(
            SessionId id,
            long tokenHigh,
            long tokenLow,
            String taskName,
            String containerId,
            int userId,
            int processId) {
        this.userId = userId;
        this.processId = processId;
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
        int idBytes = body.remaining() - taskLength - containerLength;
        if (Math.max(taskLength, containerLength) > ProtocolLimits.MAX_NAME_BYTES
                || (idBytes != 0 && idBytes != 2 * Integer.BYTES)) {
            throw new ProtocolException("Name lengths " + taskLength + " and " + containerLength + " must add up to "
                    + body.remaining() + " and be at most " + ProtocolLimits.MAX_NAME_BYTES);
        }
        return new SessionRequest(
                id,
                tokenHigh,
                tokenLow,
                WireText.decodeText(Buffers.sliceRange(body, body.position(), taskLength)),
                WireText.decodeText(Buffers.sliceRange(body, body.position() + taskLength, containerLength)),
                idBytes == 0 ? OWN_USER : body.getInt(body.limit() - 2 * Integer.BYTES),
                idBytes == 0 ? 0 : body.getInt(body.limit() - Integer.BYTES));
    }

    public ByteBuffer encode() {
        byte[] task = WireText.encodeName("taskName", taskName);
        byte[] container = WireText.encodeName("containerId", containerId);
        ByteBuffer body = ByteBuffer.allocate(
                        FIXED_BYTES + task.length + container.length + (userId == OWN_USER ? 0 : 2 * Integer.BYTES))
                .putLong(id.high())
                .putLong(id.low())
                .putLong(tokenHigh)
                .putLong(tokenLow)
                .putChar((char) task.length)
                .putChar((char) container.length)
                .put(task)
                .put(container);
        return Buffers.flipBuffer(
                userId == OWN_USER ? body : body.putInt(userId).putInt(processId));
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

    /** Returns the user on whose behalf an administrator opens the session, or {@link #OWN_USER}. */
    public int userId() {
        return userId;
    }

    /** Returns the process whose tenant the session of an administrator gets, or 0 for the client's own. */
    public int processId() {
        return processId;
    }
}

package io.spongepool.protocol;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The body of the reply to a request that opens, attaches, queries or closes a session.
 */
public final class SessionReply {
    private static final int BYTES = 4 * Long.BYTES + 1;

    private final TierBytes writtenBytes;
    private final boolean processVisible;

    public SessionReply(TierBytes writtenBytes, boolean processVisible) {
        this.writtenBytes = writtenBytes;
        this.processVisible = processVisible;
    }

    public static SessionReply decode(ByteBuffer body) throws ProtocolException {
        if (body.remaining() != BYTES) {
            throw new ProtocolException("A session reply has " + body.remaining() + " bytes; expected " + BYTES);
        }
        return new SessionReply(
                new TierBytes(body.getLong(), body.getLong(), body.getLong(), body.getLong()), body.get() != 0);
    }

    public ByteBuffer encode() {
        ByteBuffer body = ByteBuffer.allocate(BYTES);
        for (Tier tier : Tier.values()) {
            body.putLong(writtenBytes.get(tier));
        }
        return Buffers.flipBuffer(body.put((byte) (processVisible ? 1 : 0)));
    }

    public TierBytes writtenBytes() {
        return writtenBytes;
    }

    /** Returns false if the node cannot watch the task's process, so that the session needs a connection. */
    public boolean processVisible() {
        return processVisible;
    }
}

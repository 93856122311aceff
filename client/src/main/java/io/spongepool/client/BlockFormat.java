package io.spongepool.client;

import io.spongepool.protocol.SessionId;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * The layout of a file as the node stores it: blocks of payload followed by a CRC32 over the session id, file id,
 * block offset and payload. A partial last block has no trailer; its checksum stays in the client. A <i>position</i>
 * counts payload bytes and an <i>offset</i> counts stored bytes.
 */
final class BlockFormat {
    static final int BLOCK_BYTES = 4096;
    static final int PAYLOAD_BYTES = BLOCK_BYTES - Integer.BYTES;

    private final ByteBuffer identity = ByteBuffer.allocate(4 * Long.BYTES);

    BlockFormat(SessionId sessionId) {
        identity.putLong(sessionId.high()).putLong(sessionId.low());
    }

    static long toOffset(long position) {
        return position + position / PAYLOAD_BYTES * Integer.BYTES;
    }

    static long toPosition(long offset) {
        return offset - offset / BLOCK_BYTES * Integer.BYTES;
    }

    /** Returns the number of payload bytes from {@code offset} to its block's trailer. */
    static int getRemainingPayloadBytes(long offset) {
        return PAYLOAD_BYTES - (int) (offset & (BLOCK_BYTES - 1));
    }

    /** Resets {@code checksum} to cover the identity of the block at {@code offset}. */
    void startChecksum(CRC32 checksum, long fileId, long offset) {
        checksum.reset();
        checksum.update(identity.putLong(2 * Long.BYTES, fileId)
                .putLong(3 * Long.BYTES, offset)
                .array());
    }
}

package io.spongepool.client;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.InvalidPathException;
import java.nio.file.Paths;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Moves a session's transfers from the socket to shared memory, once they are large enough to repay its page faults.
 * A task that cannot open the node's files, as in a container without that mount, stays on the socket. Guarded by the
 * session's lock. See journal/client-transport.md.
 */
final class SharedMemorySetup {
    private static final long THRESHOLD_BYTES = 16 << 20;

    private final NodeConnection connection;
    private final BufferPool appendPool;
    private final BufferPool readPool;
    private long transferredBytes;
    private boolean requested;

    SharedMemorySetup(NodeConnection connection, BufferPool appendPool, BufferPool readPool) {
        this.connection = connection;
        this.appendPool = appendPool;
        this.readPool = readPool;
    }

    void recordTransfer(int length) {
        transferredBytes += length;
        if (!requested && transferredBytes >= THRESHOLD_BYTES) {
            requested = true;
            connection.submitRequest(new CreateRequest());
        }
    }

    /** Returns to the socket, because shared memory belongs to one connection. */
    void unmapAreas() {
        appendPool.unmapSharedArea();
        readPool.unmapSharedArea();
        requested = false;
    }

    private boolean mapAreas(ByteBuffer replyBody) {
        try {
            String prefix = WireText.decodeText(replyBody);
            ByteBuffer readArea = DirectMemory.mapFile(
                    Paths.get(prefix.concat(".read")), FileChannel.MapMode.READ_ONLY, ProtocolLimits.READ_AREA_BYTES);
            try {
                appendPool.setSharedArea(DirectMemory.mapFile(
                        Paths.get(prefix.concat(".append")),
                        FileChannel.MapMode.READ_WRITE,
                        connection.getWindowBytes()));
            } catch (IOException e) {
                DirectMemory.freeBuffer(readArea);
                throw e;
            }
            readPool.setSharedArea(readArea);
            return true;
        } catch (IOException | InvalidPathException e) {
            Logger.getLogger(SharedMemorySetup.class.getName())
                    .log(Level.FINE, "Cannot map the node's shared memory; transfers stay on the socket", e);
            return false;
        }
    }

    private final class CreateRequest extends Request {
        CreateRequest() {
            super(MessageType.CREATE_SHARED_MEMORY);
        }

        @Override
        void onComplete() {
            if (failure == null) {
                Request confirmation = new Request(MessageType.CONFIRM_SHARED_MEMORY);
                confirmation.flags = mapAreas(replyBody) ? FrameHeader.SHARED : 0;
                connection.submitRequest(confirmation);
            }
        }
    }
}

package io.spongepool.node.local;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * Reads one connection's requests, and stops reading while the node has no memory for the body of an append. Use it
 * only on the connection's event loop.
 */
final class RequestReceiver implements RequestDecoder.Listener {
    private static final int INPUT_BYTES = 64 << 10;
    private static final int MIN_DIRECT_READ_BYTES = 8 << 10;
    private static final int MAX_READS_PER_EVENT = 8;

    /** One for each event loop, since every read is decoded completely. */
    private static final ThreadLocal<ByteBuf> INPUT =
            ThreadLocal.withInitial(() -> Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(INPUT_BYTES)));

    private final ClientConnection connection;
    private final ClientStream stream;
    private final RequestDecoder decoder;
    private final MemoryBudget.Account account;

    /** The charge for the incomplete request. That of a complete one is released with its reply. */
    private int chargedBytes;

    private long chargeNanos;
    private boolean paused;
    private boolean closed;

    RequestReceiver(
            ClientConnection connection,
            ClientStream stream,
            ByteBufAllocator allocator,
            MemoryBudget.Account account) {
        this.connection = connection;
        this.stream = stream;
        this.decoder = new RequestDecoder(allocator, this);
        this.account = account;
    }

    /** Returns the bytes that {@code request} is charged until it is answered. */
    static int getChargeBytes(FrameHeader request) {
        return request.type() == MessageType.APPEND ? request.bodyLength() : 0;
    }

    int getVersion() {
        return decoder.getVersion();
    }

    boolean isPaused() {
        return paused;
    }

    /** Returns whether memory is held for bytes that the client has not sent yet. */
    boolean isAwaitingBody() {
        return chargedBytes > 0;
    }

    /** Returns how long the node has held memory for the incomplete body, or 0. A part of it is no progress. */
    long getBodyWaitNanos() {
        return isAwaitingBody() ? System.nanoTime() - chargeNanos : 0;
    }

    /** Decodes what has arrived, and returns whether that was anything. */
    boolean receiveRequests() throws IOException {
        long totalBytes = 0;
        boolean drained = false;
        for (int index = 0; index < MAX_READS_PER_EVENT && !drained && !paused && !closed; index++) {
            int maxBytes = decoder.getMissingBytes();
            int count;
            if (maxBytes >= MIN_DIRECT_READ_BYTES) {
                count = stream.readBytes(decoder.getBody(), maxBytes);
                decoder.finishRequest();
            } else {
                // Without room, a read ends with the next header, so that its body can stay in the kernel.
                maxBytes = account.hasRoom() ? INPUT_BYTES : maxBytes;
                ByteBuf input = INPUT.get().clear();
                count = stream.readBytes(input, maxBytes);
                decoder.decodeBytes(input);
            }
            totalBytes += count;
            drained = count < maxBytes;
        }
        return totalBytes > 0;
    }

    @Override
    public boolean admitRequest(FrameHeader header, boolean deferrable) throws ProtocolException {
        connection.getReplies().admitRequest(header);
        int bytes = getChargeBytes(header);
        if (bytes == 0) {
            return true;
        }
        if (!deferrable) {
            account.chargeBytes(bytes);
        } else if (!account.acquireBytes(bytes, () -> connection.enqueueTask(() -> resumeReading(bytes)))) {
            paused = true;
            stream.setReading(false);
            return false;
        }
        chargedBytes = bytes;
        chargeNanos = System.nanoTime();
        return true;
    }

    @Override
    public void onRequest(FrameHeader header, ByteBuf body) throws ProtocolException {
        try {
            connection.dispatchRequest(header, body);
            chargedBytes = 0;
        } finally {
            body.release();
        }
    }

    void close() {
        closed = true;
        account.cancelWait();
        account.releaseBytes(chargedBytes);
        chargedBytes = 0;
        decoder.releaseBody();
    }

    private void resumeReading(int grantedBytes) throws ProtocolException {
        if (closed) {
            account.releaseBytes(grantedBytes);
        } else {
            paused = false;
            chargedBytes = grantedBytes;
            chargeNanos = System.nanoTime();
            decoder.startBody();
            stream.setReading(true);
        }
    }
}

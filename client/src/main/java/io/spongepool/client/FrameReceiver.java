package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolVersion;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ScatteringByteChannel;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Reads replies from one transport and completes their requests, on the connection's receiving thread. */
final class FrameReceiver {
    private static final int INPUT_BYTES = 16 << 10;

    private final NodeConnection connection;
    private final ReentrantLock lock;
    private final RequestQueue requests;
    private final ScatteringByteChannel channel;
    private final ByteBuffer input = Buffers.flipBuffer(ByteBuffer.allocate(INPUT_BYTES));

    FrameReceiver(NodeConnection connection, RequestQueue requests, ScatteringByteChannel channel) {
        this.connection = connection;
        this.lock = connection.lock;
        this.requests = requests;
        this.channel = channel;
    }

    /** Returns the negotiated protocol version. */
    int receivePreamble() throws IOException {
        while (input.remaining() < ProtocolVersion.PREAMBLE_BYTES) {
            readChannel(Request.EMPTY_BODY);
        }
        return ProtocolVersion.negotiateVersion(input);
    }

    /** Blocks until a reply arrives, and handles it and those that have arrived with it. Returns whether one had a body. Call it without the lock. */
    boolean receiveReplies() throws IOException {
        while (input.remaining() < FrameHeader.BYTES) {
            readChannel(Request.EMPTY_BODY);
        }
        lock.lock();
        try {
            boolean hadBody = false;
            while (input.remaining() >= FrameHeader.BYTES) {
                FrameHeader header = FrameHeader.decode(input);
                hadBody |= header.bodyLength() > 0;
                receiveReply(header);
            }
            return hadBody;
        } finally {
            connection.signalProgress();
            lock.unlock();
        }
    }

    private void receiveReply(FrameHeader header) throws IOException {
        if (!header.type().isReply()) {
            throw new ProtocolException("Expected a reply but received " + header.type());
        }
        Request request = requests.findSent(header.requestId());
        boolean success = header.type() == MessageType.SUCCESS;
        ByteBuffer body = Request.EMPTY_BODY;
        if (request != null && success && request.type == MessageType.READ) {
            int expectedLength = requireNonNull(request.sentHeader).hasFlag(FrameHeader.SHARED) ? 0 : request.length;
            if (header.bodyLength() != expectedLength) {
                throw new ProtocolException(
                        "A read reply has " + header.bodyLength() + " bytes; expected " + expectedLength);
            }
            if (expectedLength > 0) {
                receiveBody(requireNonNull(request.buffer).createView(expectedLength), null);
            }
        } else if (header.bodyLength() > 0) {
            body = ByteBuffer.allocate(header.bodyLength());
            receiveBody(body, success ? request : null);
        }
        connection.onReply(header, request, body);
    }

    /** Fills and flips {@code target} without the lock, and then prepares {@code request}. */
    private void receiveBody(ByteBuffer target, @Nullable Request request) throws IOException {
        if (target.remaining() > input.remaining()) {
            connection.signalProgress();
        }
        lock.unlock();
        try {
            int bufferedBytes = Math.min(input.remaining(), target.remaining());
            target.put(input.array(), input.position(), bufferedBytes);
            input.position(input.position() + bufferedBytes);
            while (target.hasRemaining()) {
                readChannel(target);
            }
            target.flip();
            if (request != null) {
                request.prepareSuccess(target);
            }
        } finally {
            lock.lock();
        }
    }

    /** Reads into {@code target}, and what follows into the input buffer. */
    private void readChannel(ByteBuffer target) throws IOException {
        input.compact();
        long count = target.hasRemaining() ? channel.read(new ByteBuffer[] {target, input}) : channel.read(input);
        input.flip();
        if (count < 0) {
            throw new EOFException("The node closed the connection");
        }
    }
}

package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.ProtocolVersion;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.ProtocolFamily;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frames on one socket. The channel is non-blocking, which is what keeps an interrupt from closing it. Guarded by the
 * connection's lock.
 */
final class FrameChannel implements Closeable {
    private static final int INPUT_BYTES = 8 << 10;
    private static final int OUTPUT_BYTES = 4 << 10;

    /** Matches replies with requests. */
    interface Listener {
        void onVersion(int version);

        @Nullable
        Request findRequest(long requestId);

        /** {@code body} is empty if the reply went to the request's buffer. */
        void onReply(FrameHeader header, ByteBuffer body) throws ProtocolException;
    }

    private final SocketChannel channel;
    private final SelectionKey key;
    private final Listener listener;
    private final Queue<Request> unsentRequests = new ArrayDeque<>();
    private final ByteBuffer input = Buffers.flipBuffer(ByteBuffer.allocate(INPUT_BYTES));
    private final ByteBuffer outputHeaders =
            Buffers.flipBuffer(ByteBuffer.allocate(OUTPUT_BYTES).put(ProtocolVersion.encodePreamble()));
    private ByteBuffer outputBody = Request.EMPTY_BODY;
    private int unsentTransferBytes;
    private boolean negotiated;
    private @Nullable FrameHeader inputHeader;
    private ByteBuffer inputBody = Request.EMPTY_BODY;

    FrameChannel(Path socket, Selector selector, Listener listener) throws IOException {
        this.listener = listener;
        SocketAddress address;
        try {
            address = (SocketAddress) Class.forName("java.net.UnixDomainSocketAddress")
                    .getMethod("of", Path.class)
                    .invoke(null, socket);
            channel = (SocketChannel) SocketChannel.class
                    .getMethod("open", ProtocolFamily.class)
                    .invoke(null, StandardProtocolFamily.valueOf("UNIX"));
        } catch (ReflectiveOperationException e) {
            throw new IOException("Cannot open a Unix socket: " + e, e);
        }
        try {
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.SO_SNDBUF, ProtocolLimits.MAX_TRANSFER_BYTES);
            if (!channel.connect(address) && !channel.finishConnect()) {
                throw new IOException("The socket's backlog is full");
            }
            key = channel.register(selector, SelectionKey.OP_READ);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    void enqueueRequest(Request request) {
        unsentRequests.add(request);
        unsentTransferBytes += request.length;
    }

    /** Returns the file bytes of the queued requests. */
    int getUnsentTransferBytes() {
        return unsentTransferBytes;
    }

    boolean hasUnsentBytes() {
        return !unsentRequests.isEmpty() || outputHeaders.hasRemaining() || outputBody.hasRemaining();
    }

    /** Writes as much as the socket accepts, and has the selector report when it accepts the rest. */
    void sendRequests() throws IOException {
        while (hasUnsentBytes()) {
            outputHeaders.compact();
            while (!outputBody.hasRemaining()
                    && !unsentRequests.isEmpty()
                    && outputHeaders.remaining() >= FrameHeader.BYTES) {
                Request request = unsentRequests.remove();
                unsentTransferBytes -= request.length;
                request.createHeader().encode(outputHeaders);
                outputBody = request.sliceBody();
            }
            outputHeaders.flip();
            long count = outputBody.hasRemaining()
                    ? channel.write(new ByteBuffer[] {outputHeaders, outputBody})
                    : channel.write(outputHeaders);
            if (count == 0) {
                if ((key.interestOps() & SelectionKey.OP_WRITE) == 0) {
                    key.interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
                    key.selector().wakeup();
                }
                return;
            }
        }
        key.interestOps(SelectionKey.OP_READ);
    }

    /** Delivers the replies that have arrived. */
    void receiveReplies() throws IOException {
        input.compact();
        long count = inputBody.hasRemaining() ? channel.read(new ByteBuffer[] {inputBody, input}) : channel.read(input);
        input.flip();
        if (count < 0) {
            throw new EOFException("The node closed the connection");
        }
        if (!negotiated && input.remaining() >= ProtocolVersion.PREAMBLE_BYTES) {
            listener.onVersion(ProtocolVersion.negotiateVersion(input));
            negotiated = true;
        }
        while (channel.isOpen() && (inputHeader != null || input.remaining() >= FrameHeader.BYTES)) {
            FrameHeader header = inputHeader;
            if (header == null) {
                header = FrameHeader.decode(input);
                inputBody = selectBodyTarget(header);
                inputHeader = header;
            }
            int bufferedBytes = Math.min(input.remaining(), inputBody.remaining());
            inputBody.put(Buffers.sliceRange(input, input.position(), bufferedBytes));
            input.position(input.position() + bufferedBytes);
            if (inputBody.hasRemaining()) {
                break;
            }
            ByteBuffer body = inputBody.isDirect() ? Request.EMPTY_BODY : Buffers.flipBuffer(inputBody);
            inputHeader = null;
            inputBody = Request.EMPTY_BODY;
            listener.onReply(header, body);
        }
    }

    private ByteBuffer selectBodyTarget(FrameHeader header) throws ProtocolException {
        if (!header.type().isReply()) {
            throw new ProtocolException("Expected a reply but received " + header.type());
        }
        Request request = listener.findRequest(header.requestId());
        if (request == null || request.type != MessageType.READ || header.type() == MessageType.ERROR) {
            return ByteBuffer.allocate(header.bodyLength());
        }
        TransferBuffer buffer = requireNonNull(request.buffer);
        int expectedLength = buffer.shared && header.hasFlag(FrameHeader.SHARED) ? 0 : request.length;
        if (header.bodyLength() != expectedLength) {
            throw new ProtocolException(
                    "A read reply has " + header.bodyLength() + " bytes; expected " + expectedLength);
        }
        if (expectedLength == 0) {
            return ByteBuffer.allocate(0);
        }
        // The node answers on the socket when its tmpfs has no room for more of the read area.
        buffer.pool.moveToPrivateMemory(buffer);
        return Buffers.sliceRange(buffer.bytes, 0, expectedLength);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

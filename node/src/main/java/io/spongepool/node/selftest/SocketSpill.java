package io.spongepool.node.selftest;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.WireText;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Writes and reads one file on a node's socket. The client library would keep so small a file to itself. */
final class SocketSpill {
    private final SocketChannel channel;
    private final Selector selector;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private long requestId;

    private SocketSpill(SocketChannel channel, Selector selector, Duration timeout) {
        this.channel = channel;
        this.selector = selector;
        this.timeout = timeout;
    }

    /** Returns the bytes that were read back. */
    static ByteBuffer writeAndRead(Path socket, SessionId sessionId, ByteBuffer content, Duration timeout)
            throws IOException {
        try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
                Selector selector = Selector.open()) {
            channel.configureBlocking(false);
            channel.connect(UnixDomainSocketAddress.of(socket));
            SocketSpill spill = new SocketSpill(channel, selector, timeout);
            spill.sendBytes(ProtocolVersion.encodePreamble());
            ProtocolVersion.negotiateVersion(spill.receiveBytes(ProtocolVersion.PREAMBLE_BYTES));
            int length = content.remaining();
            spill.sendRequest(MessageType.OPEN_SESSION, 0, 0, new SessionRequest(sessionId, 0, 0, "", "").encode());
            spill.sendRequest(MessageType.APPEND, FrameHeader.SEAL, length, content.duplicate());
            return spill.sendRequest(MessageType.READ, 0, length, ByteBuffer.allocate(0));
        }
    }

    private ByteBuffer sendRequest(MessageType type, int flags, int length, ByteBuffer body) throws IOException {
        sendBytes(new FrameHeader(type, flags, body.remaining(), ++requestId, 1, 0, length, 0)
                .encode(ByteBuffer.allocate(FrameHeader.BYTES))
                .flip());
        sendBytes(body);
        FrameHeader reply = FrameHeader.decode(receiveBytes(FrameHeader.BYTES));
        ByteBuffer replyBody = receiveBytes(reply.bodyLength());
        if (reply.type() != MessageType.SUCCESS) {
            throw new IOException(WireText.decodeText(replyBody));
        }
        return replyBody;
    }

    private void sendBytes(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            if (channel.write(bytes) == 0) {
                waitForChannel(SelectionKey.OP_WRITE);
            }
        }
    }

    private ByteBuffer receiveBytes(int byteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        while (bytes.hasRemaining()) {
            int count = channel.read(bytes);
            if (count < 0) {
                throw new EOFException("The node closed the connection");
            } else if (count == 0) {
                waitForChannel(SelectionKey.OP_READ);
            }
        }
        return bytes.flip();
    }

    private void waitForChannel(int operation) throws IOException {
        long remainingMillis = timeout.toMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (remainingMillis <= 0) {
            throw new IOException("No reply in " + timeout.toSeconds() + " s");
        }
        channel.register(selector, operation);
        selector.select(key -> {}, remainingMillis);
    }
}

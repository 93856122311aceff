package io.spongepool.node.selftest;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spongepool.node.local.OwnClaims;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.PipeLayout;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.WireText;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Writes and reads one file over each of the two transports of tasks. An interrupt ends any wait. The client library
 * cannot do this, because a process does not see its own lock on a claim.
 */
final class LocalSpill {
    private static final long POLL_MILLIS = 10;

    private final ByteChannel input;
    private final ByteChannel output;
    private long requestId;

    private LocalSpill(ByteChannel input, ByteChannel output) {
        this.input = input;
        this.output = output;
    }

    /** Returns the bytes that were read back. */
    static ByteBuffer transferOverSocket(Path socket, SessionId sessionId, ByteBuffer content) throws IOException {
        try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
            channel.connect(UnixDomainSocketAddress.of(socket));
            return new LocalSpill(channel, channel).writeAndRead(sessionId, content);
        }
    }

    /** Returns the bytes that were read back. */
    static ByteBuffer transferOverPipes(Path socket, SessionId sessionId, ByteBuffer content)
            throws IOException, InterruptedException {
        Path directory = PipeLayout.getDirectory(socket);
        String name = PipeLayout.SELF_TEST_PREFIX + UUID.randomUUID();
        Path claim = Files.createFile(directory.resolve(name + PipeLayout.CLAIM_SUFFIX));
        try (FileChannel listenPipe = openPipe(directory.resolve(PipeLayout.LISTEN_PIPE))) {
            OwnClaims.addClaim(name + PipeLayout.CLAIM_SUFFIX);
            while (Files.exists(claim)) {
                listenPipe.write(ByteBuffer.allocate(1));
                Thread.sleep(POLL_MILLIS);
            }
        } finally {
            OwnClaims.removeClaim(name + PipeLayout.CLAIM_SUFFIX);
            Files.deleteIfExists(claim);
        }
        try (FileChannel replies = openPipe(directory.resolve(name + PipeLayout.REPLY_SUFFIX));
                FileChannel requests = openPipe(directory.resolve(name + PipeLayout.REQUEST_SUFFIX))) {
            return new LocalSpill(replies, requests).writeAndRead(sessionId, content);
        }
    }

    /** Opens both ends, because opening one blocks uninterruptibly until the other is open. */
    private static FileChannel openPipe(Path path) throws IOException {
        return FileChannel.open(path, READ, WRITE);
    }

    private ByteBuffer writeAndRead(SessionId sessionId, ByteBuffer content) throws IOException {
        sendBytes(ProtocolVersion.encodePreamble());
        ProtocolVersion.negotiateVersion(receiveBytes(ProtocolVersion.PREAMBLE_BYTES));
        int length = content.remaining();
        sendRequest(MessageType.OPEN_SESSION, 0, 0, new SessionRequest(sessionId, 0, 0, "", "").encode());
        sendRequest(MessageType.APPEND, FrameHeader.SEAL, length, content.duplicate());
        return sendRequest(MessageType.READ, 0, length, ByteBuffer.allocate(0));
    }

    private ByteBuffer sendRequest(MessageType type, int flags, int length, ByteBuffer body) throws IOException {
        sendBytes(new FrameHeader(type, flags, body.remaining(), ++requestId, 1, 0, length, 0)
                .encode(ByteBuffer.allocate(FrameHeader.BYTES))
                .flip());
        sendBytes(body);
        FrameHeader reply;
        ByteBuffer replyBody;
        do {
            reply = FrameHeader.decode(receiveBytes(FrameHeader.BYTES));
            replyBody = receiveBytes(reply.bodyLength());
        } while (reply.type() == MessageType.SUCCESS && reply.requestId() == 0); // A heartbeat.
        if (reply.type() != MessageType.SUCCESS) {
            throw new IOException(WireText.decodeText(replyBody));
        }
        return replyBody;
    }

    private void sendBytes(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            output.write(bytes);
        }
    }

    private ByteBuffer receiveBytes(int byteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        while (bytes.hasRemaining()) {
            if (input.read(bytes) < 0) {
                throw new EOFException("The node closed the connection");
            }
        }
        return bytes.flip();
    }
}

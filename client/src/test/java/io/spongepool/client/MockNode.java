package io.spongepool.client;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.SessionReply;
import io.spongepool.protocol.TierBytes;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Serves one file from a byte array on a real socket, with the faults that a test selects. */
final class MockNode implements Closeable {
    private static final int MAX_VERSION_INDEX = 6;

    final Path socket;
    final List<FrameHeader> requests = new CopyOnWriteArrayList<>();
    volatile ByteBuffer preamble = ProtocolVersion.encodePreamble();
    volatile boolean processVisible = true;
    volatile boolean disconnectsOnNextSharedRead;

    /** Returns the offset from which a read is served. */
    volatile Function<FrameHeader, Long> offsetSelector = FrameHeader::offset;

    /** Offers a read area whose pages raise SIGBUS, as unallocated pages of a full tmpfs do. */
    volatile boolean offersUnbackedReadArea;

    /** Answers an append only when a ping shows that the client has waited for a second. */
    volatile boolean delaysAppendReplies;

    /** Runs at a ping, with the bytes of this connection's unanswered appends. Returning true closes the connection. */
    volatile IntPredicate pingHandler = unansweredBytes -> false;

    private final List<FrameHeader> unansweredAppends = new ArrayList<>();
    private final ByteBuffer storedBytes = ByteBuffer.allocate(48 << 20);

    private final ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private volatile SocketChannel connection;

    MockNode(Path directory) throws IOException {
        socket = directory.resolve("node.sock");
        listener.bind(UnixDomainSocketAddress.of(socket));
        new Thread(this::acceptConnections).start();
    }

    static boolean isSharedRead(FrameHeader request) {
        return request.type() == MessageType.READ && request.hasFlag(FrameHeader.SHARED);
    }

    /** Applies to later connections. */
    void setMaxVersion(int version) {
        preamble = ProtocolVersion.encodePreamble().putChar(MAX_VERSION_INDEX, (char) version);
    }

    void flipBit(int offset) {
        storedBytes.put(offset, (byte) (storedBytes.get(offset) ^ 1));
    }

    void closeConnection() throws IOException {
        connection.close();
    }

    List<MessageType> listRequestTypes() {
        return requests.stream()
                .map(FrameHeader::type)
                .filter(type -> type != MessageType.PING)
                .toList();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        closeConnection();
    }

    private void acceptConnections() {
        while (listener.isOpen()) {
            try (SocketChannel channel = listener.accept()) {
                connection = channel;
                unansweredAppends.clear();
                receiveBytes(ProtocolVersion.PREAMBLE_BYTES);
                channel.write(preamble.duplicate());
                while (true) {
                    serveRequest(FrameHeader.decode(receiveBytes(FrameHeader.BYTES)));
                }
            } catch (IOException e) {
                // The client or the test has closed the connection.
            }
        }
    }

    private void serveRequest(FrameHeader request) throws IOException {
        ByteBuffer body = receiveBytes(request.bodyLength());
        requests.add(request);
        if (disconnectsOnNextSharedRead && isSharedRead(request)) {
            disconnectsOnNextSharedRead = false;
            closeConnection();
        }
        if (request.type() == MessageType.APPEND) {
            storeAppend(request, body);
            if (delaysAppendReplies) {
                unansweredAppends.add(request);
                return;
            }
        } else if (request.type() == MessageType.PING) {
            if (pingHandler.test(
                    unansweredAppends.stream().mapToInt(FrameHeader::length).sum())) {
                closeConnection();
            }
            while (!unansweredAppends.isEmpty()) {
                sendReply(unansweredAppends.remove(0));
            }
        }
        sendReply(request);
    }

    private void storeAppend(FrameHeader request, ByteBuffer body) throws IOException {
        ByteBuffer target = storedBytes.slice((int) request.offset(), request.length());
        if (request.hasFlag(FrameHeader.SHARED)) {
            try (FileChannel area = FileChannel.open(Path.of(socket + ".append"))) {
                area.read(target, request.sharedOffset());
            }
        } else {
            target.put(body);
        }
    }

    private void sendReply(FrameHeader request) throws IOException {
        ByteBuffer reply = request.type() == MessageType.READ
                ? storedBytes.slice(offsetSelector.apply(request).intValue(), request.length())
                : new SessionReply(TierBytes.ZERO, processVisible).encode();
        if (offersUnbackedReadArea && request.type() == MessageType.CREATE_SHARED_MEMORY) {
            setAreaLength(".append", ProtocolLimits.getWindowBytes(preamble.getChar(MAX_VERSION_INDEX)));
            setAreaLength(".read", ProtocolLimits.READ_AREA_BYTES);
            reply = StandardCharsets.UTF_8.encode(socket.toString());
        } else if (offersUnbackedReadArea && request.type() == MessageType.CONFIRM_SHARED_MEMORY) {
            setAreaLength(".read", 0);
        }
        connection.write(FrameHeader.createReply(MessageType.SUCCESS, 0, reply.remaining(), request.requestId())
                .encode(ByteBuffer.allocate(FrameHeader.BYTES))
                .flip());
        connection.write(reply);
    }

    private void setAreaLength(String suffix, int length) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(socket + suffix, "rw")) {
            file.setLength(length);
        }
    }

    private ByteBuffer receiveBytes(int count) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(count);
        new DataInputStream(Channels.newInputStream(connection)).readFully(bytes.array());
        return bytes;
    }
}

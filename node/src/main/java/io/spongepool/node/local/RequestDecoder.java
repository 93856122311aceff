package io.spongepool.node.local;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.ProtocolVersion;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into the preamble and requests. As the channel's receive allocator, it has the kernel
 * copy a long body straight to its final buffer. Use it only on the channel's event loop.
 */
final class RequestDecoder extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int RECEIVE_BYTES = 8 << 10;
    private static final int MAX_READS_PER_EVENT = 16;

    interface Listener {
        /** Takes ownership of {@code body}. */
        void onRequest(FrameHeader header, ByteBuf body) throws ProtocolException;
    }

    private final ByteBufAllocator allocator;
    private final Listener listener;
    private final ByteBuffer headerBytes =
            ByteBuffer.allocate(FrameHeader.BYTES).limit(ProtocolVersion.PREAMBLE_BYTES);
    private @Nullable FrameHeader header;
    private ByteBuf body = Unpooled.EMPTY_BUFFER;
    private boolean receivingIntoBody;
    private int version;

    RequestDecoder(ByteBufAllocator allocator, Listener listener) {
        super(MAX_READS_PER_EVENT);
        this.allocator = allocator;
        this.listener = listener;
    }

    /** Consumes the bytes of one read. Borrows {@code input}. */
    void decodeBytes(ByteBuf input) throws ProtocolException {
        while (input.isReadable()) {
            if (header == null) {
                decodeHeader(input);
            } else if (receivingIntoBody) {
                body.writerIndex(body.writerIndex() + input.readableBytes());
                input.skipBytes(input.readableBytes());
            } else {
                body.writeBytes(input, Math.min(input.readableBytes(), body.maxWritableBytes()));
            }
            if (header != null && body.maxWritableBytes() == 0) {
                FrameHeader completeHeader = header;
                ByteBuf completeBody = body;
                header = null;
                body = Unpooled.EMPTY_BUFFER;
                listener.onRequest(completeHeader, completeBody);
            }
        }
    }

    /** Returns the negotiated protocol version, which is known before the first request. */
    int getVersion() {
        return version;
    }

    /** Releases the body of an incomplete request. */
    void releaseBody() {
        body.release();
        body = Unpooled.EMPTY_BUFFER;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return RECEIVE_BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator channelAllocator) {
                receivingIntoBody = body.maxWritableBytes() >= RECEIVE_BYTES;
                return receivingIntoBody
                        ? body.retainedSlice(body.writerIndex(), body.maxWritableBytes())
                                .clear()
                        : super.allocate(channelAllocator);
            }
        };
    }

    private void decodeHeader(ByteBuf input) throws ProtocolException {
        int count = Math.min(input.readableBytes(), headerBytes.remaining());
        input.readBytes(headerBytes.slice(headerBytes.position(), count));
        if (headerBytes.position(headerBytes.position() + count).hasRemaining()) {
            return;
        }
        if (headerBytes.flip().remaining() == ProtocolVersion.PREAMBLE_BYTES) {
            version = ProtocolVersion.negotiateVersion(headerBytes);
        } else {
            FrameHeader decoded = FrameHeader.decode(headerBytes);
            if (decoded.type().isReply()) {
                throw new ProtocolException("Expected a request but received " + decoded.type());
            }
            if (decoded.bodyLength() > 0) {
                body = allocator.directBuffer(decoded.bodyLength(), decoded.bodyLength());
            }
            header = decoded;
        }
        headerBytes.clear();
    }
}

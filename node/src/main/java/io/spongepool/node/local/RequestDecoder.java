package io.spongepool.node.local;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.ProtocolVersion;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a connection's bytes into the preamble and requests. Use it only on the connection's event loop. */
final class RequestDecoder {
    interface Listener {
        /**
         * Returns whether the request's body may be allocated. After false, call {@link #startBody} before any further
         * input.
         *
         * @param deferrable false if input follows the header, so that the result must be true
         */
        boolean admitRequest(FrameHeader header, boolean deferrable) throws ProtocolException;

        /** Takes ownership of {@code body}. */
        void onRequest(FrameHeader header, ByteBuf body) throws ProtocolException;
    }

    private final ByteBufAllocator allocator;
    private final Listener listener;
    private final ByteBuffer headerBytes =
            ByteBuffer.allocate(FrameHeader.BYTES).limit(ProtocolVersion.PREAMBLE_BYTES);
    private @Nullable FrameHeader header;
    private ByteBuf body = Unpooled.EMPTY_BUFFER;
    private int version;

    RequestDecoder(ByteBufAllocator allocator, Listener listener) {
        this.allocator = allocator;
        this.listener = listener;
    }

    /** Consumes {@code input}, which it borrows. */
    void decodeBytes(ByteBuf input) throws ProtocolException {
        while (input.isReadable()) {
            if (header == null) {
                decodeHeader(input);
            } else {
                body.writeBytes(input, Math.min(input.readableBytes(), body.maxWritableBytes()));
                finishRequest();
            }
        }
    }

    /** Returns the bytes up to the end of the current header or body. */
    int getMissingBytes() {
        return header == null ? headerBytes.remaining() : body.maxWritableBytes();
    }

    /** Returns the incomplete body, which may be empty. After writing to it, call {@link #finishRequest}. */
    ByteBuf getBody() {
        return body;
    }

    void startBody() throws ProtocolException {
        int length = requireNonNull(header).bodyLength();
        body = length == 0 ? Unpooled.EMPTY_BUFFER : allocator.directBuffer(length, length);
        finishRequest();
    }

    /** Delivers the current request if its body is complete. */
    void finishRequest() throws ProtocolException {
        if (body.maxWritableBytes() == 0) {
            FrameHeader completeHeader = requireNonNull(header);
            ByteBuf completeBody = body;
            header = null;
            body = Unpooled.EMPTY_BUFFER;
            listener.onRequest(completeHeader, completeBody);
        }
    }

    /** Returns the negotiated protocol version, or 0 before the preamble. */
    int getVersion() {
        return version;
    }

    /** Releases the body of an incomplete request. */
    void releaseBody() {
        body.release();
        body = Unpooled.EMPTY_BUFFER;
    }

    private void decodeHeader(ByteBuf input) throws ProtocolException {
        int count = Math.min(input.readableBytes(), headerBytes.remaining());
        input.readBytes(headerBytes.array(), headerBytes.position(), count);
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
            header = decoded;
            if (listener.admitRequest(decoded, !input.isReadable())) {
                startBody();
            }
        }
        headerBytes.clear();
    }
}

package io.spongepool.node.local;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's replies and enforces its windows, which bound the memory that a client can make the node
 * hold. The {@code send...} methods may be called on any thread, the others only on the event loop.
 */
final class ReplyWriter {
    private final Channel channel;

    private int pendingCount;
    private int pendingAppendBytes;
    private int pendingReadBytes;
    private boolean flushScheduled;

    ReplyWriter(Channel channel) {
        this.channel = channel;
    }

    /** Counts {@code request} as pending until the socket has accepted its reply. */
    void admitRequest(FrameHeader request) throws ProtocolException {
        chargeWindow(request, 1);
        if (pendingCount > ProtocolLimits.MAX_PENDING_REQUESTS
                || Math.max(pendingAppendBytes, pendingReadBytes) > ProtocolLimits.MAX_WINDOW_BYTES) {
            throw new ProtocolException(
                    "Unanswered requests exceed the window of " + ProtocolLimits.MAX_PENDING_REQUESTS + " requests or "
                            + ProtocolLimits.MAX_WINDOW_BYTES + " bytes");
        }
    }

    void sendSuccess(FrameHeader request) {
        sendReply(request, MessageType.SUCCESS, 0, Unpooled.EMPTY_BUFFER);
    }

    void sendSuccess(FrameHeader request, ByteBuffer body) {
        sendReply(request, MessageType.SUCCESS, 0, Unpooled.wrappedBuffer(body));
    }

    void sendError(FrameHeader request, ErrorCode code, String message) {
        sendReply(request, MessageType.ERROR, code.getCode(), encodeText(message));
    }

    void sendFailure(FrameHeader request, Failure failure) {
        ErrorCode code = switch (failure.kind()) {
            case NO_SPACE -> ErrorCode.NO_SPACE;
            case UNAVAILABLE, TIMEOUT -> ErrorCode.UNAVAILABLE;
            case UNKNOWN_SESSION -> ErrorCode.UNKNOWN_SESSION;
            case UNKNOWN_FILE -> ErrorCode.UNKNOWN_FILE;
            case ACCESS_DENIED -> ErrorCode.ACCESS_DENIED;
            case INVALID_REQUEST -> ErrorCode.INVALID_REQUEST;
        };
        sendError(request, code, failure.message());
    }

    /** Copies and releases {@code parts}, so that a client that stops reading pins no chunk. */
    void sendFileBytes(FrameHeader request, List<Payload> parts, @Nullable SharedMemory sharedMemory) {
        // Always queued: the caller is the core executor, which the copy must not delay.
        enqueueTask(() -> {
            try {
                if (sharedMemory != null
                        && sharedMemory.copyToReadArea(parts, request.sharedOffset(), request.length())) {
                    writeReply(request, MessageType.SUCCESS, FrameHeader.SHARED, Unpooled.EMPTY_BUFFER);
                } else {
                    ByteBuf body = channel.alloc().directBuffer(request.length());
                    parts.forEach(
                            part -> body.writeBytes(BufferPayload.unwrap(part).slice()));
                    writeReply(request, MessageType.SUCCESS, 0, body);
                }
            } finally {
                parts.forEach(Payload::release);
            }
        });
    }

    /** Reports a violation of the protocol and closes the connection. */
    void rejectConnection(String message) {
        var unused = writeFrame(MessageType.ERROR, ErrorCode.PROTOCOL_VIOLATION.getCode(), 0, encodeText(message));
        channel.flush();
        closeConnection();
    }

    /** Thread-safe. */
    void closeConnection() {
        var unused = channel.close();
    }

    private void sendReply(FrameHeader request, MessageType type, int flags, ByteBuf body) {
        enqueueTask(() -> writeReply(request, type, flags, body));
    }

    private void enqueueTask(Runnable task) {
        if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(() -> {
                try {
                    task.run();
                } catch (RuntimeException | OutOfMemoryError e) {
                    // The client would wait for the reply forever; after a disconnection it sends the request again.
                    channel.pipeline().fireExceptionCaught(e);
                }
            });
        }
    }

    private void writeReply(FrameHeader request, MessageType type, int flags, ByteBuf body) {
        writeFrame(type, flags, request.requestId(), body).addListener(future -> chargeWindow(request, -1));
    }

    private ChannelFuture writeFrame(MessageType type, int flags, long requestId, ByteBuf body) {
        FrameHeader header = FrameHeader.createReply(type, flags, body.readableBytes(), requestId);
        ByteBuf headerBytes = channel.alloc()
                .directBuffer(FrameHeader.BYTES)
                .writeBytes(
                        header.encode(ByteBuffer.allocate(FrameHeader.BYTES)).flip());
        var unused = channel.write(headerBytes, channel.voidPromise());
        if (!flushScheduled) {
            // The replies that are already queued share one system call.
            flushScheduled = true;
            enqueueTask(() -> {
                flushScheduled = false;
                channel.flush();
            });
        }
        return channel.write(body);
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8));
    }

    private void chargeWindow(FrameHeader request, int sign) {
        pendingCount += sign;
        if (request.type() == MessageType.APPEND) {
            pendingAppendBytes += sign * request.length();
        } else {
            pendingReadBytes += sign * request.length();
        }
    }
}

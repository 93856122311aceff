package io.spongepool.node.local;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.spongepool.core.api.Payload;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches the requests of one connection, on its event loop. */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

    private final ClientIdentity client;
    private final ServerContext server;
    private final RequestDecoder decoder;
    private final ReplyWriter replies;
    private final SessionHandler session;
    private @Nullable SharedMemory sharedMemory;
    private boolean failed;

    ClientConnection(Channel channel, ClientIdentity client, ServerContext server) {
        this.client = client;
        this.server = server;
        replies = new ReplyWriter(channel);
        session = new SessionHandler(client, server, replies);
        decoder = new RequestDecoder(channel.alloc(), this::onRequest);
        channel.config().setRecvByteBufAllocator(decoder);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var unused = context.writeAndFlush(Unpooled.wrappedBuffer(ProtocolVersion.encodePreamble()));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws ProtocolException {
        ByteBuf input = (ByteBuf) message;
        try {
            if (!failed) {
                decoder.decodeBytes(input);
            }
        } finally {
            input.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failed = true;
        if (cause instanceof ProtocolException) {
            LOGGER.warn("Closing the connection of {}: {}", client, cause.getMessage());
            replies.rejectConnection(String.valueOf(cause.getMessage()));
            return;
        }
        if (!(cause instanceof IOException)) {
            LOGGER.error("Closing the connection of {}", client, cause);
        }
        replies.closeConnection();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        decoder.releaseBody();
        closeSharedMemory();
        server.core().execute(session::detachSession);
    }

    private void onRequest(FrameHeader request, ByteBuf body) throws ProtocolException {
        try {
            replies.admitRequest(request);
            dispatchRequest(request, body);
        } finally {
            body.release();
        }
    }

    private void dispatchRequest(FrameHeader request, ByteBuf body) throws ProtocolException {
        Executor core = server.core();
        switch (request.type()) {
            case OPEN_SESSION, ATTACH_SESSION -> {
                SessionRequest identity = SessionRequest.decode(body.nioBuffer());
                core.execute(() -> session.attachSession(request, identity));
            }
            case APPEND -> {
                SharedMemory source = selectSharedMemory(request);
                Payload data = source == null
                        ? new BufferPayload(body.retain())
                        : source.sliceAppendArea(request.sharedOffset(), request.length());
                core.execute(() -> session.appendBytes(request, data));
            }
            case READ -> {
                SharedMemory target = selectSharedMemory(request);
                core.execute(() -> session.readBytes(request, target));
            }
            case DELETE -> core.execute(() -> session.deleteFile(request));
            case GET_STATISTICS, CLOSE_SESSION -> core.execute(() -> session.reportStatistics(request));
            case PING -> core.execute(() -> replies.sendSuccess(request));
            case CREATE_SHARED_MEMORY -> createSharedMemory(request);
            case CONFIRM_SHARED_MEMORY -> {
                SharedMemory mapped = selectSharedMemory(request);
                if (mapped == null) {
                    closeSharedMemory();
                } else {
                    mapped.unlinkFiles();
                }
                replies.sendSuccess(request);
            }
            default -> serveAdminRequest(request, WireText.decodeText(body.nioBuffer()));
        }
    }

    private void serveAdminRequest(FrameHeader request, String name) {
        if (request.type() != MessageType.GET_STATUS && !server.adminUserIds().contains(client.userId())) {
            replies.sendError(
                    request,
                    ErrorCode.ACCESS_DENIED,
                    "Permission denied for user id " + Integer.toUnsignedString(client.userId())
                            + ": only root, the node's user and configured administrators may change the node's state");
            return;
        }
        AdminHandler handler = server.adminHandler();
        CompletableFuture<?> result = switch (request.type()) {
            case GET_STATUS -> handler.getStatus(name);
            case SET_LEND_LIMIT -> handler.setLendLimit(request.offset());
            case DRAIN -> handler.drain();
            case CLOSE_CONTAINER_SESSIONS -> handler.closeContainerSessions(name);
            case RESERVE_MEMORY -> handler.reserveMemory(name, request.offset());
            default -> throw new IllegalArgumentException(request.type() + " is not an administrative request");
        };
        var unused = result.whenComplete((value, error) -> {
            if (error == null) {
                replies.sendSuccess(request, StandardCharsets.UTF_8.encode(value instanceof String text ? text : ""));
            } else {
                Throwable cause = error instanceof CompletionException ? requireNonNull(error.getCause()) : error;
                replies.sendError(
                        request,
                        ErrorCode.INVALID_REQUEST,
                        Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
            }
        });
    }

    private void createSharedMemory(FrameHeader request) throws ProtocolException {
        if (sharedMemory != null) {
            throw new ProtocolException("The connection already has shared memory");
        }
        try {
            sharedMemory = new SharedMemory(
                    server.sharedMemoryDirectory(), ProtocolLimits.getWindowBytes(decoder.getVersion()));
            replies.sendSuccess(request, StandardCharsets.UTF_8.encode(sharedMemory.getPathPrefix()));
        } catch (IOException e) {
            replies.sendError(request, ErrorCode.NO_SPACE, "Cannot create shared memory: " + e.getMessage());
        }
    }

    /** Returns the shared memory if {@code request} refers to it. */
    private @Nullable SharedMemory selectSharedMemory(FrameHeader request) throws ProtocolException {
        if (!request.hasFlag(FrameHeader.SHARED)) {
            return null;
        }
        if (sharedMemory == null) {
            throw new ProtocolException(request.type() + " refers to shared memory, but the connection has none");
        }
        return sharedMemory;
    }

    private void closeSharedMemory() {
        if (sharedMemory != null) {
            sharedMemory.close();
            sharedMemory = null;
        }
    }
}

package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.spongepool.core.message.PutBatches;
import io.spongepool.node.peer.addressing.Peer;
import io.spongepool.node.peer.codec.Frame;
import io.spongepool.node.peer.codec.RoutingMessage;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A second socket of a TLS connection, for payloads that their owner has already encrypted. Their headers stay in TLS. It
 * is opened when the first such payload passes, and until then they stay in TLS too. Confined to the connection's event
 * loop. See journal/design/payload-carrier.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The socket's close future reports every outcome.
final class PayloadLink {
    static final int MAGIC = 0x53504e44; // "SPND"
    static final int PREAMBLE_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private final PeerContext context;
    private final Connection connection;
    private final Route route;
    private final Channel tlsChannel;
    private @Nullable UUID token;
    private boolean dialed;
    private @Nullable Channel socket;
    private @Nullable PayloadReader reader;
    /** Exists once both sides have the socket. */
    private @Nullable PayloadWriter writer;

    PayloadLink(PeerContext context, Connection connection, Route route, Channel tlsChannel) {
        this.context = context;
        this.connection = connection;
        this.route = route;
        this.tlsChannel = tlsChannel;
    }

    /** Returns the message with which the accepting side lets the other open the socket, once. */
    RoutingMessage createOffer() {
        token = UUID.randomUUID();
        context.payloadLinksByToken.put(token, this);
        return new RoutingMessage.PayloadOffer(token);
    }

    void onOffer(UUID offeredToken) {
        token = route.isOutbound() ? offeredToken : token;
    }

    /** Starts to open the socket, unless this side has accepted the connection or has already tried, or a transfer has stalled recently. */
    void dialOnce() {
        UUID offeredToken = token;
        if (dialed || offeredToken == null || !route.isOutbound() || hasRecentStall()) {
            return;
        }
        dialed = true;
        ChannelFuture dial =
                SocketConnector.createBootstrap(tlsChannel.eventLoop()).connect(tlsChannel.remoteAddress());
        dial.addListener(future -> {
            if (future.isSuccess()) {
                SocketConnector.configureSocket((EpollSocketChannel) dial.channel(), context);
                attachSocket(dial.channel());
                dial.channel()
                        .writeAndFlush(context.allocator
                                .directBuffer(PREAMBLE_BYTES)
                                .writeInt(MAGIC)
                                .writeLong(offeredToken.getMostSignificantBits())
                                .writeLong(offeredToken.getLeastSignificantBits()));
            }
        });
    }

    /** Takes over {@code channel}, which has sent the token and has no event loop. Any thread may call it. */
    void acceptSocket(Channel channel) {
        tlsChannel.eventLoop().register(channel).addListener(future -> {
            if (future.isSuccess() && hasRecentStall()) {
                channel.close();
            } else if (future.isSuccess()) {
                attachSocket(channel);
                connection.sendRoutingMessage(new RoutingMessage.PayloadReady());
                onReady();
            }
        });
    }

    private boolean hasRecentStall() {
        Peer peer = route.peer;
        return peer != null && context.payloadStalls.hasRecentStall(peer.instanceId());
    }

    void onReady() {
        if (socket != null && writer == null) {
            writer = new PayloadWriter(context, socket, route::scheduleWrite);
            // Before this, the loss of the socket only leaves the payloads in TLS.
            socket.closeFuture().addListener(future -> connection.onPayloadSocketClosed());
        }
    }

    private void attachSocket(Channel channel) {
        if (!tlsChannel.isOpen()) {
            channel.close();
            return;
        }
        socket = channel;
        // No control frame can queue behind these bytes, so the kernel may take a whole batch with one wake-up.
        long unsentBytes = Math.min(PutBatches.MAX_BYTES, context.sendLimiter.getUncopiedTransferBytes());
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, unsentBytes);
        reader = new PayloadReader(context, channel, connection, route);
        channel.pipeline().addLast(reader);
        channel.config().setAutoRead(true);
    }

    @Nullable
    PayloadWriter getWriter() {
        return writer;
    }

    boolean isEstablished() {
        return writer != null;
    }

    /** Takes ownership of {@code body}, whose frame's payload is the next unclaimed one on the socket. */
    void expectPayload(Frame.Header header, ByteBuf body) {
        if (reader == null) {
            body.release();
            throw new CorruptedFrameException("A " + header.type() + " frame refers to a missing payload socket");
        }
        reader.expectPayload(header, body);
    }

    boolean isSending() {
        return writer != null && !writer.isIdle();
    }

    boolean isReceiving() {
        return reader != null && reader.hasPendingFrames();
    }

    /** Called once a second; returns for how long a transfer in either direction has made no progress. */
    int updateStalledSeconds() {
        return Math.max(
                reader == null ? 0 : reader.updateStalledSeconds(), writer == null ? 0 : writer.updateStalledSeconds());
    }

    void close() {
        Peer peer = route.peer;
        if (peer != null && isReceiving()) {
            context.payloadStalls.recordStall(peer.instanceId());
        }
        if (token != null) {
            context.payloadLinksByToken.remove(token, this);
        }
        if (socket != null) {
            socket.close();
        }
        if (reader != null) {
            reader.release();
        }
        if (writer != null) {
            writer.release();
        }
    }
}

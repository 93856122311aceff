package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.UUID;

/** Tells from an accepted socket's first bytes whether it starts a TLS connection or is the payload socket of one. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot fail in a way that matters.
final class SocketTypeDetector extends ByteToMessageDecoder {
    private final PeerContext context;
    private final Router router;
    private final Route route;
    private final SslContext tls;

    /** {@code route} and its {@link Connection} time out a silent socket. */
    SocketTypeDetector(PeerContext context, Router router, Route route, SslContext tls) {
        this.context = context;
        this.router = router;
        this.route = route;
        this.tls = tls;
    }

    /** The connection must not write its hello before the TLS handler exists. */
    @Override
    public void channelActive(ChannelHandlerContext handlerContext) {}

    @Override
    protected void decode(ChannelHandlerContext handlerContext, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Integer.BYTES) {
            return;
        }
        if (input.getInt(input.readerIndex()) != PayloadLink.MAGIC) {
            handlerContext.pipeline().addAfter(handlerContext.name(), null, new BulkTlsHandler(tls, context.allocator));
            handlerContext.fireChannelActive();
            handlerContext.pipeline().remove(this);
        } else if (input.readableBytes() >= PayloadLink.PREAMBLE_BYTES) {
            UUID token = new UUID(input.skipBytes(Integer.BYTES).readLong(), input.readLong());
            input.skipBytes(input.readableBytes());
            PayloadLink link = context.payloadLinksByToken.remove(token);
            if (link == null) {
                throw new CorruptedFrameException("A payload socket has an unknown token");
            }
            Channel channel = handlerContext.channel();
            channel.config().setAutoRead(false);
            channel.pipeline().remove(Connection.class);
            channel.pipeline().remove(this);
            router.removeRoute(route);
            channel.deregister().addListener((ChannelFutureListener) future -> link.acceptSocket(channel));
        }
    }
}

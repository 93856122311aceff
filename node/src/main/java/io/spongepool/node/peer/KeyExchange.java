package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.spongepool.node.security.Credentials;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * Exchanges a secret for each direction over mutual TLS, and then replaces TLS's 16 KiB records, which BoringSSL copies
 * on both sides, with those of {@link RecordEncryptor}. See journal/peer-data-path.md.
 *
 * <p>The sides take turns, so that no read contains both kinds of record: (1) the client sends its secret; (2) the
 * server sends its secret and switches; (3) the client switches and sends; (4) the server sends. Later handlers see
 * the channel as active from their side's last step, or from the TLS handshake if the peer has only TLS records.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class KeyExchange extends ChannelInboundHandlerAdapter {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final SslHandler tls;
    private final boolean client;
    private final ReadAllocator readAllocator;
    private final byte[] sendSecret = new byte[RecordCipher.SECRET_BYTES];
    private final ByteBuffer receiveSecret = ByteBuffer.allocate(RecordCipher.SECRET_BYTES);
    private boolean switched;

    KeyExchange(SslHandler tls, ReadAllocator readAllocator) {
        this.tls = tls;
        this.client = tls.engine().getUseClientMode();
        this.readAllocator = readAllocator;
        RANDOM.nextBytes(sendSecret);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // Deferred to finishExchange().
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            if (!Credentials.APPLICATION_PROTOCOL.equals(tls.applicationProtocol())) {
                finishExchange(context);
            } else if (client) {
                context.writeAndFlush(Unpooled.wrappedBuffer(sendSecret));
            }
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (switched) {
            finishExchange(context);
            context.fireChannelRead(message);
            return;
        }
        ByteBuf input = (ByteBuf) message;
        try {
            if (input.readableBytes() > receiveSecret.remaining()) {
                throw new CorruptedFrameException(
                        "The peer's secret is longer than " + RecordCipher.SECRET_BYTES + " bytes");
            }
            receiveSecret.put(input.nioBuffer());
        } finally {
            input.release();
        }
        if (receiveSecret.hasRemaining()) {
            return;
        }
        if (client) {
            switchRecords(context);
            finishExchange(context);
        } else {
            context.writeAndFlush(Unpooled.wrappedBuffer(sendSecret)).addListener(write -> {
                if (write.isSuccess()) {
                    switchRecords(context);
                }
            });
        }
    }

    private void switchRecords(ChannelHandlerContext context) {
        switched = true;
        RecordDecryptor decryptor = new RecordDecryptor(createCipher(receiveSecret.array()));
        ChannelPipeline pipeline = context.pipeline();
        pipeline.addBefore(context.name(), null, decryptor);
        pipeline.addBefore(context.name(), null, new RecordEncryptor(createCipher(sendSecret)));
        pipeline.remove(tls);
        readAllocator.setDecryptor(decryptor);
    }

    private static RecordCipher createCipher(byte[] secret) {
        return new RecordCipher(secret, RecordCipher.MAX_BYTES_PER_KEY);
    }

    private void finishExchange(ChannelHandlerContext context) {
        context.pipeline().remove(this);
        context.fireChannelActive();
    }
}

package io.spongepool.node.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.node.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts and dials sockets, and builds their pipelines. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the router through listeners.
final class SocketConnector {
    /** Both timeouts end TCP's exponential back-off while its retransmissions are still under 2 s apart. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2500;

    private static final int TCP_USER_TIMEOUT_MILLIS = 5000;
    private static final int RESOLVER_THREAD_COUNT = 4;

    private final PeerContext context;
    private final Router router;
    private final EventLoopGroup eventLoops;
    private final @Nullable SslContext serverTls;
    private final @Nullable SslContext clientTls;
    private final ScheduledThreadPoolExecutor resolver = new ScheduledThreadPoolExecutor(
            RESOLVER_THREAD_COUNT, new DefaultThreadFactory("spongepool-resolver", true));

    SocketConnector(PeerContext context, Router router, EventLoopGroup eventLoops, @Nullable Credentials credentials)
            throws IOException {
        this.context = context;
        this.router = router;
        this.eventLoops = eventLoops;
        serverTls = credentials == null ? null : credentials.createServerContext();
        clientTls = credentials == null ? null : credentials.createClientContext();
        resolver.setKeepAliveTime(10, TimeUnit.SECONDS);
        resolver.allowCoreThreadTimeOut(true);
    }

    /** Returns the listening channel, which accepts connections once auto-read is set. */
    Channel bindServer() throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<EpollSocketChannel>() {
                    @Override
                    protected void initChannel(EpollSocketChannel channel) {
                        Route route = router.createRoute(String.valueOf(channel.remoteAddress()));
                        if (route == null) {
                            channel.close();
                        } else {
                            configureChannel(channel, route, serverTls);
                        }
                    }
                })
                .bind(context.settings.bindAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot listen on " + context.settings.bindAddress() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return binding.channel();
    }

    /** Does not block: the name is resolved on another thread. */
    void dialRoute(Route route, long delayNanos) {
        resolver.schedule(
                () -> {
                    try {
                        connectRoute(route, resolveAddress(route.remoteAddress));
                    } catch (UnknownHostException | RuntimeException e) {
                        router.failRoute(route, e);
                    }
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    private static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
        int colonIndex = address.lastIndexOf(':');
        if (colonIndex <= 0) {
            throw new UnknownHostException("Address '" + address + "' does not have the form host:port");
        }
        int port = Integer.parseInt(address.substring(colonIndex + 1));
        return new InetSocketAddress(InetAddress.getByName(address.substring(0, colonIndex)), port);
    }

    private void connectRoute(Route route, InetSocketAddress target) {
        ChannelFuture connecting = new Bootstrap()
                .group(eventLoops)
                .channel(EpollSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                // An ephemeral port must not keep a restarting node on this machine from listening on it.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<EpollSocketChannel>() {
                    @Override
                    protected void initChannel(EpollSocketChannel channel) {
                        configureChannel(channel, route, clientTls);
                    }
                })
                .connect(target);
        connecting.addListener(future -> {
            if (!future.isSuccess()) {
                router.failRoute(route, future.cause());
            }
        });
    }

    private void configureChannel(EpollSocketChannel channel, Route route, @Nullable SslContext tls) {
        Connection connection = new Connection(context, router, route, channel);
        int sliceBytes = context.sendLimiter.getTransferBytes();
        channel.config()
                .setAllocator(context.allocator)
                .setTcpNoDelay(true)
                // Keeps the backlog in the send queue, where control frames overtake it and compression sees it.
                .setTcpNotSentLowAt(sliceBytes)
                .setTcpUserTimeout(TCP_USER_TIMEOUT_MILLIS)
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(context.receiveLimiter.getTransferBytes()).maxMessagesPerRead(8))
                .setWriteBufferWaterMark(new WriteBufferWaterMark(sliceBytes, sliceBytes + sliceBytes / 4));
        if (tls != null) {
            channel.pipeline().addLast(new BulkTlsHandler(tls, context.allocator));
        }
        channel.pipeline().addLast(connection);
        route.attachConnection(connection, channel.eventLoop());
    }

    void close() {
        resolver.shutdownNow();
    }
}

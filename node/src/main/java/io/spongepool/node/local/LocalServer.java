package io.spongepool.node.local;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.core.api.SpillService;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves tasks and administrators on the node's Unix socket. Any local user may connect. */
public final class LocalServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalServer.class);

    /** Administrators are exempt, so that tasks cannot prevent a reclaim. */
    private static final int MAX_CONNECTIONS = SpillService.MAX_SESSION_COUNT + 256;

    private static final int MAX_THREADS = 8;

    /** The JDK's limit, one less than the kernel's. */
    private static final int MAX_SOCKET_PATH_BYTES = 106;

    private final EventLoopGroup eventLoops;

    private LocalServer(EventLoopGroup eventLoops) {
        this.eventLoops = eventLoops;
    }

    /** Binds the socket, replacing one that a dead node has left. {@code core} runs all calls to {@code spillService}. */
    public static LocalServer start(
            LocalSettings settings,
            SpillService spillService,
            AdminHandler adminHandler,
            ByteBufAllocator allocator,
            Executor core)
            throws IOException {
        Path socket = settings.socket().toAbsolutePath();
        prepareSocketPath(socket);
        Path transferDirectory = SharedMemory.prepareDirectory(settings.memoryDirectory());
        Set<Integer> adminUserIds = new HashSet<>(settings.adminUserIds());
        adminUserIds.addAll(List.of(0, (Integer) Files.getAttribute(transferDirectory, "unix:uid")));
        ServerContext context =
                new ServerContext(spillService, adminHandler, core, adminUserIds, transferDirectory, new HashMap<>());
        LocalServer server = new LocalServer(new MultiThreadIoEventLoopGroup(
                Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("spongepool-local", true),
                EpollIoHandler.newFactory()));
        try {
            server.bindSocket(socket, allocator, context);
            return server;
        } catch (IOException e) {
            server.close();
            throw e;
        }
    }

    /** Closes all connections and removes the socket. Sessions stay, so that clients can reattach after a restart. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly(10, TimeUnit.SECONDS);
    }

    private void bindSocket(Path socket, ByteBufAllocator allocator, ServerContext context) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerDomainSocketChannel.class)
                .childOption(ChannelOption.ALLOCATOR, allocator)
                .childOption(ChannelOption.SO_SNDBUF, ProtocolLimits.MAX_TRANSFER_BYTES)
                .childHandler(new ConnectionInitializer(context))
                .bind(new DomainSocketAddress(socket.toString()))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot bind node.socket " + socket + ": " + binding.cause().getMessage(), binding.cause());
        }
        Files.setPosixFilePermissions(socket, PosixFilePermissions.fromString("rw-rw-rw-"));
    }

    private static void prepareSocketPath(Path socket) throws IOException {
        if (socket.toString().getBytes(StandardCharsets.UTF_8).length > MAX_SOCKET_PATH_BYTES) {
            throw new IOException(
                    "node.socket " + socket + " exceeds the limit of " + MAX_SOCKET_PATH_BYTES + " bytes");
        }
        if (!Files.exists(socket)) {
            Files.createDirectories(socket.resolveSibling("."));
            return;
        }
        // Netty unlinks whatever is at the path.
        if (!Files.readAttributes(socket, BasicFileAttributes.class).isOther()) {
            throw new IOException("node.socket " + socket + " exists and is not a socket");
        }
        try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
            probe.configureBlocking(false);
            probe.connect(UnixDomainSocketAddress.of(socket));
        } catch (ConnectException e) {
            return;
        }
        throw new IOException("Another process listens on node.socket " + socket);
    }

    private static final class ConnectionInitializer extends ChannelInitializer<EpollDomainSocketChannel> {
        private final ServerContext context;
        private final AtomicInteger connectionCount = new AtomicInteger();

        ConnectionInitializer(ServerContext context) {
            this.context = context;
        }

        @Override
        protected void initChannel(EpollDomainSocketChannel channel) throws IOException {
            ClientIdentity client = ClientIdentity.fromCredentials(channel.peerCredentials());
            channel.closeFuture().addListener(future -> connectionCount.decrementAndGet());
            if (connectionCount.incrementAndGet() > MAX_CONNECTIONS
                    && !context.adminUserIds().contains(client.userId())) {
                LOGGER.warn("Refused {}: the node has reached its limit of {} connections", client, MAX_CONNECTIONS);
                var unused = channel.close();
                return;
            }
            channel.pipeline().addLast(new ClientConnection(channel, client, context));
        }
    }
}

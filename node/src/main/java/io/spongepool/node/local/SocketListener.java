package io.spongepool.node.local;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.PeerCredentials;
import io.spongepool.node.os.FileModes;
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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections on the Unix socket. Runs on one event loop, whose end removes the socket. */
@ChannelHandler.Sharable
final class SocketListener extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketListener.class);

    /** The JDK's limit, one less than the kernel's. */
    private static final int MAX_SOCKET_PATH_BYTES = 106;

    private final Path socket;
    private final IoEventLoop loop;
    private final ConnectionAcceptor acceptor;
    private @Nullable Channel serverChannel;

    SocketListener(Path socket, IoEventLoop loop, ConnectionAcceptor acceptor) {
        this.socket = socket;
        this.loop = loop;
        this.acceptor = acceptor;
    }

    /** Binds the socket unless it is bound and still exists, and restores its mode. */
    void ensureListening() throws IOException {
        if (serverChannel == null || !Files.exists(socket)) {
            bindSocket();
        }
        FileModes.setMode(socket, FileModes.PUBLIC_READ_WRITE);
    }

    private void bindSocket() throws IOException {
        if (serverChannel != null) {
            var unused = serverChannel.close();
            serverChannel = null;
        }
        checkSocketPath(socket);
        Channel channel = new EpollServerDomainSocketChannel();
        channel.pipeline().addLast(this);
        var unused = loop.register(channel);
        ChannelFuture binding = channel.bind(new DomainSocketAddress(socket.toString()));
        if (!binding.isSuccess()) {
            unused = channel.close();
            throw new IOException(
                    "Cannot bind node.socket " + socket + ": " + binding.cause().getMessage(), binding.cause());
        }
        serverChannel = channel;
    }

    /** Takes the descriptor of an accepted channel, which is never registered. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
        EpollDomainSocketChannel channel = (EpollDomainSocketChannel) message;
        try {
            channel.config().setOption(ChannelOption.SO_SNDBUF, ProtocolLimits.MAX_TRANSFER_BYTES);
            PeerCredentials credentials = channel.peerCredentials();
            acceptor.acceptConnection(
                    new ClientStream.Endpoint(channel.fd(), channel.fd()),
                    ClientIdentity.identifyProcess(credentials.uid(), credentials.pid()),
                    () -> {});
        } catch (IOException | RuntimeException e) {
            channel.fd().close();
            throw e;
        }
    }

    /** Without descriptors, accepting fails until a connection ends. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.warn("Cannot accept a connection: {}", cause.toString());
        context.channel().config().setAutoRead(false);
        var unused =
                context.executor().schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }

    /** Throws unless {@code socket} is free or is a socket that a dead node has left. */
    static void checkSocketPath(Path socket) throws IOException {
        if (socket.toString().getBytes(StandardCharsets.UTF_8).length > MAX_SOCKET_PATH_BYTES) {
            throw new IOException(
                    "node.socket " + socket + " exceeds the limit of " + MAX_SOCKET_PATH_BYTES + " bytes");
        }
        if (!Files.exists(socket)) {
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
}

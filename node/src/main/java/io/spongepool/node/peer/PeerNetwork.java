package io.spongepool.node.peer;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerListener;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.port.Network;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.node.os.ThreadLoadMonitor;
import io.spongepool.node.peer.addressing.AddressBook;
import io.spongepool.node.peer.addressing.Destination;
import io.spongepool.node.peer.addressing.HostResolver;
import io.spongepool.node.peer.codec.Frame;
import io.spongepool.node.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The network between nodes, specified in docs/peer-protocol.md. Thread-safe. */
public final class PeerNetwork implements Network, AutoCloseable {
    private static final int ALIAS_CHECK_SECONDS = 10;

    private final PeerContext context;
    private final ListenerDispatcher dispatcher;
    private final Router router;
    private final EventLoopGroup eventLoops;
    private final SocketConnector connector;
    private final Channel serverChannel;
    private final Future<?> timeoutTimer;
    private final ThreadLoadMonitor threadLoad = new ThreadLoadMonitor();

    private PeerNetwork(
            PeerContext context, @Nullable Credentials credentials, EventLoopGroup eventLoops, Executor core)
            throws IOException {
        this.context = context;
        this.eventLoops = eventLoops;
        // This also starts each thread, which Netty would do only when the user may have reached the thread limit.
        eventLoops.forEach(eventLoop -> eventLoop.execute(threadLoad::addCurrentThread));
        dispatcher = new ListenerDispatcher(core);
        router = new Router(context, dispatcher);
        connector = new SocketConnector(context, router, dispatcher, eventLoops, credentials);
        serverChannel = connector.bindServer();
        timeoutTimer = schedulePeriodicTask(this::checkTimeouts, 1, 1);
    }

    /**
     * Binds the listening socket. Null {@code credentials} disable authentication and encryption, which saves CPU
     * (journal/design/transport.md) and is safe only where nothing but nodes can reach the port.
     */
    public static PeerNetwork bind(
            NodeInfo self,
            PeerSettings settings,
            @Nullable Credentials credentials,
            ByteBufAllocator allocator,
            Executor core)
            throws IOException {
        return bind(new PeerContext(self, settings, allocator, new HostResolver()), credentials, core);
    }

    static PeerNetwork bind(PeerContext context, @Nullable Credentials credentials, Executor core) throws IOException {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                context.settings.threadCount(),
                new DefaultThreadFactory("spongepool-peer", true),
                EpollIoHandler.newFactory());
        try {

            return new PeerNetwork(context, credentials, eventLoops, core);
        } catch (IOException | RuntimeException e) {
            stopEventLoops(eventLoops);
            throw e;
        }
    }

    /** Starts accepting connections and delivering events, those of earlier sends included. */
    public void start(PeerListener listener) {
        dispatcher.setListener(listener);
        serverChannel.config().setAutoRead(true);
        var unused = schedulePeriodicTask(connector::dialOwnAddressIfForeign, 0, 60);
        unused = schedulePeriodicTask(connector.routing::checkAliases, ALIAS_CHECK_SECONDS, ALIAS_CHECK_SECONDS);
    }

    /** Netty would cancel a task that throws, and report nothing. The core executor treats the error as fatal. */
    Future<?> schedulePeriodicTask(Runnable task, int delaySeconds, int intervalSeconds) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                dispatcher.core.execute(() -> {
                    throw e;
                });
            }
        };
        return serverChannel
                .eventLoop()
                .scheduleWithFixedDelay(guardedTask, delaySeconds, intervalSeconds, TimeUnit.SECONDS);
    }

    /** Adds seeds of an earlier configuration to those that answer address lookups, while they are connected. */
    public void setFormerSeeds(List<String> seeds) {
        connector.routing.formerSeeds = seeds;
    }

    /** Returns the IP addresses at which this node has seen others. */
    public AddressBook getAddressBook() {
        return context.addressBook;
    }

    /**
     * Sets the handler that the core executor calls when another live node advertises this node's address. It receives
     * that address and an IP address of this node, and should call {@link #changeIdentity}.
     */
    public void setConflictHandler(BiConsumer<String, InetAddress> handler) {
        dispatcher.setConflictHandler(handler);
    }

    /** Closes all connections, so that every peer learns {@code self} from a new handshake. */
    public void changeIdentity(NodeInfo self) {
        context.setSelf(self);
        router.failAllRoutes(new IOException("This node has changed its address to " + self.address()));
    }

    @Override
    public double getCpuBoundShare() {
        return threadLoad.getCpuBoundShare();
    }

    @Override
    public double getCpuShare() {
        return threadLoad.getCpuShare();
    }

    public PeerEcho getEcho() {
        return connector.routing.echo;
    }

    /** Returns the reason why the last peer that tried could not connect to this node. */
    public Optional<Problem> findReachabilityProblem() {
        return context.reachability.findProblem();
    }

    @Override
    public boolean acceptsConnections() {
        return findReachabilityProblem().isEmpty();
    }

    @Override
    public void startReachabilityCheck() {
        connector.routing.startReachabilityCheck();
    }

    @Override
    public boolean isCheckingReachability() {
        return context.reachability.isPending();
    }

    @Override
    public boolean isTransferring(String address) {
        return context.transfers.hasRecentProgress(address);
    }

    @Override
    public boolean rejectsHandshakes() {
        return context.seedFailures.hasInboundRejection();
    }

    @Override
    public DialFailure getDialFailure(String address) {
        return context.seedFailures.getFailure(address);
    }

    @Override
    public void send(String address, PeerMessage message) {
        if (address.equals(context.getSelf().address())) {
            router.deliverMessages(context.getSelf(), List.of(message));
            return;
        }
        Frame frame = Frame.encodeMessage(message);
        if (router.offerFrame(Destination.createForMessage(address, message), frame, connector::dialRoute)) {
            context.getCounter(Metric.PEER_SENT_MESSAGES_TOTAL).increment();
            return;
        }
        frame.release();
        context.getCounter(Metric.PEER_DROPPED_MESSAGES_TOTAL).increment();
        if (message instanceof PeerMessage.GetReply reply) {
            // Many owners can fill a holder's queues together; they should not wait for a timeout.
            send(address, new PeerMessage.GetFailure(reply.requestId(), reply.load(), PeerMessage.GetError.BUSY));
        }
    }

    public Map<Metric, Long> getMetrics() {
        Map<Metric, Long> values = context.sumCounters();
        values.put(Metric.PEER_CONNECTIONS, (long) router.getConnectionCount());
        values.put(Metric.PEER_PARTIAL_BYTES, context.receiveBudget.getReservedBytes());
        return values;
    }

    /** Advances all timeouts by one second. */
    void checkTimeouts() {
        router.checkTimeouts();
        // The listening socket accepts nothing before the start.
        if (dispatcher.hasListener()) {
            connector.routing.checkReachability();
        }
    }

    /** Does what the idle timeout does, for tests. */
    void closeConnectionsInOrder() {
        router.submitToAll(connection -> {
            var unused = connection.sendGoodbye();
        });
    }

    /** Closes all sockets, drops unsent messages and waits for the threads. Do not call it from a core task. */
    @Override
    public void close() {
        timeoutTimer.cancel(false);
        router.close();
        stopEventLoops(eventLoops);
    }

    private static void stopEventLoops(EventLoopGroup eventLoops) {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}

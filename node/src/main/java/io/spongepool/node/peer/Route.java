package io.spongepool.node.peer;

import io.netty.channel.EventLoop;
import io.spongepool.core.status.Metric;
import io.spongepool.node.peer.addressing.Destination;
import io.spongepool.node.peer.addressing.Peer;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe handle of a connection. While a {@link Dial} runs, a route without a socket queues the frames, and each
 * attempt has a route of its own, which takes them over only once the intended node has answered.
 */
final class Route {
    private record Attachment(Connection connection, EventLoop eventLoop) {}

    final SendQueue queue;

    /** The receiver that is dialed. For an inbound connection, its address is the remote socket address. */
    final Destination target;

    /** For an attempt of a dial, the route that queues the dial's frames. */
    final @Nullable Route dialedRoute;

    /** Completes normally once the intended node has answered. */
    final CompletableFuture<Void> handshake = new CompletableFuture<>();

    final CompletableFuture<Void> closed = new CompletableFuture<>();

    /** Null until the router has accepted the handshake. */
    volatile @Nullable Peer peer;

    /** Set before {@link #peer}. */
    volatile @Nullable InetAddress remoteIpAddress;

    /** True while a newer connection to the same process has taken over the sends. */
    volatile boolean superseded;

    /** False once no further frame may be queued. Guarded by the router. */
    boolean writable = true;

    /** The key in the routing table; null for a socket until its handshake. Guarded by the router. */
    @Nullable
    Destination key;

    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private volatile @Nullable Attachment attachment;

    Route(PeerContext context, Destination target, @Nullable Route dialedRoute) {
        this.queue = new SendQueue(context.getCounter(Metric.PEER_QUEUED_BYTES));
        this.target = target;
        this.dialedRoute = dialedRoute;
    }

    boolean isOutbound() {
        return dialedRoute != null;
    }

    void attachConnection(Connection connection, EventLoop eventLoop) {
        attachment = new Attachment(connection, eventLoop);
    }

    /** All frames that are queued before the event loop gets to the write share one flush. */
    void scheduleWrite() {
        scheduleWrite(Runnable::run);
    }

    /** Wakes the event loop only after the queued tasks of {@code executor}, whose frames then share the flush too. */
    void scheduleWrite(Executor executor) {
        if (attachment != null && writeScheduled.compareAndSet(false, true)) {
            executor.execute(() -> submitAction(connection -> {
                writeScheduled.set(false);
                connection.writeFrames();
            }));
        }
    }

    void abortConnection(Throwable cause) {
        submitAction(connection -> connection.abortConnection(cause));
    }

    /** Runs {@code action} on the event loop, if the socket exists. */
    void submitAction(Consumer<Connection> action) {
        Attachment target = attachment;
        if (target != null) {
            target.eventLoop().execute(() -> action.accept(target.connection()));
        }
    }
}

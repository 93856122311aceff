package io.spongepool.node.peer;

import io.netty.channel.EventLoop;
import io.spongepool.core.status.Metric;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The thread-safe handle of a connection. It queues frames from before the socket exists. */
final class Route {
    private record Attachment(Connection connection, EventLoop eventLoop) {}

    final SendQueue queue;

    /** The dialed address, or the remote socket address of an inbound connection. */
    final String remoteAddress;

    final boolean outbound;

    /** Completes when the handshake of an outbound connection has ended, with an empty string if it succeeded. */
    final CompletableFuture<String> dialError = new CompletableFuture<>();

    final CompletableFuture<Void> closed = new CompletableFuture<>();

    /** Null until the router has accepted the handshake. */
    volatile @Nullable Peer peer;

    /** False once no further frame may be queued. Guarded by the router. */
    boolean writable = true;

    /** The key in the routing table; null until an inbound peer's hello. Guarded by the router. */
    @Nullable
    String address;

    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private volatile @Nullable Attachment attachment;

    Route(PeerContext context, String remoteAddress, boolean outbound) {
        this.queue = new SendQueue(context.getCounter(Metric.PEER_QUEUED_BYTES));
        this.remoteAddress = remoteAddress;
        this.outbound = outbound;
    }

    void attachConnection(Connection connection, EventLoop eventLoop) {
        attachment = new Attachment(connection, eventLoop);
    }

    /** All frames that are queued before the event loop gets to the write share one flush. */
    void scheduleWrite() {
        if (attachment != null && writeScheduled.compareAndSet(false, true)) {
            submitAction(connection -> {
                writeScheduled.set(false);
                connection.writeFrames();
            });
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

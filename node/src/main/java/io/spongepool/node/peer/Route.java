package io.spongepool.node.peer;

import io.netty.channel.EventLoop;
import io.spongepool.core.status.Metric;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The thread-safe handle of a connection. It queues frames from before the socket exists. */
final class Route {
    private record Attachment(Connection connection, EventLoop eventLoop) {}

    final SendQueue queue;

    /** The dialed address, or the remote socket address of an inbound connection. */
    final String remoteAddress;

    /** The key in the routing table; null until an inbound peer's hello. Guarded by the router. */
    @Nullable
    String address;

    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private volatile @Nullable Attachment attachment;

    Route(PeerContext context, String remoteAddress) {
        this.queue = new SendQueue(context.getCounter(Metric.PEER_QUEUED_BYTES));
        this.remoteAddress = remoteAddress;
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

    /** Runs {@code action} on the event loop, if the socket exists. */
    void submitAction(Consumer<Connection> action) {
        Attachment target = attachment;
        if (target != null) {
            target.eventLoop().execute(() -> action.accept(target.connection()));
        }
    }
}

package io.spongepool.node.peer;

import io.netty.handler.codec.DecoderException;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Maps addresses to connections. Thread-safe; the listener is never called under its lock. */
final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final int MAX_CONNECTION_COUNT = 2 * PeerMessage.MAX_MEMBER_COUNT;
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int LOG_PERIOD_SECONDS = 60;
    private static final int MAX_LOG_LINES_PER_PERIOD = 100;

    private final PeerContext context;
    private final ListenerDispatcher dispatcher;
    private final Set<Route> routes = new HashSet<>();
    private final Map<String, Route> routesByAddress = new HashMap<>();
    private final Map<String, Long> reconnectNanosByAddress = new HashMap<>();
    private final Set<String> loggedFailures = new HashSet<>();
    private long tickCount;
    private boolean closed;

    Router(PeerContext context, ListenerDispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
    }

    /**
     * Takes ownership of {@code frame} if the result is true. {@code dialer} receives a new route and the nanoseconds to
     * wait before connecting it.
     */
    synchronized boolean offerFrame(String address, Frame frame, ObjLongConsumer<Route> dialer) {
        Route route = routesByAddress.get(address);
        if (route == null) {
            route = createRoute(address, true);
            if (route == null) {
                return false;
            }
            route.address = address;
            routesByAddress.put(address, route);
            Long reconnectNanos = reconnectNanosByAddress.remove(address);
            dialer.accept(route, reconnectNanos == null ? 0 : reconnectNanos - System.nanoTime());
        }
        boolean queued = route.queue.offer(frame);
        route.scheduleWrite();
        return queued;
    }

    /** Consumes {@code frame}, and queues it unless the connection is closing or its queue is full. */
    synchronized void offerFrame(Route route, Frame frame) {
        if (route.writable && route.queue.offer(frame)) {
            route.scheduleWrite();
        } else {
            frame.release();
        }
    }

    /** Returns null at the connection limit and after {@link #close}. */
    synchronized @Nullable Route createRoute(String remoteAddress, boolean outbound) {
        if (closed || routes.size() >= MAX_CONNECTION_COUNT) {
            return null;
        }
        Route route = new Route(context, remoteAddress, outbound);
        routes.add(route);
        return route;
    }

    /**
     * Directs sends to a route that has no address yet. An older route to the same process may be stale, and is left to
     * time out. If the current route leads to another process, returns that route and publishes nothing.
     */
    synchronized @Nullable Route publishRoute(Route route, Peer peer) {
        String address = peer.node().address();
        Route current = routesByAddress.get(address);
        Peer currentPeer = current == null ? null : current.peer;
        // A route that was dialed by an alias keeps that alias, so it competes with no other.
        boolean aliased = route.address != null && !route.address.equals(address);
        if (!aliased
                && currentPeer != null
                && currentPeer.instanceId() != peer.instanceId()
                && currentPeer.node().address().equals(address)) {
            route.queue.releaseFrames();
            return current;
        }
        route.peer = peer;
        if (route.address == null && route.writable && !closed) {
            route.address = address;
            routesByAddress.put(address, route);
        }
        return null;
    }

    /** Lists the routes of {@code addresses} on which another process answers routing messages. */
    synchronized List<Route> listEstablishedRoutes(List<String> addresses) {
        return addresses.stream()
                .map(routesByAddress::get)
                .filter(Objects::nonNull)
                .filter(route -> {
                    Peer peer = route.peer;
                    return peer != null && peer.supportsRouting() && peer.instanceId() != context.instanceId;
                })
                .toList();
    }

    synchronized boolean hasVersionOnePeer() {
        return routes.stream().map(route -> route.peer).anyMatch(peer -> peer != null && !peer.supportsRouting());
    }

    synchronized List<String> listAddresses() {
        return List.copyOf(routesByAddress.keySet());
    }

    /** Ends sends to {@code route}. */
    synchronized void withdrawRoute(Route route) {
        route.writable = false;
        routesByAddress.remove(route.address, route);
    }

    void removeRoute(Route route) {
        synchronized (this) {
            withdrawRoute(route);
            routes.remove(route);
        }
        route.queue.releaseFrames();
        route.closed.complete(null);
    }

    void failRoute(Route route, Throwable cause) {
        synchronized (this) {
            if (!routes.remove(route)) {
                return;
            }
            route.writable = false;
        }
        detachRoute(route, cause);
        removeRoute(route);
    }

    /** Fails the sends to the address of {@code route}, and leaves it open without an address. */
    void detachRoute(Route route, Throwable cause) {
        String address;
        boolean current;
        boolean loggable;
        synchronized (this) {
            address = route.address;
            route.address = null;
            current = routesByAddress.remove(address, route);
            if (current) {
                reconnectNanosByAddress.put(address, System.nanoTime() + RECONNECT_DELAY_NANOS);
            }
            loggable = !closed
                    && loggedFailures.size() < MAX_LOG_LINES_PER_PERIOD
                    && loggedFailures.add(address + " " + cause);
        }
        route.queue.releaseFrames();
        route.dialError.complete(describeFailure(cause));
        boolean rejected = cause instanceof DecoderException || cause instanceof SSLException;
        context.getCounter(rejected ? Metric.PEER_REJECTED_CONNECTIONS_TOTAL : Metric.PEER_FAILED_CONNECTIONS_TOTAL)
                .increment();
        if (loggable) {
            LOG.atLevel(rejected || !(cause instanceof IOException) ? Level.WARN : Level.INFO)
                    .log(
                            "Connection with {} failed: {}",
                            address == null ? route.remoteAddress : address,
                            describeFailure(cause));
        }
        if (current && address != null) {
            dispatcher.dispatchEvent(listener -> listener.onDisconnect(address));
        }
    }

    /** Fails all routes, those that are still connecting included. */
    void failAllRoutes(Throwable cause) {
        List<Route> openRoutes;
        synchronized (this) {
            openRoutes = List.copyOf(routes);
        }
        for (Route route : openRoutes) {
            failRoute(route, cause);
            route.abortConnection(cause);
        }
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause() instanceof SSLException tlsError ? tlsError : failure;
        if (cause instanceof SSLException) {
            return "TLS error (" + cause.getMessage()
                    + "); both nodes need the same tls.enabled and credentials of the same cluster";
        }
        return cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }

    void deliverMessages(NodeInfo sender, List<PeerMessage> messages) {
        dispatcher.dispatchEvent(listener -> messages.forEach(message -> listener.onMessage(sender, message)));
    }

    /** Called once a second. */
    synchronized void checkTimeouts() {
        submitToAll(Connection::checkTimeouts);
        reconnectNanosByAddress.values().removeIf(reconnectNanos -> reconnectNanos - System.nanoTime() < 0);
        if (++tickCount % LOG_PERIOD_SECONDS == 0) {
            loggedFailures.clear();
        }
    }

    private void submitToAll(Consumer<Connection> action) {
        routes.forEach(route -> route.submitAction(action));
    }

    synchronized int getConnectionCount() {
        return routes.size();
    }

    void close() {
        List<Route> openRoutes;
        synchronized (this) {
            closed = true;
            routesByAddress.clear();
            submitToAll(connection -> connection.abortConnection(new IOException("The node is stopping")));
            openRoutes = List.copyOf(routes);
        }
        openRoutes.forEach(this::removeRoute);
    }
}

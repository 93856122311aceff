package io.spongepool.node.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.spongepool.node.peer.addressing.Destination;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects to a {@link Destination}. It tries the IP addresses of the host name first and those in the address book
 * next, with staggered attempts as in RFC 8305. An attempt succeeds only when its handshake has shown the intended node,
 * since many hosts have the same private addresses. Confined to one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The result future reports every outcome.
final class Dial {
    /** Another node than the intended one has answered. */
    static final class WrongNodeException extends IOException {
        private static final long serialVersionUID = 1;

        WrongNodeException(String actualAddress, InetAddress ipAddress) {
            super("Node " + actualAddress + " answered at " + ipAddress.getHostAddress());
        }
    }

    private static final long STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** A handshake in progress delays the next attempt for longer, so that a busy node is not dialed twice. */
    private static final long HANDSHAKE_STAGGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
    private static final long POLL_MILLIS = 20;

    private final PeerContext context;
    private final Destination destination;
    private final String address;
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final BooleanSupplier lookupSender;
    private final BiFunction<Channel, Destination, CompletableFuture<Void>> handshaker;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Set<InetAddress> attempted = new HashSet<>();
    private final List<Channel> connecting = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private long lastAttemptNanos = startNanos;
    private int handshakeCount;
    private boolean lookupSent;
    private boolean nodeUnresponsive;
    private @Nullable List<InetAddress> resolved;
    private int port;
    private Throwable failure;

    /**
     * {@code lookupSender} asks the seeds to update the address book, and returns whether it reached any.
     * {@code handshaker} takes over a connected channel, and fails unless the given destination answers on it.
     */
    Dial(
            PeerContext context,
            Destination destination,
            Bootstrap bootstrap,
            EventLoop eventLoop,
            BooleanSupplier lookupSender,
            BiFunction<Channel, Destination, CompletableFuture<Void>> handshaker) {
        this.context = context;
        this.destination = destination;
        this.address = destination.address();
        this.bootstrap = bootstrap;
        this.eventLoop = eventLoop;
        this.lookupSender = lookupSender;
        this.handshaker = handshaker;
        failure = new IOException("Address " + address + " resolves only to this node");
    }

    /** Completes on the event loop. {@code resolver} runs the blocking name resolution. */
    CompletableFuture<Void> start(Executor resolver) {
        if (!address.matches(".+:\\d{1,5}")) {
            return CompletableFuture.failedFuture(
                    new UnknownHostException("Address '" + address + "' does not have the form host:port"));
        }
        int colonIndex = address.lastIndexOf(':');
        port = Integer.parseInt(address.substring(colonIndex + 1));
        resolver.execute(() -> resolveHost(address.substring(0, colonIndex)));
        pollProgress();
        return result;
    }

    private void resolveHost(String host) {
        if (result.isDone()) {
            return;
        }
        try {
            List<InetAddress> ipAddresses = List.of(InetAddress.getAllByName(host));
            eventLoop.execute(() -> onResolved(ipAddresses));
        } catch (UnknownHostException e) {
            eventLoop.execute(() -> {
                failure = attempted.isEmpty() ? e : failure;
                onResolved(List.of());
            });
        }
    }

    private void onResolved(List<InetAddress> ipAddresses) {
        resolved = ipAddresses;
        advanceState();
    }

    private void pollProgress() {
        advanceState();
        if (!result.isDone()) {
            eventLoop.schedule(this::pollProgress, POLL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void advanceState() {
        try {
            if (!result.isDone()) {
                startNextAttempt(System.nanoTime());
            }
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private void startNextAttempt(long nowNanos) {
        boolean idle = connecting.isEmpty() && handshakeCount == 0;
        long staggerNanos = handshakeCount == 0 ? STAGGER_NANOS : HANDSHAKE_STAGGER_NANOS;
        if (!(idle && resolved != null) && nowNanos - lastAttemptNanos < staggerNanos) {
            return;
        }
        // Only the host name can be an alias. The address book and its sources know nodes by advertised address.
        if (resolved != null && connectToNext(resolved, destination, nowNanos)) {
            return;
        }
        // Just after a start, no seed is connected yet.
        lookupSent = lookupSent || lookupSender.getAsBoolean();
        if (connectToNext(context.addressBook.getIpAddresses(address), Destination.createExact(address), nowNanos)) {
            return;
        }
        // After a refusal the node is probably down, and its requests should fail now. The next dial has the reply.
        boolean awaitingLookup = !nodeUnresponsive
                && !context.settings.seeds().isEmpty()
                && nowNanos - startNanos < LOOKUP_TIMEOUT_NANOS;
        if (idle && resolved != null && !awaitingLookup) {
            result.completeExceptionally(failure);
        }
    }

    /** Starts an attempt with the first untried element of {@code ipAddresses}, and returns whether there was one. */
    private boolean connectToNext(List<InetAddress> ipAddresses, Destination target, long nowNanos) {
        for (InetAddress ipAddress : ipAddresses) {
            InetSocketAddress socketAddress = new InetSocketAddress(ipAddress, port);
            if ((target.aliasAllowed() || !context.localAddresses.isListeningOn(socketAddress))
                    && attempted.add(ipAddress)) {
                lastAttemptNanos = nowNanos;
                ChannelFuture attempt = bootstrap.connect(socketAddress);
                connecting.add(attempt.channel());
                attempt.addListener(future -> eventLoop.execute(() -> onConnectEnded(attempt, target)));
                return true;
            }
        }
        return false;
    }

    private void onConnectEnded(ChannelFuture attempt, Destination target) {
        connecting.remove(attempt.channel());
        if (!attempt.isSuccess()) {
            onAttemptFailed(attempt.cause());
        } else if (!result.isDone()) {
            handshakeCount++;
            handshaker.apply(attempt.channel(), target).whenCompleteAsync(this::onHandshakeEnded, eventLoop);
        }
    }

    private void onHandshakeEnded(@Nullable Void unused, @Nullable Throwable cause) {
        handshakeCount--;
        if (cause != null) {
            onAttemptFailed(cause);
        } else if (result.complete(null)) {
            connecting.forEach(Channel::close);
        }
    }

    private void onAttemptFailed(Throwable cause) {
        // The first candidate is the most likely one, so its error names the cause.
        failure = nodeUnresponsive ? failure : cause;
        nodeUnresponsive |= !(cause instanceof WrongNodeException);
        advanceState();
    }
}

package io.spongepool.node.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.spongepool.node.peer.addressing.Destination;
import io.spongepool.node.peer.addressing.HostResolver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects to a {@link Destination}. It tries the IP addresses of the host name first and those in the address book
 * next, with staggered attempts as in RFC 8305. An attempt succeeds only when its handshake has shown the intended node,
 * since many hosts have the same private addresses. A pending name lookup never keeps a dial from failing, so that the
 * next dial retries the known IP addresses. Confined to one event loop.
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

    private record Candidate(InetSocketAddress socketAddress, Destination target) {}

    private static final long STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** A handshake in progress delays the next attempt for longer, so that a busy node is not dialed twice. */
    private static final long HANDSHAKE_STAGGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
    /** After a known IP address has failed, a dial waits for the name lookup only until that is this old. */
    private static final long RESOLVER_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_MILLIS = 20;

    private final PeerContext context;
    private final Destination destination;
    private final String address;
    private final int port;
    private final HostResolver.Lookup nameLookup;
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final BooleanSupplier lookupSender;
    private final BiFunction<Channel, Destination, CompletableFuture<Void>> handshaker;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Set<InetAddress> attempted = new HashSet<>();
    private final List<Channel> connecting = new ArrayList<>();

    /** The first attempt, until one has connected or failed. */
    private @Nullable Candidate repeatedCandidate;

    /** The members of {@link #connecting} that are for {@link #repeatedCandidate}. */
    private final List<Channel> repeatedChannels = new ArrayList<>();

    private final long startNanos = System.nanoTime();
    private long lastAttemptNanos = startNanos;
    private int handshakeCount;
    private boolean lookupSent;
    private boolean nodeUnresponsive;
    private @Nullable List<InetAddress> resolved;
    private Throwable failure;

    /**
     * {@code lookupSender} asks the seeds to update the address book, and returns whether it reached any.
     * {@code handshaker} takes over a connected channel, and fails unless the given destination answers on it.
     *
     * @throws UnknownHostException if the destination's address is malformed
     */
    Dial(
            PeerContext context,
            Destination destination,
            Bootstrap bootstrap,
            EventLoop eventLoop,
            BooleanSupplier lookupSender,
            BiFunction<Channel, Destination, CompletableFuture<Void>> handshaker)
            throws UnknownHostException {
        this.context = context;
        this.destination = destination;
        this.address = destination.address();
        this.bootstrap = bootstrap;
        this.eventLoop = eventLoop;
        this.lookupSender = lookupSender;
        this.handshaker = handshaker;
        if (!address.matches(".+:\\d{1,5}")) {
            throw new UnknownHostException("Address '" + address + "' does not have the form host:port");
        }
        port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        nameLookup = context.resolver.startLookup(address);
        failure = new UnknownHostException("The name lookup for " + address + " has not returned");
    }

    /** Completes on the event loop. */
    CompletableFuture<Void> start() {
        nameLookup.result().whenCompleteAsync(this::onResolved, eventLoop);
        pollProgress();
        return result;
    }

    private void onResolved(@Nullable List<InetAddress> ipAddresses, @Nullable Throwable cause) {
        resolved = nameLookup.getIpAddresses();
        if (attempted.isEmpty()) {
            failure = cause == null ? new IOException("Address " + address + " resolves only to this node") : cause;
        }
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
        } catch (RuntimeException | Error e) {
            result.completeExceptionally(e);
        }
    }

    private void startNextAttempt(long nowNanos) {
        boolean idle = connecting.isEmpty() && handshakeCount == 0;
        long staggerNanos = handshakeCount == 0 ? STAGGER_NANOS : HANDSHAKE_STAGGER_NANOS;
        long nameLookupNanos = nowNanos - nameLookup.startNanos();
        if (!(idle && (resolved != null || nameLookupNanos >= STAGGER_NANOS))
                && nowNanos - lastAttemptNanos < staggerNanos) {
            return;
        }
        // Only the host name can be an alias. The address book and its sources know nodes by advertised address.
        if (connectToNext(resolved == null ? nameLookup.previousIpAddresses() : resolved, destination, nowNanos)) {
            return;
        }
        // Just after a start, no seed is connected yet.
        lookupSent = lookupSent || lookupSender.getAsBoolean();
        if (connectToNext(context.addressBook.getIpAddresses(address), Destination.createExact(address), nowNanos)) {
            return;
        }
        if (repeatedCandidate != null && handshakeCount == 0) {
            // TCP repeats a SYN only after 1 s or more, which would miss a short interruption of a partition.
            startAttempt(repeatedCandidate, nowNanos);
            return;
        }
        // After a refusal the node is probably down, and its requests should fail now. The next dial has the reply.
        boolean awaitingLookup = nodeUnresponsive
                ? resolved == null && nameLookupNanos < RESOLVER_GRACE_NANOS
                : (resolved == null || !context.settings.seeds().isEmpty())
                        && nowNanos - startNanos < LOOKUP_TIMEOUT_NANOS;
        if (idle && !awaitingLookup) {
            result.completeExceptionally(failure);
        }
    }

    /** Starts an attempt with the first untried element of {@code ipAddresses}, and returns whether there was one. */
    private boolean connectToNext(List<InetAddress> ipAddresses, Destination target, long nowNanos) {
        for (InetAddress ipAddress : ipAddresses) {
            InetSocketAddress socketAddress = new InetSocketAddress(ipAddress, port);
            if ((target.aliasAllowed() || !context.localAddresses.isListeningOn(socketAddress))
                    && attempted.add(ipAddress)) {
                Candidate candidate = new Candidate(socketAddress, target);
                repeatedCandidate = attempted.size() == 1 ? candidate : repeatedCandidate;
                startAttempt(candidate, nowNanos);
                return true;
            }
        }
        return false;
    }

    private void startAttempt(Candidate candidate, long nowNanos) {
        lastAttemptNanos = nowNanos;
        ChannelFuture attempt = bootstrap.connect(candidate.socketAddress());
        connecting.add(attempt.channel());
        if (candidate.equals(repeatedCandidate)) {
            repeatedChannels.add(attempt.channel());
        }
        attempt.addListener(future -> eventLoop.execute(() -> onConnectEnded(attempt, candidate.target())));
    }

    private void onConnectEnded(ChannelFuture attempt, Destination target) {
        if (!connecting.remove(attempt.channel())) {
            return;
        }
        if (repeatedChannels.remove(attempt.channel())) {
            // The first result counts for all attempts of that candidate.
            repeatedCandidate = null;
            connecting.removeAll(repeatedChannels);
            repeatedChannels.forEach(Channel::close);
            repeatedChannels.clear();
        }
        if (!attempt.isSuccess()) {
            onAttemptFailed(attempt.cause());
        } else if (!result.isDone()) {
            handshakeCount++;
            try {
                handshaker.apply(attempt.channel(), target).whenCompleteAsync(this::onHandshakeEnded, eventLoop);
            } catch (RuntimeException | Error e) {
                attempt.channel().close();
                onHandshakeEnded(null, e);
            }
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

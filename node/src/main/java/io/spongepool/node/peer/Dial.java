package io.spongepool.node.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens one TCP connection to an advertised address. It tries the IP addresses of the host name first and those in the
 * address book next, with staggered attempts as in RFC 8305. Confined to one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The result future reports every outcome.
final class Dial {
    private static final long STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
    private static final long POLL_MILLIS = 20;

    private final PeerContext context;
    private final String address;
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final BooleanSupplier lookupSender;
    private final CompletableFuture<Channel> result = new CompletableFuture<>();
    private final Set<InetAddress> attempted = new HashSet<>();
    private final List<Channel> connecting = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private long lastAttemptNanos = startNanos;
    private boolean lookupSent;
    private boolean addressBookEnabled;
    private @Nullable List<InetAddress> resolved;
    private int port;
    private Throwable failure;

    /** {@code lookupSender} asks the seeds to update the address book, and returns whether it reached any. */
    Dial(PeerContext context, String address, Bootstrap bootstrap, EventLoop eventLoop, BooleanSupplier lookupSender) {
        this.context = context;
        this.address = address;
        this.bootstrap = bootstrap;
        this.eventLoop = eventLoop;
        this.lookupSender = lookupSender;
        failure = new IOException("Address " + address + " resolves only to this node");
    }

    /** Returns the connected channel, on the event loop. {@code resolver} runs the blocking name resolution. */
    CompletableFuture<Channel> start(Executor resolver) {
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
        boolean idle = resolved != null && connecting.isEmpty();
        boolean hostNameFailed = idle && findCandidate().filter(this::isTrusted).isEmpty();
        addressBookEnabled |= hostNameFailed || nowNanos - startNanos >= STAGGER_NANOS;
        // Just after a start, no seed is connected yet.
        lookupSent = lookupSent || (addressBookEnabled && lookupSender.getAsBoolean());
        // After a refusal the node is probably down, and its requests should fail now. The next dial has the reply.
        boolean awaitingLookup = attempted.isEmpty()
                && !context.settings.seeds().isEmpty()
                && nowNanos - startNanos < LOOKUP_TIMEOUT_NANOS;
        Optional<InetAddress> candidate = findCandidate().filter(next -> isTrusted(next) || (idle && !awaitingLookup));
        if (candidate.isPresent()) {
            if (connecting.isEmpty() || nowNanos - lastAttemptNanos >= STAGGER_NANOS) {
                lastAttemptNanos = nowNanos;
                connectTo(candidate.get());
            }
        } else if (idle && !awaitingLookup) {
            result.completeExceptionally(failure);
        }
    }

    private Optional<InetAddress> findCandidate() {
        return Stream.concat(
                        Optional.ofNullable(resolved).stream().flatMap(List::stream),
                        addressBookEnabled ? context.addressBook.getIpAddresses(address).stream() : Stream.empty())
                .filter(ipAddress -> !attempted.contains(ipAddress))
                .filter(ipAddress -> (context.isSeed(address)
                                && !address.equals(context.getSelf().address()))
                        || !context.localAddresses.isListeningOn(new InetSocketAddress(ipAddress, port)))
                .min(Comparator.comparing(ipAddress -> !isTrusted(ipAddress)));
    }

    private boolean isTrusted(InetAddress ipAddress) {
        return !context.addressBook.isMismatched(address, ipAddress);
    }

    private void connectTo(InetAddress ipAddress) {
        attempted.add(ipAddress);
        ChannelFuture attempt = bootstrap.connect(new InetSocketAddress(ipAddress, port));
        connecting.add(attempt.channel());
        attempt.addListener(future -> eventLoop.execute(() -> onAttemptEnded(attempt)));
    }

    private void onAttemptEnded(ChannelFuture attempt) {
        connecting.remove(attempt.channel());
        if (!attempt.isSuccess()) {
            failure = attempt.cause();
            advanceState();
        } else if (result.complete(attempt.channel())) {
            connecting.forEach(Channel::close);
        }
    }
}

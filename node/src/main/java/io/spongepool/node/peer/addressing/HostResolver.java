package io.spongepool.node.peer.addressing;

import io.netty.util.NetUtil;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Resolves host names in the background, with at most one pending lookup for each. Thread-safe. */
public final class HostResolver {
    /** May block for as long as the name servers' timeouts. */
    public interface NameService {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    /**
     * One query of the name service.
     *
     * @param previousIpAddresses the result of the host's previous lookup, whose dial may have ended before it
     */
    public record Lookup(
            CompletableFuture<List<InetAddress>> result, long startNanos, List<InetAddress> previousIpAddresses) {
        /** Returns an empty list while the lookup is pending and after a failure. */
        public List<InetAddress> getIpAddresses() {
            return result.isDone() && !result.isCompletedExceptionally() ? result.join() : List.of();
        }
    }

    private static final int MAX_THREAD_COUNT = 8;

    private final NameService nameService;
    private final Executor executor;
    private final Map<String, Lookup> lookupsByHost = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Lookup> eldest) {
            return size() > PeerMessage.MAX_MEMBER_COUNT;
        }
    };

    public HostResolver() {
        this(InetAddress::getAllByName, ThreadPools.createPool("spongepool-resolver", MAX_THREAD_COUNT));
    }

    public HostResolver(NameService nameService, Executor executor) {
        this.nameService = nameService;
        this.executor = executor;
    }

    /** Returns the pending lookup of the host in {@code address}, which has the form host:port, or starts one. */
    public synchronized Lookup startLookup(String address) {
        String host = address.substring(0, address.lastIndexOf(':'));
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return new Lookup(CompletableFuture.completedFuture(List.of(literal)), System.nanoTime(), List.of());
        }
        Lookup previous = lookupsByHost.get(host);
        if (previous != null && !previous.result().isDone()) {
            return previous;
        }
        Lookup lookup = new Lookup(
                new CompletableFuture<>(), System.nanoTime(), previous == null ? List.of() : previous.getIpAddresses());
        lookupsByHost.put(host, lookup);
        try {
            executor.execute(() -> completeLookup(host, lookup.result()));
        } catch (OutOfMemoryError e) {
            lookup.result().completeExceptionally(new IOException("Cannot start a thread to resolve " + host, e));
        }
        return lookup;
    }

    private void completeLookup(String host, CompletableFuture<List<InetAddress>> result) {
        try {
            result.complete(List.of(nameService.resolveHost(host)));
        } catch (UnknownHostException e) {
            result.completeExceptionally(e);
        }
    }
}

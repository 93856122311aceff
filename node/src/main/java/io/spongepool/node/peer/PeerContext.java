package io.spongepool.node.peer;

import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.node.peer.addressing.AddressBook;
import io.spongepool.node.peer.addressing.DialFailureTable;
import io.spongepool.node.peer.addressing.HostResolver;
import io.spongepool.node.peer.addressing.LocalAddresses;
import io.spongepool.node.peer.addressing.ReachabilityCheck;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The budgets and counters that all connections of a node share. Thread-safe. */
final class PeerContext {
    final long instanceId = new SecureRandom().nextLong() | 1;
    final PeerSettings settings;
    final ByteBufAllocator allocator;
    final HostResolver resolver;
    final RateLimiter sendLimiter;
    final RateLimiter receiveLimiter;
    final ReceiveBudget receiveBudget = new ReceiveBudget();
    final AddressBook addressBook = new AddressBook();
    /** The accepted connections whose payload socket may still arrive. */
    final Map<UUID, PayloadLink> payloadLinksByToken = new ConcurrentHashMap<>();

    final PayloadStallTable payloadStalls = new PayloadStallTable();
    final TransferProgressTable transfers = new TransferProgressTable();
    final LocalAddresses localAddresses;
    final ReachabilityCheck reachability = new ReachabilityCheck();
    final DialFailureTable seedFailures = new DialFailureTable();
    private final Map<Metric, LongAdder> counters = new EnumMap<>(Metric.class);
    private volatile NodeInfo self;

    PeerContext(NodeInfo self, PeerSettings settings, ByteBufAllocator allocator, HostResolver resolver) {
        this.resolver = resolver;
        this.self = self;
        this.settings = settings;
        this.allocator = allocator;
        localAddresses = new LocalAddresses(settings.bindAddress());
        sendLimiter = new RateLimiter(settings.sendBytesPerSecond());
        receiveLimiter = new RateLimiter(settings.receiveBytesPerSecond());
        for (Metric metric : Metric.values()) {
            if (metric.name().startsWith("PEER_")) {
                counters.put(metric, new LongAdder());
            }
        }
    }

    Map<Metric, Long> sumCounters() {
        Map<Metric, Long> values = new EnumMap<>(Metric.class);
        counters.forEach((metric, counter) -> values.put(metric, counter.sum()));
        return values;
    }

    NodeInfo getSelf() {
        return self;
    }

    void setSelf(NodeInfo self) {
        this.self = self;
    }

    boolean isSeed(String address) {
        return settings.seeds().contains(address);
    }

    LongAdder getCounter(Metric metric) {
        return Objects.requireNonNull(counters.get(metric));
    }
}

package io.spongepool.node.peer;

import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.message.NodeInfo;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** The budgets and counters that all connections of a node share. Thread-safe. */
final class PeerContext {
    final NodeInfo self;
    final PeerSettings settings;
    final ByteBufAllocator allocator;
    final RateLimiter sendLimiter;
    final RateLimiter receiveLimiter;
    final ReceiveBudget receiveBudget = new ReceiveBudget();
    private final Map<PeerMetric, LongAdder> counters = new EnumMap<>(PeerMetric.class);

    PeerContext(NodeInfo self, PeerSettings settings, ByteBufAllocator allocator) {
        this.self = self;
        this.settings = settings;
        this.allocator = allocator;
        sendLimiter = new RateLimiter(settings.sendBytesPerSecond());
        receiveLimiter = new RateLimiter(settings.receiveBytesPerSecond());
        for (PeerMetric metric : PeerMetric.values()) {
            counters.put(metric, new LongAdder());
        }
    }

    LongAdder getCounter(PeerMetric metric) {
        return Objects.requireNonNull(counters.get(metric));
    }
}

package io.spongepool.node.peer;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The peer processes whose connection failed during a transfer on its payload socket. A firewall may pass TLS and cut that
 * socket, so their payloads stay in TLS for a while. Thread-safe.
 */
final class PayloadStallTable {
    private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Map<Long, Long> stallNanosByInstanceId = new ConcurrentHashMap<>();

    void recordStall(long instanceId) {
        stallNanosByInstanceId.values().removeIf(PayloadStallTable::isExpired);
        stallNanosByInstanceId.put(instanceId, System.nanoTime());
    }

    boolean hasRecentStall(long instanceId) {
        Long stallNanos = stallNanosByInstanceId.get(instanceId);
        return stallNanos != null && !isExpired(stallNanos);
    }

    private static boolean isExpired(long stallNanos) {
        return System.nanoTime() - stallNanos > RETENTION_NANOS;
    }
}

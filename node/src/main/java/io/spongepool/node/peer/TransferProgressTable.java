package io.spongepool.node.peer;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** When an incomplete payload last advanced, for each other node. Thread-safe. */
final class TransferProgressTable {
    /** Also covers the end of a payload, which a slow socket still buffers. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Map<String, Long> progressNanosByAddress = new ConcurrentHashMap<>();

    void recordProgress(String address) {
        if (progressNanosByAddress.put(address, System.nanoTime()) == null) {
            progressNanosByAddress.values().removeIf(nanos -> System.nanoTime() - nanos > EXPIRY_NANOS);
        }
    }

    boolean hasRecentProgress(String address) {
        Long nanos = progressNanosByAddress.get(address);
        return nanos != null && System.nanoTime() - nanos <= EXPIRY_NANOS;
    }
}

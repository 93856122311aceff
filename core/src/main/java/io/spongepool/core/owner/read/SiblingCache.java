package io.spongepool.core.owner.read;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.owner.session.Chunk;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored bytes of data chunks in degraded stripes. Each is needed twice, for its own read and for the rebuild of its
 * sibling, and waits here from the first use to the second. The {@link ReadCache} has only plaintext.
 */
final class SiblingCache {
    private static final long EXPIRY_NANOS = 2 * Durations.SECOND;

    private record Entry(Payload data, long insertionNanos) {}

    private final long capacityBytes;
    /** Oldest first. */
    private final Map<Chunk, Entry> entries = new LinkedHashMap<>();

    private final ByteCounter usedBytes = new ByteCounter("sibling cache");

    SiblingCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Borrows {@code data}, the whole of {@code chunk}. A second offer means that both uses shared one transfer. */
    void offerChunk(Chunk chunk, Payload data, long nowNanos) {
        if (entries.containsKey(chunk)) {
            requireNonNull(takeChunk(chunk)).release();
            return;
        }
        entries.put(chunk, new Entry(data.share(), nowNanos));
        usedBytes.add(data.length());
        evictEntries(nowNanos);
    }

    /** Removes and returns the bytes of {@code chunk}, or returns null. */
    @Nullable
    Payload takeChunk(Chunk chunk) {
        Entry entry = entries.remove(chunk);
        if (entry == null) {
            return null;
        }
        usedBytes.subtract(entry.data().length());
        return entry.data();
    }

    /** Removes the entries that have expired or exceed the capacity. */
    void evictEntries(long nowNanos) {
        while (!entries.isEmpty()) {
            Map.Entry<Chunk, Entry> oldest = entries.entrySet().iterator().next();
            if (usedBytes.get() <= capacityBytes && nowNanos - oldest.getValue().insertionNanos() < EXPIRY_NANOS) {
                return;
            }
            requireNonNull(takeChunk(oldest.getKey())).release();
        }
    }
}

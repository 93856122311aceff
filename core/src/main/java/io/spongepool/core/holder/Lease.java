package io.spongepool.core.holder;

import io.spongepool.core.common.CompactSortedMap;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The copies of one owner, which all expire together. */
final class Lease {
    final long ownerId;
    final CompactSortedMap<HeldCopy> copies = new CompactSortedMap<>(copy -> copy.sequence);
    /** Those of {@link #copies} that are stored in reserved memory. */
    final NavigableMap<Long, HeldCopy> reservedCopies = new TreeMap<>();

    /** The copies that the owner has been asked to move. */
    final Set<HeldCopy> requestedMoves = new HashSet<>();

    /** Unknown after a restart, until the owner renews. */
    @Nullable
    NodeInfo owner;

    long expiryNanos;

    /** The owner's {@code lease.duration} as the metadata log has it, or 0 if it has none. */
    int loggedMillis;

    /** When to tell the owner next that its renewal is overdue. */
    long reminderNanos;

    /** The owner has resolved every put below this sequence number, so such a put is a late duplicate. */
    long horizon;

    /** Its expiry has been reported, and some of its copies are yet to be freed. */
    boolean expiring;

    Lease(long ownerId) {
        this.ownerId = ownerId;
    }

    LogRecord createDurationRecord() {
        return new LogRecord.CopyFreed(ownerId, LogRecord.CopyFreed.DURATION_SEQUENCE_BASE + loggedMillis);
    }

    boolean hasUnreliableCopy() {
        for (HeldCopy copy : copies.values()) {
            if (copy.isUnreliable()) {
                return true;
            }
        }
        return false;
    }
}

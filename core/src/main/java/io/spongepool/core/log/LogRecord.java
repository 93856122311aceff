package io.spongepool.core.log;

import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.protocol.TierBytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of the metadata log. {@code sessionNumber} is the log's short name for a session. */
public sealed interface LogRecord {
    /** The node's identity as an owner, and the number of process starts with it. */
    record Started(long ownerId, int epoch) implements LogRecord {}

    /** The operator's last {@code lend}, {@code reclaim} or {@code drain} command. */
    record LendingChanged(long lendLimitBytes, boolean draining) implements LogRecord {}

    /** Opens a session. {@code writtenBytes} are its counters so far. A repeated record replaces the counters. */
    record SessionOpened(long sessionNumber, SessionDescriptor descriptor, TierBytes writtenBytes)
            implements LogRecord {}

    /** Moves a session to {@code tenant}. A session without this record belongs to its user. */
    record TenantAssigned(long sessionNumber, String tenant) implements LogRecord {}

    record SessionClosed(long sessionNumber) implements LogRecord {}

    /**
     * A chunk's current state. A parity chunk has a negative index. Only stripe members have a checksum, which covers the
     * stored bytes. Without an encoding, those are the plaintext.
     */
    record ChunkState(
            int index,
            int length,
            int checksum,
            Location location,
            @Nullable ChunkEncoding encoding) {
        public ChunkState(int index, int length, int checksum, Location location) {
            this(index, length, checksum, location, null);
        }
    }

    /** Creates the file if necessary, and adds or replaces up to 1,024 chunks: an append or a move. */
    record FileUpdated(long sessionNumber, long fileId, List<ChunkState> chunks, boolean sealed) implements LogRecord {}

    /** Replaces chunks and joins them in stripes, each of which ends with its parity. Only a split has several. */
    record StripeCommitted(long sessionNumber, long fileId, List<ChunkState> members) implements LogRecord {
        public List<List<ChunkState>> listStripes() {
            List<List<ChunkState>> stripes = new ArrayList<>(1);
            int startIndex = 0;
            for (int index = 0; index < members.size(); index++) {
                if (members.get(index).index() < 0) {
                    stripes.add(members.subList(startIndex, index + 1));
                    startIndex = index + 1;
                }
            }
            return stripes;
        }
    }

    record FileDeleted(long sessionNumber, long fileId) implements LogRecord {}

    /** Another node's chunk is on this node's disk. */
    record CopyStored(long ownerId, long sequence, int length, int checksum, long address) implements LogRecord {}

    /** A stored copy has a new slot. */
    record CopyMoved(long ownerId, long sequence, long address) implements LogRecord {}

    record CopyFreed(long ownerId, long sequence) implements LogRecord {
        /**
         * A lease's duration is logged as the release of the copy {@code DURATION_SEQUENCE_BASE + leaseMillis}. No owner
         * reaches these sequence numbers, so earlier releases ignore the record, and the log needs no new version.
         */
        public static final long DURATION_SEQUENCE_BASE = Long.MAX_VALUE - Integer.MAX_VALUE;

        public boolean isLeaseDuration() {
            return sequence > DURATION_SEQUENCE_BASE;
        }
    }
}

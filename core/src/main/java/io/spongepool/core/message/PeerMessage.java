package io.spongepool.core.message;

import io.spongepool.core.api.Payload;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.SessionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages between nodes. Any of them may be lost, delayed, reordered or duplicated. A copy of a chunk is named by
 * its owner's id and a sequence number that the owner never reuses.
 */
public sealed interface PeerMessage {
    /** The longest list of sequence numbers in a message. */
    int MAX_SEQUENCE_COUNT = 32_768;

    /** The longest list of members in a message, and so the largest cluster. */
    int MAX_MEMBER_COUNT = 10_000;

    /** Releases the payload of a message that is dropped. */
    default void release() {}

    /** The answer to the request with the same id, with the sender's current load. */
    sealed interface Reply extends PeerMessage {
        long requestId();

        Load load();
    }

    /** Where a put may be stored. */
    enum PutTarget {
        MEMORY,
        /** In memory only until it is on disk, because it is unlikely to be read. Peer protocol 3 takes it for memory. */
        MEMORY_UNTIL_WRITTEN,
        DISK,
        /**
         * In memory that may be lost at any time, because the chunk is on its owner's disk. The stream is a group of {@link
         * RetainCleanCopies}, and the put has no checksum.
         */
        CLEAN_COPY
    }

    /** A holder's admission decision. */
    enum PutResult {
        STORED_IN_MEMORY,
        /** Never sent. It keeps the codes of the later constants. */
        UNUSED,
        STORED_ON_DISK,
        BUSY,
        FULL
    }

    /** Why a holder returns no data. */
    enum GetError {
        /** The holder does not have the copy and never will. */
        MISSING,
        /** The read failed and may succeed later. */
        RETRY,
        /** The holder's queues are full, which says nothing about the copy. */
        BUSY
    }

    /**
     * Stores a copy, and starts a lease of {@code leaseMillis} if the owner has none. The holder keeps
     * copies with one {@code streamId} adjacent on disk. {@code priority} is the session's {@link Priority}. {@code encrypted}
     * tells the transport that {@code data} is ciphertext.
     */
    record Put(
            long requestId,
            long ownerId,
            long sequence,
            PutTarget target,
            int leaseMillis,
            int checksum,
            long streamId,
            long priority,
            Payload data,
            boolean encrypted)
            implements PeerMessage {
        public Put(
                long requestId,
                long ownerId,
                long sequence,
                PutTarget target,
                int leaseMillis,
                int checksum,
                long streamId,
                long priority,
                Payload data) {
            this(requestId, ownerId, sequence, target, leaseMillis, checksum, streamId, priority, data, false);
        }

        @Override
        public void release() {
            data.release();
        }
    }

    /** {@code service} is null in peer protocol 3, as it is in {@link GetReply}. */
    record PutReply(
            long requestId,
            Load load,
            PutResult result,
            @Nullable DiskService service) implements Reply {
        public PutReply(long requestId, Load load, PutResult result) {
            this(requestId, load, result, DiskService.NONE);
        }
    }

    /**
     * {@code encrypted} says that the copy is ciphertext, which the holder cannot tell. {@code scrambled} asks the transport to
     * send other bytes for it than in any earlier transfer. The reply repeats both. {@code retained} says that the bytes are for
     * a repair, a move or a check, so that a task has yet to read them.
     */
    record Get(
            long requestId,
            long ownerId,
            long sequence,
            int offset,
            int length,
            boolean encrypted,
            boolean scrambled,
            boolean retained)
            implements PeerMessage {
        public Get(long requestId, long ownerId, long sequence, int offset, int length, boolean encrypted) {
            this(requestId, ownerId, sequence, offset, length, encrypted, false, false);
        }

        public Get(long requestId, long ownerId, long sequence, int offset, int length) {
            this(requestId, ownerId, sequence, offset, length, false);
        }

        public boolean isWithin(int copyLength) {
            return offset >= 0 && length > 0 && length <= copyLength - offset;
        }
    }

    record GetReply(
            long requestId,
            Load load,
            Payload data,
            boolean encrypted,
            @Nullable DiskService service,
            boolean scrambled)
            implements Reply {
        public GetReply(long requestId, Load load, Payload data, boolean encrypted, @Nullable DiskService service) {
            this(requestId, load, data, encrypted, service, false);
        }

        public GetReply(long requestId, Load load, Payload data, boolean encrypted) {
            this(requestId, load, data, encrypted, DiskService.NONE);
        }

        public GetReply(long requestId, Load load, Payload data) {
            this(requestId, load, data, false, DiskService.NONE);
        }

        @Override
        public void release() {
            data.release();
        }
    }

    record GetFailure(long requestId, Load load, GetError error) implements Reply {}

    /** Frees copies. The answer is a {@link LoadReply}. */
    record Delete(long requestId, long ownerId, List<Long> sequences) implements PeerMessage {}

    /** Asks for a {@link LoadReply}. */
    record Probe(long requestId) implements PeerMessage {}

    record LoadReply(long requestId, Load load) implements Reply {}

    /**
     * Renews a lease. Every put below {@code horizon} is resolved, and {@code digest} covers the copies from {@code
     * start} up to {@code horizon}. The answer is a {@link LoadReply} if the holder's digest is equal, and otherwise an
     * {@link Inventory}.
     */
    record Renew(long requestId, long ownerId, int leaseMillis, long start, long horizon, long digest)
            implements PeerMessage {
        /** Asks a holder to reserve the positive {@code bytes} for repairs. */
        public static Renew createReserveRequest(long requestId, long ownerId, int leaseMillis, long bytes) {
            return new Renew(requestId, ownerId, leaseMillis, 1, 0, bytes);
        }

        /** Returns the bytes to reserve for repairs, or 0 for a renewal. */
        public long getReserveBytes() {
            return start > horizon ? Math.max(0, digest) : 0;
        }
    }

    /**
     * The held copies from the renewal's start up to {@code end}, exclusive: the reliable ones, those of them that are in
     * memory, and the unreliable ones.
     */
    record Inventory(
            long requestId,
            Load load,
            long end,
            List<Long> sequences,
            List<Long> memorySequences,
            List<Long> unreliableSequences)
            implements Reply {}

    /**
     * Asks an owner to move copies off the sender. Without {@code sequences}, it says that a renewal is overdue. It has no
     * answer; the holder repeats it.
     */
    record Evict(long ownerId, List<Long> sequences) implements PeerMessage {}

    /** Renews the owner's clean copies in the given groups, and frees its others. It has no answer. */
    record RetainCleanCopies(long ownerId, int leaseMillis, List<Long> groupIds) implements PeerMessage {}

    /**
     * Names the copies that one of the owner's sessions is about to read, so that the holder loads the missing ones. Sessions
     * with fewer {@code remainingBytes} to read go first. It has no answer.
     */
    record AnnounceReads(long ownerId, long sessionNumber, long remainingBytes, List<Long> sequences)
            implements PeerMessage {}

    /**
     * Says how long the owner's remaining writes would keep the disks of all its holders busy. It has no answer; the owner
     * repeats it while it writes or waits for its turn.
     *
     * @param priority the highest {@link Priority} of those sessions
     */
    record AnnounceWrites(long ownerId, long writeNanos, long priority) implements PeerMessage {
        public static final long INTERVAL_NANOS = 500_000_000;
    }

    /** Names clean copies that the sender has freed on its own, and their groups. It has no answer. */
    record CleanCopiesLost(long ownerId, List<Long> groupIds, List<Long> sequences) implements PeerMessage {}

    /** A node's periodic report to a tracker. It has no answer. */
    record Report(NodeSummary summary) implements PeerMessage {}

    /** Asks a tracker for up to {@code count} members. */
    record SampleRequest(long requestId, int count) implements PeerMessage {}

    /** {@code tenants} are two of the cluster's, or all if it has fewer. */
    record SampleReply(long requestId, Load load, int memberCount, List<Member> members, List<String> tenants)
            implements Reply {
        public SampleReply(long requestId, Load load, int memberCount, List<Member> members) {
            this(requestId, load, memberCount, members, List.of());
        }
    }

    /** Updates the tenants of the sender's last {@link Report}. If one has a limit, the answer is {@link TenantStates}. */
    record TenantReport(List<TenantUsage> usages) implements PeerMessage {}

    /**
     * The receiver's tenants, as a tracker of {@code memberCount} nodes sees them, of which {@code ownerCount} have a session.
     * It is also sent while a tenant exceeds its share.
     */
    record TenantStates(int memberCount, int ownerCount, List<TenantState> states) implements PeerMessage {}

    /** Has a holder evict copies from its memory. It has no answer; the next renewal shows the result. */
    record ReleaseCopies(long ownerId, List<Long> sequences) implements PeerMessage {}

    record SummaryRequest(long requestId) implements PeerMessage {}

    /** The members that report, and in {@code roster} the others. The roster of a former seed is replaced with null. */
    record SummaryReply(
            long requestId,
            Load load,
            List<NodeSummary> summaries,
            @Nullable Roster roster) implements Reply {}

    /** Has the receiver reconcile with its holders up to {@code sequenceMark}, or allocate a mark if there is none. */
    record HealthRequest(long requestId, long sequenceMark) implements PeerMessage {}

    record HealthReply(long requestId, Load load, Reconciliation reconciliation, HeldChunks held) implements Reply {}

    record SessionsRequest(long requestId) implements PeerMessage {}

    record SessionsReply(long requestId, Load load, List<SessionStatus> sessions) implements Reply {}

    /** Ends one of the receiver's sessions. The answer is a {@link LoadReply}. */
    record EndSession(long requestId, SessionId sessionId) implements PeerMessage {}

    /** Has a tracker forget a silent member. The answer is a {@link LoadReply}. */
    record Dismiss(long requestId, String address) implements PeerMessage {}
}

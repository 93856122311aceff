package io.spongepool.core.holder;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.SequenceDigest;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.HeldChunks;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The leases of all owners: renewal, reconciliation, expiry and recovery. */
final class LeaseTable {
    /** Above the renewal interval of every release, which is at most 5 s. */
    private static final long MAX_REMINDER_DELAY_NANOS = 8 * Durations.SECOND;

    private static final long REMINDER_INTERVAL_NANOS = Durations.SECOND;

    /** Bounds the time for which an expiry occupies the core executor. */
    private static final int MAX_FREES_PER_STEP = 8192;

    final OwnerAddresses ownerAddresses = new OwnerAddresses();

    private final NodeContext context;
    private final HeldCopyStore store;
    private final Map<Long, Lease> leases = new LinkedHashMap<>();

    LeaseTable(NodeContext context, HeldCopyStore store) {
        this.context = context;
        this.store = store;
    }

    Collection<Lease> getLeases() {
        return leases.values();
    }

    @Nullable
    Lease findLease(long ownerId) {
        return leases.get(ownerId);
    }

    @Nullable
    HeldCopy findCopy(long ownerId, long sequence) {
        Lease lease = leases.get(ownerId);
        return lease == null ? null : lease.copies.get(sequence);
    }

    long countCopies() {
        return leases.values().stream().mapToLong(lease -> lease.copies.size()).sum();
    }

    List<HeldChunks.LeaseOwner> listOwners() {
        return leases.values().stream()
                .filter(lease -> !lease.copies.isEmpty())
                .map(lease ->
                        new HeldChunks.LeaseOwner(lease.ownerId, lease.owner == null ? "" : lease.owner.address()))
                .toList();
    }

    Lease renewLease(NodeInfo owner, long ownerId, int leaseMillis) {
        context.ticker.markActive();
        Lease lease = leases.computeIfAbsent(ownerId, Lease::new);
        if (!owner.equals(lease.owner)) {
            ownerAddresses.putAddress(ownerId, owner.address());
        }
        lease.owner = owner;
        extendLease(lease, leaseMillis * Durations.MILLISECOND);
        if (leaseMillis > 0
                && leaseMillis != lease.loggedMillis
                && context.environment.metadataLog().canGrow()) {
            lease.loggedMillis = leaseMillis;
            context.appendRecord(lease.createDurationRecord());
        }
        return lease;
    }

    private void extendLease(Lease lease, long durationNanos) {
        lease.expiryNanos = context.getRunningNanos() + durationNanos;
        lease.expiring = false;
        lease.reminderNanos = context.getRunningNanos() + Math.min(MAX_REMINDER_DELAY_NANOS, durationNanos / 3);
    }

    /** Renews a lease and compares digests. The owner, not the holder, decides what a difference means. */
    PeerMessage reconcile(NodeInfo owner, PeerMessage.Renew renew, Load load) {
        Lease lease = renewLease(owner, renew.ownerId(), renew.leaseMillis());
        lease.horizon = Math.max(lease.horizon, renew.horizon());
        if (renew.start() > renew.horizon()
                || (SequenceDigest.compute(lease.copies, renew.start(), renew.horizon(), HeldCopy::isInMemory)
                                == renew.digest()
                        && !lease.hasUnreliableCopy())) {
            return new PeerMessage.LoadReply(renew.requestId(), load);
        }
        return createInventory(lease, renew, load);
    }

    private static PeerMessage.Inventory createInventory(Lease lease, PeerMessage.Renew renew, Load load) {
        List<HeldCopy> copies = lease.copies.listValues(renew.start(), renew.horizon(), PeerMessage.MAX_SEQUENCE_COUNT);
        long end = copies.size() < PeerMessage.MAX_SEQUENCE_COUNT
                ? renew.horizon()
                : copies.get(copies.size() - 1).sequence + 1;
        return new PeerMessage.Inventory(
                renew.requestId(),
                load,
                end,
                listSequences(copies, copy -> !copy.isUnreliable()),
                listSequences(copies, copy -> !copy.isUnreliable() && copy.isInMemory()),
                listSequences(copies, HeldCopy::isUnreliable));
    }

    private static List<Long> listSequences(List<HeldCopy> copies, Predicate<HeldCopy> filter) {
        return copies.stream().filter(filter).map(copy -> copy.sequence).toList();
    }

    void onWriteBackFailure(Set<Long> addresses) {
        for (Lease lease : leases.values()) {
            for (HeldCopy copy : lease.copies.values()) {
                copy.writeBackFailed |= copy.isStored() && addresses.contains(copy.address);
            }
        }
    }

    void expireLeases() {
        for (Iterator<Lease> iterator = leases.values().iterator(); iterator.hasNext(); ) {
            Lease lease = iterator.next();
            if (lease.expiryNanos >= context.getRunningNanos()) {
                remindOwnerIfOverdue(lease);
                continue;
            }
            if (!lease.copies.isEmpty() && !lease.expiring) {
                lease.expiring = true;
                context.metrics.increment(Metric.EXPIRED_LEASES_TOTAL);
                String owner = lease.owner == null ? Long.toHexString(lease.ownerId) : lease.owner.address();
                context.environment
                        .eventLog()
                        .warn("The lease of owner " + owner + " expired; freeing " + lease.copies.size() + " chunks");
                freeCopies(lease);
            }
            if (lease.copies.isEmpty()) {
                iterator.remove();
                ownerAddresses.removeAddress(lease.ownerId);
            }
        }
    }

    /** A renewal ends the steps, and its owner then repairs the copies that are gone. */
    private void freeCopies(Lease lease) {
        if (lease.expiring) {
            lease.copies.values().stream().limit(MAX_FREES_PER_STEP).toList().forEach(store::free);
            if (!lease.copies.isEmpty()) {
                context.schedule(Durations.MILLISECOND, () -> freeCopies(lease));
            }
        }
    }

    /**
     * The owner may be unable to dial this node, or know it under a previous identity. The message opens a connection from
     * this side, and does not extend the lease.
     */
    private void remindOwnerIfOverdue(Lease lease) {
        String address = ownerAddresses.findAddress(lease.ownerId);
        if (address != null && !lease.copies.isEmpty() && lease.reminderNanos <= context.getRunningNanos()) {
            lease.reminderNanos = context.getRunningNanos() + REMINDER_INTERVAL_NANOS;
            sendReminder(address, lease.ownerId);
        }
    }

    void sendReminder(String address, long ownerId) {
        context.environment.network().send(address, new PeerMessage.Evict(ownerId, List.of()));
    }

    /** Returns the owners of copies whose first renewal since this node's start is overdue. */
    Set<Long> listMissingOwnerIds() {
        return leases.values().stream()
                .filter(lease -> lease.owner == null
                        && !lease.copies.isEmpty()
                        && context.getRunningNanos() > MAX_REMINDER_DELAY_NANOS)
                .map(lease -> lease.ownerId)
                .collect(Collectors.toSet());
    }

    void replay(LogRecord record) {
        if (record instanceof LogRecord.CopyStored stored) {
            Lease lease = leases.computeIfAbsent(stored.ownerId(), Lease::new);
            HeldCopy copy = new HeldCopy(lease, stored.sequence(), stored.length(), stored.checksum());
            copy.address = stored.address();
            lease.copies.put(copy.sequence, copy);
        } else if (record instanceof LogRecord.CopyFreed freed) {
            Lease lease = leases.computeIfAbsent(freed.ownerId(), Lease::new);
            if (freed.isLeaseDuration()) {
                lease.loggedMillis = (int) (freed.sequence() - LogRecord.CopyFreed.DURATION_SEQUENCE_BASE);
            } else {
                lease.copies.remove(freed.sequence());
            }
        }
    }

    void finishRecovery() {
        ownerAddresses.retainOwners(leases.keySet());
        for (Lease lease : leases.values()) {
            long durationNanos = lease.loggedMillis > 0
                    ? lease.loggedMillis * Durations.MILLISECOND
                    : context.settings.getLeaseDuration().toNanos();
            extendLease(lease, durationNanos);
            lease.copies.values().removeIf(copy -> !store.restore(copy));
        }
    }
}

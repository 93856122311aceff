package io.spongepool.core.owner.ledger;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.peer.DeleteBatcher;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Renews the lease on each holder, and reconciles the holder's copies with the committed ones. */
public final class LeaseRenewer {
    private static final int RENEWALS_PER_LEASE = 9;

    /** The default lease of 45 s covers this interval, an outage of 40 s, and 2 s to connect again. */
    private static final long MAX_INTERVAL_NANOS = 3 * Durations.SECOND;

    /** The ids of {@link RequestTable} are not negative, and the network uses -1. */
    private static final long IGNORED_REQUEST_ID = -2;

    private final NodeContext context;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final CopyLedger ledger;
    private final DeleteBatcher deletes;

    public LeaseRenewer(
            NodeContext context,
            HolderTable holders,
            OwnerIdentity identity,
            CopyLedger ledger,
            DeleteBatcher deletes) {
        this.context = context;
        this.holders = holders;
        this.identity = identity;
        this.ledger = ledger;
        this.deletes = deletes;
    }

    public static int getLeaseMillis(CoreSettings settings) {
        return (int) Math.min(Integer.MAX_VALUE, settings.getLeaseDuration().toMillis());
    }

    /** Returns a renewal for which the holder compares no copies, and whose reply is ignored. */
    public static PeerMessage createPlainRenewal(long ownerId, int leaseMillis) {
        return new PeerMessage.Renew(IGNORED_REQUEST_ID, ownerId, leaseMillis, 1, 0, 0);
    }

    static long getIntervalNanos(CoreSettings settings) {
        return Math.min(MAX_INTERVAL_NANOS, settings.getLeaseDuration().toNanos() / RENEWALS_PER_LEASE);
    }

    public void onTick() {
        long intervalNanos = getIntervalNanos(context.settings);
        long now = context.getNanos();
        // A holder that stays unreachable may have returned under another address, which a sample has supplied.
        boolean searching = holders.getHolders().stream()
                .anyMatch(holder -> holder.isUnreachableFor(RequestTable.CONTROL_TIMEOUT_NANOS, context)
                        && !holder.getLease().getCopies().isEmpty());
        for (RemoteHolder holder : holders.getHolders()) {
            if (searching) {
                holder.getLease().requestFirstReconciliation();
            }
            if (holder.getLease().isRenewalDue(now, intervalNanos)) {
                holder.getLease().startRenewal(now, identity.peekSequence());
                renewLease(holder, 0);
            } else if (holder.getLease().tryStartRepeat(now)) {
                // Any short interruption of a partition must renew the lease, without waiting for a timeout.
                context.send(
                        holder.getNode(), createPlainRenewal(identity.getOwnerId(), getLeaseMillis(context.settings)));
            }
        }
    }

    private void renewLease(RemoteHolder holder, long start) {
        // A copy at or above the oldest unresolved put may be about to be committed, so it is not compared.
        long horizon = holder.getLease().getResolvedSequenceLimit(identity.peekSequence());
        long digest = holder.getLease().computeDigest(start, horizon);

        holders.sendRequest(
                holder,
                id -> new PeerMessage.Renew(
                        id, identity.getOwnerId(), getLeaseMillis(context.settings), start, horizon, digest),
                RequestTable.CONTROL_TIMEOUT_NANOS,
                reply -> {
                    if (reply == null) {
                        // After a whole lease without contact, expiry frees what is left.
                        holder.getLease()
                                .failRenewal(holder.isUnreachableFor(
                                        context.settings.getLeaseDuration().toNanos(), context));
                        return;
                    }
                    if (reply instanceof PeerMessage.Inventory inventory
                            && inventory.end() > start
                            && inventory.end() <= horizon) {
                        reconcileInventory(holder, start, inventory);
                        if (inventory.end() < horizon) {
                            renewLease(holder, inventory.end());
                            return;
                        }
                    }
                    holder.getLease().finishRenewal();
                });
    }

    private void reconcileInventory(RemoteHolder holder, long start, PeerMessage.Inventory inventory) {
        Set<Long> heldSequences = new HashSet<>(inventory.sequences());
        Set<Long> memorySequences = new HashSet<>(inventory.memorySequences());
        // This comes first, so that an unreliable copy that changes its holder is marked as damaged below.
        Stream.concat(inventory.sequences().stream(), inventory.unreliableSequences().stream())
                .filter(sequence -> !holder.getLease().getCopies().containsKey(sequence))
                .forEach(sequence -> resolveExtraCopy(holder, sequence, memorySequences.contains(sequence)));
        for (Chunk chunk : holder.getLease().getCopies().listValues(start, inventory.end(), Integer.MAX_VALUE)) {
            long sequence = chunk.getSequence();
            if (!heldSequences.contains(sequence)) {
                ledger.markDamaged(chunk, chunk.getLocation());
            } else if (chunk.isInRemoteMemory() != memorySequences.contains(sequence)) {
                holder.getLease().removeCopy(sequence);
                ledger.commitInPlace(chunk, new Location.Remote(holder.getNode(), sequence, !chunk.isInRemoteMemory()));
                holder.getLease().addCopy(sequence, chunk);
            }
        }
    }

    /** Each sequence number is sent to one holder only, so a holder that has another's copy is that holder. */
    private void resolveExtraCopy(RemoteHolder holder, long sequence, boolean inMemory) {
        for (RemoteHolder previous : holders.getHolders()) {
            Chunk chunk = previous.getLease().getCopies().get(sequence);
            if (chunk != null) {
                ledger.changeHolder(chunk, new Location.Remote(holder.getNode(), sequence, inMemory));
                return;
            }
            if (previous != holder && previous.getLease().isUnresolved(sequence)) {
                holder.getLease().markUnreconciled();
                return;
            }
        }
        deletes.deleteCopy(holder, sequence);
    }
}

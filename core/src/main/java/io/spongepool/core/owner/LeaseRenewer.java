package io.spongepool.core.owner;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.SequenceDigest;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.PeerMessage;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/** Renews the lease on each holder, and reconciles the holder's copies with the committed ones. */
final class LeaseRenewer {
    private static final int RENEWALS_PER_LEASE = 9;
    private static final long MAX_INTERVAL_NANOS = 5 * Durations.SECOND;

    private final NodeContext context;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final CopyLedger ledger;

    LeaseRenewer(NodeContext context, HolderTable holders, OwnerIdentity identity, CopyLedger ledger) {
        this.context = context;
        this.holders = holders;
        this.identity = identity;
        this.ledger = ledger;
    }

    static int getLeaseMillis(CoreSettings settings) {
        return (int) Math.min(Integer.MAX_VALUE, settings.getLeaseDuration().toMillis());
    }

    void onTick() {
        long intervalNanos =
                Math.min(MAX_INTERVAL_NANOS, context.settings.getLeaseDuration().toNanos() / RENEWALS_PER_LEASE);
        long now = context.getNanos();
        for (RemoteHolder holder : holders.getHolders()) {
            if (!holder.renewing
                    && (holder.unreconciled || !holder.copies.isEmpty())
                    && now - holder.lastRenewalNanos >= intervalNanos) {
                holder.lastRenewalNanos = now;
                holder.unreconciled = !holder.unresolvedSequences.isEmpty();
                renewLease(holder, 0);
            }
        }
    }

    private void renewLease(RemoteHolder holder, long start) {
        // A copy at or above the oldest unresolved put may be about to be committed, so it is not compared.
        long horizon =
                holder.unresolvedSequences.isEmpty() ? identity.peekSequence() : holder.unresolvedSequences.first();
        long digest = SequenceDigest.compute(holder.copies, start, horizon, Chunk::isOwnerBacked);
        holder.renewing = true;
        holders.sendRequest(
                holder,
                id -> new PeerMessage.Renew(
                        id, identity.getOwnerId(), getLeaseMillis(context.settings), start, horizon, digest),
                RequestTable.CONTROL_TIMEOUT_NANOS,
                reply -> {
                    holder.renewing = false;
                    if (reply instanceof PeerMessage.Inventory inventory
                            && inventory.end() > start
                            && inventory.end() <= horizon) {
                        reconcileInventory(holder, start, inventory);
                        if (inventory.end() < horizon) {
                            renewLease(holder, inventory.end());
                        }
                    } else if (reply == null) {
                        // After a whole lease without contact, expiry frees what is left.
                        holder.unreconciled = !holder.isUnreachableFor(
                                context.settings.getLeaseDuration().toNanos(), context);
                    }
                });
    }

    private void reconcileInventory(RemoteHolder holder, long start, PeerMessage.Inventory inventory) {
        Set<Long> heldSequences = new HashSet<>(inventory.sequences());
        Set<Long> ownerBackedSequences = new HashSet<>(inventory.ownerBackedSequences());
        new TreeMap<>(holder.copies.subMap(start, inventory.end())).forEach((sequence, chunk) -> {
            if (!heldSequences.contains(sequence)) {
                ledger.markDamaged(chunk, chunk.location);
            } else if (chunk.isOwnerBacked() && !chunk.damaged && !ownerBackedSequences.contains(sequence)) {
                ledger.commitInPlace(chunk, new Location.Remote(holder.node, sequence, false, false));
            }
        });
        for (long sequence : inventory.sequences()) {
            if (!holder.copies.containsKey(sequence)) {
                ledger.deleteRemoteCopy(holder, sequence);
            }
        }
    }
}

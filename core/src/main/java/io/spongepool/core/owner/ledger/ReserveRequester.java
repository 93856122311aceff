package io.spongepool.core.owner.ledger;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.RepairReserve;
import java.util.List;

/** Reserves the space for this owner's pending repairs: on its own disks, and what does not fit there on its holders. */
public final class ReserveRequester {
    /** Each stripe excludes some machines, so the repaired chunks are not spread evenly. */
    private static final int SHARE_FACTOR = 2;

    private final NodeContext context;
    private final Capacity capacity;
    private final RepairReserve reserve;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private long lastRequestNanos = Durations.NEVER;

    public ReserveRequester(
            NodeContext context,
            Capacity capacity,
            RepairReserve reserve,
            HolderTable holders,
            OwnerIdentity identity) {
        this.context = context;
        this.capacity = capacity;
        this.reserve = reserve;
        this.holders = holders;
        this.identity = identity;
    }

    /** Call it at least every {@link RepairReserve#REQUEST_INTERVAL_NANOS}, since the holders forget a request. */
    void reserveSpace(long repairableBytes) {
        reserve.setLocalBytes(repairableBytes);
        long remoteBytes = repairableBytes - capacity.getRepairDiskBytes();
        if (remoteBytes <= 0 || context.getNanos() - lastRequestNanos < RepairReserve.REQUEST_INTERVAL_NANOS / 2) {
            return;
        }
        lastRequestNanos = context.getNanos();
        List<RemoteHolder> candidates = holders.getHolders().stream()
                .filter(holder -> holder.isAnswering() && holder.getLoad().getFreeBytes() > 0)
                .toList();
        for (RemoteHolder holder : candidates) {
            long shareBytes = Math.min(
                    remoteBytes, SHARE_FACTOR * remoteBytes / candidates.size() + context.settings.getChunkBytes());
            holders.sendRequest(
                    holder,
                    id -> PeerMessage.Renew.createReserveRequest(
                            id, identity.getOwnerId(), LeaseRenewer.getLeaseMillis(context.settings), shareBytes),
                    RequestTable.CONTROL_TIMEOUT_NANOS,
                    reply -> {});
        }
    }
}

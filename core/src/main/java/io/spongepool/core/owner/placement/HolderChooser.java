package io.spongepool.core.owner.placement;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.WeightedDraw;
import io.spongepool.core.owner.peer.RemoteHolder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Chooses among the holders whose cost for a chunk is near the lowest. See journal/holder-choice.md. */
final class HolderChooser {
    /** The cost of a later read from disk, in percent of congestion. */
    private static final int DISK_READ_COST = 30;

    /** Loads are stale, so the cheapest holder would be the same one for every owner. */
    private static final int COST_TOLERANCE = 20;

    /** Exceeds every congestion. */
    private static final long LAST_RESORT_COST = 1L << Integer.SIZE;

    /** What a chunk needs. Parity is rarely read, so it takes a disk tier before data does. */
    record Request(int slotBytes, boolean memoryAllowed, boolean parity) {
        boolean fitsMemoryOf(RemoteHolder holder) {
            return memoryAllowed && holder.getFreeMemoryBytes() >= slotBytes;
        }

        boolean fits(RemoteHolder holder) {
            return fitsMemoryOf(holder) || holder.getFreeDiskBytes() >= slotBytes;
        }
    }

    private final NodeContext context;

    HolderChooser(NodeContext context) {
        this.context = context;
    }

    /** Chooses among {@code holders}, which all fit {@code request}. Returns null while the cheap ones are occupied. */
    @Nullable
    RemoteHolder chooseHolder(List<RemoteHolder> holders, Request request) {
        long minCost = Long.MAX_VALUE;
        for (RemoteHolder holder : holders) {
            minCost = Math.min(minCost, getCost(holder, request));
        }
        List<RemoteHolder> candidates = new ArrayList<>();
        List<RemoteHolder> sameRack = new ArrayList<>();
        for (RemoteHolder holder : holders) {
            if (getCost(holder, request) <= minCost + COST_TOLERANCE
                    && holder.isWindowOpen(request.slotBytes(), context.getNanos())) {
                (holder.getNode().rack().equals(context.self.rack()) ? sameRack : candidates).add(holder);
            }
        }
        List<RemoteHolder> preferred = sameRack.isEmpty() ? candidates : sameRack;
        if (preferred.isEmpty()) {
            return null;
        }
        ToLongFunction<RemoteHolder> weight = holder -> Math.max(
                1,
                Math.min(
                        holder.getBurstBytes(),
                        request.fitsMemoryOf(holder) ? holder.getFreeMemoryBytes() : Long.MAX_VALUE));
        RemoteHolder first = drawWeighted(preferred, weight);
        RemoteHolder second = drawWeighted(preferred, weight);
        return isBetter(first, second, weight) ? first : second;
    }

    private long getCost(RemoteHolder holder, Request request) {
        long diskCost = context.settings.isTierOrderStrict()
                ? LAST_RESORT_COST
                : (request.parity() ? COST_TOLERANCE + 1 : DISK_READ_COST);
        return holder.getLoad().congestionPercent()
                + (request.fitsMemoryOf(holder) ? 0 : diskCost)
                + (holder.isDiskBusy() ? LAST_RESORT_COST : 0);
    }

    private static boolean isBetter(RemoteHolder first, RemoteHolder second, ToLongFunction<RemoteHolder> weight) {
        if (first.getPutBytes() != second.getPutBytes()) {
            return first.getPutBytes() < second.getPutBytes();
        }
        if (first.isFullerThan(second) || second.isFullerThan(first)) {
            return second.isFullerThan(first);
        }
        // A holder divides its inbound budget among its active owners, so a larger window means less competition.
        if (first.getLoad().windowBytes() != second.getLoad().windowBytes()) {
            return first.getLoad().windowBytes() > second.getLoad().windowBytes();
        }
        return weight.applyAsLong(first) >= weight.applyAsLong(second);
    }

    private RemoteHolder drawWeighted(List<RemoteHolder> candidates, ToLongFunction<RemoteHolder> weight) {
        return WeightedDraw.draw(context.environment.random(), candidates, weight);
    }
}

package io.spongepool.core.owner.placement;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.common.WeightedDraw;
import io.spongepool.core.message.PutBatches;
import io.spongepool.core.owner.peer.RemoteHolder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Chooses among the holders whose cost for a chunk is near the lowest. See journal/design/holder-choice.md. */
final class HolderChooser {
    /** Loads are stale, so the cheapest holder would be the same one for every owner. */
    private static final int COST_TOLERANCE = 20;

    /** Exceeds every congestion. */
    private static final long LAST_RESORT_COST = 1L << Integer.SIZE;

    /** What a chunk needs. */
    record Request(int slotBytes, boolean memoryAllowed) {
        boolean fitsMemoryOf(RemoteHolder holder) {
            return memoryAllowed && holder.getFreeMemoryBytes() >= slotBytes;
        }

        boolean fits(RemoteHolder holder) {
            return fitsMemoryOf(holder) || holder.getFreeDiskBytes() >= slotBytes;
        }
    }

    private final NodeContext context;
    /** The bytes for which the current task has chosen each holder. */
    private final Map<RemoteHolder, Integer> batchBytesByHolder = new HashMap<>();

    private final Trigger batchEnd;
    /** On a slow link, the CPU time matters less than spreading a file's consecutive chunks over the holders. */
    private final long maxBatchBytes;

    HolderChooser(NodeContext context) {
        this.context = context;
        this.maxBatchBytes = Math.min(
                PutBatches.MAX_BYTES,
                Durations.getBytesIn(StripeWindow.BATCH_NANOS, context.settings.getLinkBytesPerSecond())
                        / context.settings.getStripeWidth());
        this.batchEnd = new Trigger(context.environment.scheduler(), batchBytesByHolder::clear);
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
        if (!preferred.stream().allMatch(candidate -> candidate.getPutWindow().isLate())) {
            preferred.removeIf(candidate -> candidate.getPutWindow().isLate());
        }
        RemoteHolder holder = findOpenBatch(preferred, request);
        holder = holder != null ? holder : drawHolder(preferred, request);
        batchBytesByHolder.merge(holder, request.slotBytes(), Integer::sum);
        batchEnd.request();
        return holder;
    }

    /** Only a put to memory joins a batch. An open window means that it waits for no disk. See {@link PutBatches}. */
    private @Nullable RemoteHolder findOpenBatch(List<RemoteHolder> holders, Request request) {
        for (RemoteHolder holder : holders) {
            Integer batchBytes = batchBytesByHolder.get(holder);
            if (batchBytes != null
                    && batchBytes + request.slotBytes() <= maxBatchBytes
                    && request.fitsMemoryOf(holder)) {
                return holder;
            }
        }
        return null;
    }

    private RemoteHolder drawHolder(List<RemoteHolder> preferred, Request request) {
        ToLongFunction<RemoteHolder> weight = holder -> Math.max(
                1,
                Math.min(
                        holder.getBurstBytes(),
                        request.fitsMemoryOf(holder) ? holder.getFreeMemoryBytes() : Long.MAX_VALUE));
        RemoteHolder first = drawWeighted(preferred, weight);
        RemoteHolder second = drawWeighted(preferred, weight);
        if (first.getPutBytes() != second.getPutBytes()) {
            return first.getPutBytes() < second.getPutBytes() ? first : second;
        }
        return first.isFullerThan(second) ? second : first;
    }

    private long getCost(RemoteHolder holder, Request request) {
        // A disk tier is drawn only if it is less congested than every holder with memory.
        long diskCost = context.settings.isTierOrderStrict() ? LAST_RESORT_COST : COST_TOLERANCE + 1;
        return holder.getLoad().congestionPercent()
                + (request.fitsMemoryOf(holder) ? 0 : diskCost)
                + (holder.isDiskBusy() ? LAST_RESORT_COST : 0);
    }

    private RemoteHolder drawWeighted(List<RemoteHolder> candidates, ToLongFunction<RemoteHolder> weight) {
        return WeightedDraw.draw(context.environment.random(), candidates, weight);
    }
}

package io.spongepool.core.owner.placement;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.WeightedDraw;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.PeerMessage.PutTarget;
import io.spongepool.core.owner.peer.RemoteHolder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Chooses the holder that is expected to store a chunk and return it soonest. See journal/holder-choice.md. */
final class HolderChooser {
    /** Above this wait, an owner sends a holder only one chunk at a time. */
    private static final long SHORT_WAIT_NANOS = 60 * Durations.MILLISECOND;
    /** Above this wait, an owner waits for a newer load. */
    private static final long LONG_WAIT_NANOS = 600 * Durations.MILLISECOND;
    /** A put to disk costs a later read, so it is worth a wait of this long for memory. */
    private static final long READ_BACK_NANOS = 200 * Durations.MILLISECOND;

    private record Offer(RemoteHolder holder, PutTarget target, long waitNanos) {
        long getCostNanos() {
            return waitNanos + (target == PutTarget.DISK ? READ_BACK_NANOS : 0);
        }
    }

    /**
     * What a chunk needs.
     *
     * @param busyAllowed whether the chunk may go to disks that their own node needs
     */
    record Request(int slotBytes, boolean memoryAllowed, boolean busyAllowed) {
        boolean fitsMemoryOf(RemoteHolder holder) {
            return memoryAllowed
                    && holder.getFreeMemoryBytes() >= slotBytes
                    && (holder.getBurstBytes() >= slotBytes || busyAllowed || !holder.isDiskBusy());
        }

        boolean fitsDiskOf(RemoteHolder holder) {
            return holder.getFreeDiskBytes() >= slotBytes && (busyAllowed || !holder.isDiskBusy());
        }
    }

    private final NodeContext context;

    HolderChooser(NodeContext context) {
        this.context = context;
    }

    /** Chooses among the holders that can put the chunk in memory without waiting for their disks. */
    Destination chooseImmediateMemory(List<RemoteHolder> holders, Request request) {
        List<RemoteHolder> candidates = filter(
                holders, holder -> request.fitsMemoryOf(holder) && holder.getBurstBytes() >= request.slotBytes());
        if (candidates.isEmpty()) {
            return Destination.Local.NO_SPACE;
        }
        candidates.removeIf(holder -> !holder.isWindowOpen(request.slotBytes(), context.getNanos()));
        if (candidates.isEmpty()) {
            return Destination.Local.WAIT;
        }
        List<RemoteHolder> sameRack =
                filter(candidates, holder -> holder.getNode().rack().equals(context.self.rack()));
        List<RemoteHolder> preferred = sameRack.isEmpty() ? candidates : sameRack;
        ToLongFunction<RemoteHolder> weight = holder -> Math.min(holder.getFreeMemoryBytes(), holder.getBurstBytes());
        RemoteHolder first = drawWeighted(preferred, weight);
        RemoteHolder second = drawWeighted(preferred, weight);
        return new Destination.Remote(isBetter(first, second, weight) ? first : second, PutTarget.MEMORY);
    }

    /** Chooses among all holders with space, when their disks limit the rate. */
    Destination chooseQueue(List<RemoteHolder> holders, Request request) {
        boolean memoryOnly =
                context.settings.isTierOrderStrict() && holders.stream().anyMatch(request::fitsMemoryOf);
        List<Offer> offers = new ArrayList<>(holders.size());
        boolean hasSpace = false;
        for (RemoteHolder holder : holders) {
            boolean inMemory = request.fitsMemoryOf(holder);
            if (inMemory || (!memoryOnly && request.fitsDiskOf(holder))) {
                hasSpace = true;
                Offer offer =
                        new Offer(holder, inMemory ? PutTarget.MEMORY : PutTarget.DISK, getWaitNanos(holder, inMemory));
                if (holder.isWindowOpen(request.slotBytes(), context.getNanos())
                        && offer.waitNanos() <= (holder.getPutBytes() > 0 ? SHORT_WAIT_NANOS : LONG_WAIT_NANOS)) {
                    offers.add(offer);
                }
            }
        }
        if (offers.isEmpty()) {
            return hasSpace ? Destination.Local.WAIT : Destination.Local.NO_SPACE;
        }
        // Loads are stale, so the best of all would be the same holder for every owner.
        ToLongFunction<Offer> weight = offer -> 1 + 1000 * Durations.SECOND / (SHORT_WAIT_NANOS + offer.getCostNanos());
        Offer first = drawWeighted(offers, weight);
        Offer second = drawWeighted(offers, weight);
        Offer best = first.getCostNanos() <= second.getCostNanos() ? first : second;
        return new Destination.Remote(best.holder(), best.target());
    }

    private static long getWaitNanos(RemoteHolder holder, boolean inMemory) {
        Load load = holder.getLoad();
        if (holder.isDiskBusy()) {
            return LONG_WAIT_NANOS;
        }
        return inMemory
                ? Durations.getTransferNanos(Math.max(0, -holder.getBurstBytes()), load.diskBytesPerSecond())
                : load.diskQueueMillis() * Durations.MILLISECOND
                        + Durations.getTransferNanos(holder.getPutBytes(), load.diskBytesPerSecond());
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

    private <T> T drawWeighted(List<T> candidates, ToLongFunction<T> weight) {
        return WeightedDraw.draw(context.environment.random(), candidates, weight);
    }

    private static List<RemoteHolder> filter(List<RemoteHolder> holders, Predicate<RemoteHolder> predicate) {
        List<RemoteHolder> matches = new ArrayList<>(holders);
        matches.removeIf(predicate.negate());
        return matches;
    }
}

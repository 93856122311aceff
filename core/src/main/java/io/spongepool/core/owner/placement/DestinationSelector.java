package io.spongepool.core.owner.placement;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage.PutTarget;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.Stripe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Chooses the nearest tier with room for a chunk, and a holder within a remote tier. */
public final class DestinationSelector {
    /** A holder's disk queue above which an owner sends it only one chunk at a time. */
    private static final int SHORT_DISK_QUEUE_MILLIS = 60;

    /** A holder's disk queue above which an owner waits for a newer load. */
    private static final int LONG_DISK_QUEUE_MILLIS = 600;

    private static final int SLOW_DISK_RATE_RATIO = 4;

    /**
     * Counts of distinct machines in the working set, each capped at the size of a full stripe.
     *
     * @param lenderCount machines that lend memory, even if it is full
     * @param memoryCount machines with free memory
     * @param usableCount machines with free memory or a usable disk
     */
    record MachineCounts(int lenderCount, int memoryCount, int usableCount) {}

    /** This owner's unfinished writes to its own disks. */
    private final ByteCounter diskQueueBytes = new ByteCounter("local disk queue");

    private final NodeContext context;
    private final Capacity capacity;
    private final WorkingSet workingSet;

    public DestinationSelector(NodeContext context, Capacity capacity, WorkingSet workingSet) {
        this.context = context;
        this.capacity = capacity;
        this.workingSet = workingSet;
    }

    public ByteCounter getDiskQueueBytes() {
        return diskQueueBytes;
    }

    MachineCounts countMachines(int slotBytes, boolean memoryAllowed) {
        workingSet.markActive();
        int maxCount = Math.min(context.settings.getStripeWidth(), workingSet.getMaxStripeWidth()) + 1;
        long now = context.getNanos();
        boolean ownerCanBack = canBack(slotBytes);
        boolean localSpace = hasLocalDiskSpace(slotBytes);
        Set<String> lenders = new HashSet<>();
        Set<String> withMemory = new HashSet<>();
        Set<String> usable = new HashSet<>();
        for (RemoteHolder holder : workingSet.getMembers()) {
            if (holder.isSuspect(now)) {
                continue;
            }
            String machine = holder.getNode().machineId();
            boolean hasMemory = memoryAllowed && holder.getFreeMemoryBytes(ownerCanBack) >= slotBytes;
            if (hasMemory && withMemory.add(machine) && withMemory.size() == maxCount) {
                return new MachineCounts(maxCount, maxCount, maxCount);
            }
            if (holder.getLoad().lendLimitBytes() >= slotBytes) {
                lenders.add(machine);
            }
            if (hasMemory || isDiskUsable(holder, slotBytes, localSpace)) {
                usable.add(machine);
            }
        }
        return new MachineCounts(
                Math.min(maxCount, lenders.size()), withMemory.size(), Math.min(maxCount, usable.size()));
    }

    /** Returns whether {@code holder} reports space, however busy it is. Unanswered puts may never occupy any. */
    boolean hasSpace(RemoteHolder holder, int slotBytes) {
        return holder.getReportedMemoryBytes(canBack(slotBytes)) >= slotBytes
                || holder.getLoad().diskFreeBytes() >= slotBytes;
    }

    boolean hasLocalDiskSpace(int slotBytes) {
        return capacity.getDiskFreeBytes() >= slotBytes;
    }

    /** Returns whether the local disks can take another write now, and otherwise reserves them for this node. */
    boolean checkLocalDiskQueue(long pendingBytes) {
        boolean open = diskQueueBytes.get() + pendingBytes < capacity.getDiskQueueLimitBytes();
        if (!open) {
            capacity.recordDiskSaturation();
        }
        return open;
    }

    /** Returns whether the link is so much faster than the local disks that a spill gains from other nodes' disks. */
    boolean hasSlowLocalDisks() {
        return !context.settings.isTierOrderStrict()
                && context.environment.disk().getWriteBytesPerSecond()
                        < context.settings.getLinkBytesPerSecond() / SLOW_DISK_RATE_RATIO;
    }

    public Destination selectDestination(Chunk chunk, Move.Purpose purpose) {
        int slotBytes = chunk.getSlotBytes();
        boolean memoryAllowed = chunk.getFile().getSession().isWithinQuota(context.settings, slotBytes);
        Destination destination = selectWithin(chunk, purpose, memoryAllowed);
        // A quota pushes data to disk, but never refuses it.
        return destination == Destination.Local.NO_SPACE && !memoryAllowed
                ? selectWithin(chunk, purpose, true)
                : destination;
    }

    private Destination selectWithin(Chunk chunk, Move.Purpose purpose, boolean memoryAllowed) {
        int slotBytes = chunk.getSlotBytes();
        boolean eviction = purpose == Move.Purpose.EVICTION;
        boolean localSpace =
                chunk.isOwnerBacked() ? capacity.getDiskAvailableBytes() >= slotBytes : hasLocalDiskSpace(slotBytes);
        boolean localMemory = memoryAllowed && capacity.getPoolFreeBytes() >= slotBytes;
        if (purpose == Move.Purpose.COMPACTION) {
            return localMemory ? Destination.Local.MEMORY : Destination.Local.NO_SPACE;
        }

        List<RemoteHolder> eligible = listEligibleHolders(chunk);
        Destination remoteMemory = memoryAllowed ? selectRemoteMemory(eligible, slotBytes) : Destination.Local.NO_SPACE;
        if (remoteMemory instanceof Destination.Remote || (remoteMemory == Destination.Local.WAIT && !eviction)) {
            return remoteMemory;
        }
        boolean avoidLocalDisk = !eviction
                && !context.settings.isTierOrderStrict()
                && context.environment.disk().isContended();
        // Slow disks take only their share of the node's own stripes, so that they do not limit the reads.
        boolean shareReached =
                !eviction && hasSlowLocalDisks() && diskQueueBytes.get() + capacity.inboundDiskQueue.get() > 0;
        boolean localOpen = localSpace && (purpose == Move.Purpose.LOCAL_PLACEMENT || checkLocalDiskQueue(0));
        if (localOpen && !avoidLocalDisk && !shareReached) {
            return Destination.Local.DISK;
        }
        if (localSpace && !eviction && context.settings.isTierOrderStrict()) {
            return Destination.Local.WAIT;
        }
        Destination remoteDisk = selectRemoteDisk(eligible, slotBytes, localSpace);
        if (remoteDisk instanceof Destination.Remote) {
            return remoteDisk;
        }
        if (localOpen && !(shareReached && remoteDisk == Destination.Local.WAIT)) {
            return Destination.Local.DISK;
        }
        if (localSpace || remoteMemory == Destination.Local.WAIT || remoteDisk == Destination.Local.WAIT) {
            return Destination.Local.WAIT;
        }
        return localMemory ? Destination.Local.MEMORY : Destination.Local.NO_SPACE;
    }

    private List<RemoteHolder> listEligibleHolders(Chunk chunk) {
        List<RemoteHolder> eligible = new ArrayList<>();
        Stripe stripe = chunk.getStripe();
        if (stripe == null) {
            return eligible;
        }
        workingSet.markActive();
        Set<String> occupiedMachines = stripe.getOccupiedMachines(chunk);
        if (chunk.getMove() != null) {
            occupiedMachines.addAll(chunk.getMove().getDestinationMachines());
        }
        NodeInfo source =
                chunk.getLocation() instanceof Location.Remote remote && !chunk.isDamaged() ? remote.holder() : null;
        long now = context.getNanos();
        for (RemoteHolder holder : workingSet.getMembers()) {
            if (!holder.isSuspect(now)
                    && !occupiedMachines.contains(holder.getNode().machineId())
                    && !holder.getNode().equals(source)) {
                eligible.add(holder);
            }
        }
        return eligible;
    }

    private Destination selectRemoteMemory(List<RemoteHolder> eligible, int slotBytes) {
        boolean ownerCanBack = canBack(slotBytes);
        long now = context.getNanos();
        List<RemoteHolder> candidates =
                filter(eligible, holder -> holder.getFreeMemoryBytes(ownerCanBack) >= slotBytes);
        if (candidates.isEmpty()) {
            return Destination.Local.NO_SPACE;
        }
        candidates.removeIf(holder -> !holder.isWindowOpen(slotBytes, now));
        if (candidates.isEmpty()) {
            return Destination.Local.WAIT;
        }
        RemoteHolder holder = chooseHolder(candidates, candidate -> candidate.getFreeMemoryBytes(ownerCanBack), true);
        // Only this owner can use its backing, so it goes first and leaves the lenders' to larger spills, unless
        // that would take much of the space of the local disk tier.
        boolean ownerBacks = ownerCanBack
                && (capacity.backing.get() < capacity.getDiskAvailableBytes() / 4
                        || holder.getFreeMemoryBytes(false) < slotBytes);
        return new Destination.Remote(holder, ownerBacks ? PutTarget.MEMORY_OWNER_BACKED : PutTarget.MEMORY);
    }

    private Destination selectRemoteDisk(List<RemoteHolder> eligible, int slotBytes, boolean localSpace) {
        long now = context.getNanos();
        List<RemoteHolder> candidates = filter(eligible, holder -> isDiskUsable(holder, slotBytes, localSpace));
        if (candidates.isEmpty()) {
            return Destination.Local.NO_SPACE;
        }
        candidates.removeIf(holder -> !holder.isWindowOpen(slotBytes, now) || isDiskBackedUp(holder));
        if (candidates.isEmpty()) {
            return Destination.Local.WAIT;
        }
        return new Destination.Remote(
                chooseHolder(
                        candidates,
                        holder -> 1 + 100_000 / (10L + holder.getLoad().diskQueueMillis()),
                        false),
                PutTarget.DISK);
    }

    /** Draws two holders by weight, from this rack if possible, and takes the one with the shorter queue. */
    private RemoteHolder chooseHolder(
            List<RemoteHolder> candidates, ToLongFunction<RemoteHolder> weight, boolean inMemory) {
        List<RemoteHolder> sameRack =
                filter(candidates, holder -> holder.getNode().rack().equals(context.self.rack()));
        List<RemoteHolder> preferred = sameRack.isEmpty() ? candidates : sameRack;
        RemoteHolder first = drawWeighted(preferred, weight);
        RemoteHolder second = drawWeighted(preferred, weight);
        if (first.getPutBytes() != second.getPutBytes()) {
            return first.getPutBytes() < second.getPutBytes() ? first : second;
        }
        if (inMemory && (first.isFullerThan(second) || second.isFullerThan(first))) {
            return first.isFullerThan(second) ? second : first;
        }
        // A holder divides its inbound budget among its active owners, so a larger window means less competition.
        if (first.getLoad().windowBytes() != second.getLoad().windowBytes()) {
            return first.getLoad().windowBytes() > second.getLoad().windowBytes() ? first : second;
        }
        return weight.applyAsLong(first) >= weight.applyAsLong(second) ? first : second;
    }

    private RemoteHolder drawWeighted(List<RemoteHolder> candidates, ToLongFunction<RemoteHolder> weight) {
        double total = 0;
        for (RemoteHolder candidate : candidates) {
            total += (double) weight.applyAsLong(candidate);
        }
        double remaining = context.environment.random().nextDouble() * total;
        for (RemoteHolder candidate : candidates) {
            remaining -= (double) weight.applyAsLong(candidate);
            if (remaining < 0) {
                return candidate;
            }
        }
        return candidates.get(0);
    }

    /** A disk that its own node needs is used only when this node's disks are full. */
    private static boolean isDiskUsable(RemoteHolder holder, int slotBytes, boolean localSpace) {
        return holder.getFreeDiskBytes() >= slotBytes && !(localSpace && holder.isDiskBusy());
    }

    private static boolean isDiskBackedUp(RemoteHolder holder) {
        int queueMillis = holder.getLoad().diskQueueMillis();
        return holder.getPutWindow().getDiskBytes() > 0
                ? queueMillis > SHORT_DISK_QUEUE_MILLIS
                : queueMillis > LONG_DISK_QUEUE_MILLIS && !holder.isDiskBusy();
    }

    private boolean canBack(int slotBytes) {
        return capacity.getBackingFreeBytes() >= slotBytes;
    }

    private static List<RemoteHolder> filter(List<RemoteHolder> holders, Predicate<RemoteHolder> predicate) {
        List<RemoteHolder> matches = new ArrayList<>(holders.size());
        for (RemoteHolder holder : holders) {
            if (predicate.test(holder)) {
                matches.add(holder);
            }
        }
        return matches;
    }
}

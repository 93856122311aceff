package io.spongepool.core.owner.placement;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.pool.Capacity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies the hard constraints on where a chunk goes: space, quota and distinct machines. */
public final class DestinationSelector {
    /**
     * Counts of distinct machines in the working set, each capped at the size of a full stripe.
     *
     * @param lenderCount machines that lend memory, even if it is full
     * @param memoryCount machines with free memory
     * @param usableCount machines with free memory or a usable disk
     */
    record MachineCounts(int lenderCount, int memoryCount, int usableCount) {}

    private final NodeContext context;
    private final Capacity capacity;
    private final WorkingSet workingSet;
    private final HolderChooser chooser;

    public DestinationSelector(NodeContext context, Capacity capacity, WorkingSet workingSet) {
        this.context = context;
        this.capacity = capacity;
        this.workingSet = workingSet;
        this.chooser = new HolderChooser(context);
    }

    MachineCounts countMachines(int slotBytes, boolean memoryAllowed) {
        int maxCount = Math.min(context.settings.getStripeWidth(), workingSet.getMaxStripeWidth()) + 1;
        long now = context.getNanos();
        HolderChooser.Request request = createRequest(slotBytes, memoryAllowed);
        Set<String> lenders = new HashSet<>();
        Set<String> withMemory = new HashSet<>();
        Set<String> usable = new HashSet<>();
        for (RemoteHolder holder : workingSet.getMembers()) {
            if (holder.isSuspect(now)) {
                continue;
            }
            String machine = holder.getNode().machineId();
            boolean hasMemory = request.fitsMemoryOf(holder);
            if (hasMemory && withMemory.add(machine) && withMemory.size() == maxCount) {
                return new MachineCounts(maxCount, maxCount, maxCount);
            }
            if (holder.getLoad().lendLimitBytes() >= slotBytes) {
                lenders.add(machine);
            }
            if (hasMemory || request.fitsDiskOf(holder)) {
                usable.add(machine);
            }
        }
        return new MachineCounts(
                Math.min(maxCount, lenders.size()), withMemory.size(), Math.min(maxCount, usable.size()));
    }

    /** Opens the connections and refreshes the loads that the next placements need. */
    void markActive() {
        workingSet.markActive();
    }

    /** Returns whether {@code holder} reports space, however busy it is. Unanswered puts may never occupy any. */
    boolean hasSpace(RemoteHolder holder, int slotBytes) {
        return Math.max(holder.getLoad().memoryFreeBytes(), holder.getLoad().diskFreeBytes()) >= slotBytes;
    }

    public Destination selectDestination(Chunk chunk, Move.Purpose purpose) {
        int slotBytes = chunk.getSlotBytes();
        boolean memoryAllowed = chunk.getFile().getSession().isWithinQuota(context.settings, slotBytes);
        boolean localSpace =
                (purpose == Move.Purpose.REPAIR ? capacity.getRepairDiskBytes() : capacity.getDiskFreeBytes())
                        >= slotBytes;
        boolean localMemory = memoryAllowed
                && purpose != Move.Purpose.LOCAL_DISK_PLACEMENT
                && capacity.getPoolFreeBytes() >= slotBytes;
        Destination local = localMemory ? Destination.Local.MEMORY : Destination.Local.DISK;
        if (purpose == Move.Purpose.LOCAL_MEMORY_PLACEMENT || purpose == Move.Purpose.LOCAL_DISK_PLACEMENT) {
            return localSpace ? local : Destination.Local.NO_SPACE;
        }
        boolean placement = purpose == Move.Purpose.STRIPE_PLACEMENT;
        List<RemoteHolder> eligible = listEligibleHolders(chunk);
        HolderChooser.Request request = createRequest(slotBytes, memoryAllowed);
        Destination immediate = chooser.chooseImmediateMemory(eligible, request);
        if (immediate instanceof Destination.Remote || (immediate == Destination.Local.WAIT && placement)) {
            return immediate;
        }
        boolean localOpen =
                localSpace && capacity.getWriteQueue().getPendingBytes(true) < capacity.getDiskQueueLimitBytes();
        // The planner has chosen the holders for a stripe. A repair or a drain takes the local disks first.
        if (localOpen && !placement) {
            return local;
        }
        Destination queued = chooser.chooseQueue(eligible, request);
        if (queued != Destination.Local.NO_SPACE || !localSpace) {
            return queued;
        }
        return localOpen ? local : Destination.Local.WAIT;
    }

    /** A disk that its own node needs is used only when this node's disks are full. */
    private HolderChooser.Request createRequest(int slotBytes, boolean memoryAllowed) {
        return new HolderChooser.Request(slotBytes, memoryAllowed, capacity.getDiskFreeBytes() < slotBytes);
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
}

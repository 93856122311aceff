package io.spongepool.core.owner.placement;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.FailureDomainSet;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Priority;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.owner.wait.TransferRecorder;
import io.spongepool.core.pool.Capacity;
import java.util.ArrayList;
import java.util.List;

/** Applies the hard constraints on where a chunk goes: space, quota and distinct failure domains. */
public final class DestinationSelector {
    /**
     * What the working set offers a session's next stripe.
     *
     * @param width the most data chunks, or 0 if the session must do without the holders
     * @param hasMemory whether most members would stay in memory
     * @param congested whether most holders' disks are behind their writers
     * @param diskBytesPerSecond the rate of the holders' disks together
     */
    record StripeOffer(int width, boolean hasMemory, boolean congested, long diskBytesPerSecond) {}

    /** What a placement accepts. It takes the next level only if no destination has room, the local disks included. */
    private enum Tolerance {
        NONE(true, false),
        SLOW_HOLDERS(true, true),
        SHARED_RACKS(false, false),
        SHARED_RACKS_AND_SLOW_HOLDERS(false, true);

        static final List<Tolerance> FALLBACKS = List.of(SLOW_HOLDERS, SHARED_RACKS, SHARED_RACKS_AND_SLOW_HOLDERS);

        final boolean racksSeparated;
        final boolean slowAllowed;

        Tolerance(boolean racksSeparated, boolean slowAllowed) {
            this.racksSeparated = racksSeparated;
            this.slowAllowed = slowAllowed;
        }
    }

    private final NodeContext context;
    private final Capacity capacity;
    private final WorkingSet workingSet;
    private final SessionRanking ranking;
    private final HolderChooser chooser;
    private final TransferRecorder transfers;

    /** Until this time, the last sweep counts as evidence that only one failure domain has room. */
    private long singleDomainEndNanos = Durations.NEVER;

    public DestinationSelector(
            NodeContext context,
            Capacity capacity,
            WorkingSet workingSet,
            SessionRanking ranking,
            TransferRecorder transfers) {
        this.context = context;
        this.capacity = capacity;
        this.workingSet = workingSet;
        this.ranking = ranking;
        this.transfers = transfers;
        this.chooser = new HolderChooser(context);
    }

    StripeOffer describeStripe(Session session, int slotBytes, boolean memoryAllowed) {
        StripeOffer offer = describeStripe(session, slotBytes, memoryAllowed, Tolerance.NONE);
        for (Tolerance tolerance : Tolerance.FALLBACKS) {
            if (offer.width() == 0
                    && capacity.getDiskFreeBytes() < slotBytes
                    && isTolerated(tolerance, Move.Purpose.STRIPE_PLACEMENT, slotBytes)) {
                offer = describeStripe(session, slotBytes, memoryAllowed, tolerance);
            }
        }
        return offer.width() == 0
                        && !memoryAllowed
                        && capacity.getDiskFreeBytes() < slotBytes
                        && hasDisklessRoom(slotBytes)
                ? describeStripe(session, slotBytes, true)
                : offer;
    }

    /** Returns whether a holder has room only in reserved memory. A memory quota yields to that if no disk has room. */
    private boolean hasDisklessRoom(int slotBytes) {
        return workingSet.getMembers().stream()
                .anyMatch(holder ->
                        hasSpace(holder, slotBytes) && holder.getLoad().diskFreeBytes() < slotBytes);
    }

    /** Call it when a sweep has found room in {@code domainCount} failure domains. Its result holds until {@code endNanos}. */
    void recordSweep(int domainCount, long endNanos) {
        singleDomainEndNanos = domainCount < 2 ? endNanos : Durations.NEVER;
    }

    /** Returns the data chunks of the widest stripe in which every member has a destination, or 0. */
    public int getMovableWidth(int slotBytes, Move.Purpose purpose) {
        boolean racksSeparated = purpose == Move.Purpose.RACK_SEPARATION || !isRackSharingAllowed(slotBytes);
        return Math.max(0, countDomainsWithRoom(slotBytes, racksSeparated) - 1);
    }

    private boolean isRackSharingAllowed(int slotBytes) {
        return context.getNanos() < singleDomainEndNanos && countDomainsWithRoom(slotBytes, true) < 2;
    }

    private int countDomainsWithRoom(int slotBytes, boolean racksSeparated) {
        FailureDomainSet domains = new FailureDomainSet(context, racksSeparated);
        for (RemoteHolder holder : workingSet.getMembers()) {
            if (isUsable(holder, true) && hasSpace(holder, slotBytes)) {
                domains.tryAddNode(holder.getNode());
            }
        }
        return domains.size();
    }

    /** A slow holder is used only if nothing else has room, since a delay may affect all holders for good. */
    boolean isUsable(RemoteHolder holder, boolean slowAllowed) {
        return !(slowAllowed ? holder.isUnreachableFor(0, context) : holder.isSuspect(context.getNanos()))
                && !holder.getPutFailures().isBackingOff(context.getRunningNanos());
    }

    private StripeOffer describeStripe(Session session, int slotBytes, boolean memoryAllowed, Tolerance tolerance) {
        int maxCount =
                Math.min(context.settings.getStripeWidth(), workingSet.getMaxStripeWidth(tolerance.racksSeparated)) + 1;
        HolderChooser.Request request = new HolderChooser.Request(slotBytes, memoryAllowed);
        // A disk that its own node needs is used only when this node's disks are full.
        boolean busyAllowed = capacity.getDiskFreeBytes() < slotBytes;
        long priority = ranking.getPriority(session);
        FailureDomainSet usable = new FailureDomainSet(context, tolerance.racksSeparated);
        FailureDomainSet admitting = new FailureDomainSet(context, tolerance.racksSeparated);
        FailureDomainSet lenders = new FailureDomainSet(context, tolerance.racksSeparated);
        FailureDomainSet withMemory = new FailureDomainSet(context, tolerance.racksSeparated);
        List<RemoteHolder> candidates = new ArrayList<>();
        int congestionVotes = 0;
        long diskBytesPerSecond = 0;
        for (RemoteHolder holder : workingSet.getMembers()) {
            if (!isUsable(holder, tolerance.slowAllowed)
                    || !request.fits(holder)
                    || (holder.isDiskBusy() && !busyAllowed)) {
                continue;
            }
            usable.addNodeUpTo(holder.getNode(), 2 * maxCount);
            candidates.add(holder);
            diskBytesPerSecond += holder.getLoad().diskBytesPerSecond();
            congestionVotes += holder.isCongested() ? 1 : -1;
            if (busyAllowed || priority >= holder.getLoad().minPriority()) {
                admitting.addNodeUpTo(holder.getNode(), maxCount);

                if (holder.getLoad().lendLimitBytes() >= slotBytes) {
                    lenders.addNodeUpTo(holder.getNode(), maxCount);
                }
                if (request.fitsMemoryOf(holder)) {
                    withMemory.addNodeUpTo(holder.getNode(), maxCount + 1);
                }
            }
        }
        boolean congested = congestionVotes >= 0;
        maxCount = StripeWidthLimit.getMemberCount(candidates, maxCount);
        int count = Math.min(maxCount, admitting.size());
        // The last free slots of mostly full lenders go to wide stripes that mix tiers, not to mirrors.
        boolean hasMemory = withMemory.size() >= 2 && 2 * withMemory.size() >= Math.min(count, lenders.size());
        boolean outranked = count < Math.min(maxCount, usable.size() - usable.size() / 4);
        transfers.setOutranked(session, outranked && usable.size() > 1);
        // Narrow stripes have more parity, which is worth a saved read but not the time of contended disks.
        if (outranked) {
            count = 0;
        } else if (hasMemory && (!congested || context.settings.isTierOrderStrict())) {
            count = Math.min(count, withMemory.size());
        }
        return new StripeOffer(Math.max(0, count - 1), hasMemory, congested, diskBytesPerSecond);
    }

    private long getPriority(Chunk chunk, Move.Purpose purpose) {
        if (purpose == Move.Purpose.STRIPE_PLACEMENT) {
            return ranking.getPriority(chunk.getFile().getSession());
        }
        return purpose == Move.Purpose.REPAIR ? Priority.REPAIR : Priority.URGENT;
    }

    /** Opens the connections and refreshes the loads that the next placements need. */
    void markActive() {
        workingSet.markActive();
    }

    /** Returns whether {@code holder} reports space, however busy it is. Unanswered puts may never occupy any. */
    boolean hasSpace(RemoteHolder holder, int slotBytes) {
        return holder.getLoad().getFreeBytes() >= slotBytes;
    }

    public Destination selectDestination(Chunk chunk, Move.Purpose purpose) {
        int slotBytes = chunk.getSlotBytes();
        boolean memoryAllowed = chunk.getFile().getSession().isWithinQuota(context.settings, slotBytes);
        Destination destination = selectDestination(chunk, purpose, memoryAllowed);
        return destination == Destination.Local.NO_SPACE && !memoryAllowed && hasDisklessRoom(slotBytes)
                ? selectDestination(chunk, purpose, true)
                : destination;
    }

    private Destination selectDestination(Chunk chunk, Move.Purpose purpose, boolean memoryAllowed) {
        int slotBytes = chunk.getSlotBytes();
        boolean localSpace =
                (purpose == Move.Purpose.REPAIR ? capacity.getRepairDiskBytes() : capacity.getDiskFreeBytes())
                        >= slotBytes;
        boolean localMemory = memoryAllowed
                && purpose != Move.Purpose.LOCAL_DISK_PLACEMENT
                && (purpose == Move.Purpose.LOCAL_MEMORY_PLACEMENT || capacity.getPoolFreeBytes() >= slotBytes);
        Destination local = localMemory ? Destination.Local.MEMORY : Destination.Local.DISK;
        if (purpose == Move.Purpose.LOCAL_MEMORY_PLACEMENT || purpose == Move.Purpose.LOCAL_DISK_PLACEMENT) {
            return localSpace ? local : Destination.Local.NO_SPACE;
        }
        HolderChooser.Request request = new HolderChooser.Request(slotBytes, memoryAllowed);
        List<RemoteHolder> holders = listEligibleHolders(chunk, request, Tolerance.NONE);
        holders.removeIf(holder -> localSpace && holder.isDiskBusy());
        for (Tolerance tolerance : Tolerance.FALLBACKS) {
            if (holders.isEmpty() && !localSpace && isTolerated(tolerance, purpose, slotBytes)) {
                // A memory quota yields to reserved memory before P8 yields.
                if (!tolerance.racksSeparated && !memoryAllowed && hasRoomInUnoccupiedDomain(chunk)) {
                    return selectDestination(chunk, purpose, true);
                }
                holders = listEligibleHolders(chunk, request, tolerance);
            }
        }
        boolean localOpen =
                localSpace && capacity.getWriteQueue().getPendingBytes(true) < capacity.getDiskQueueLimitBytes();
        if (holders.isEmpty()) {
            return localOpen ? local : (localSpace ? Destination.Local.WAIT : Destination.Local.NO_SPACE);
        }
        // A holder with a slow link fills last, so it would stay the cheapest and delay every stripe.
        if (!localSpace && holders.stream().anyMatch(candidate -> !isLinkSlow(candidate) && !candidate.isDiskBusy())) {
            holders.removeIf(this::isLinkSlow);
        }
        RemoteHolder holder = chooser.chooseHolder(holders, request);
        PeerMessage.PutTarget target = holder != null && request.fitsMemoryOf(holder)
                ? selectTargetWithMemory(chunk, holder)
                : PeerMessage.PutTarget.DISK;
        boolean inMemory = target != PeerMessage.PutTarget.DISK;
        // The planner has chosen the holders for a new stripe. A repair or a drain waits for none of them.
        boolean placement = purpose == Move.Purpose.STRIPE_PLACEMENT;
        if (!placement && localOpen && (holder == null || !inMemory || holder.isCongested())) {
            return local;
        }
        if (holder == null) {
            return Destination.Local.WAIT;
        }
        return new Destination.Remote(
                holder,
                target,
                getPriority(chunk, purpose),
                placement
                        && !inMemory
                        && !chunk.isParity()
                        && PlacementPlanner.isCleanCopyCheaper(
                                context.settings.getLinkBytesPerSecond(),
                                holder.getLoad().diskBytesPerSecond()));
    }

    /**
     * A congested holder writes every chunk anyway, and parity need not occupy its memory afterwards. A put to the disk tier
     * waits for the disk, so it is used only while memory may run out.
     */
    private PeerMessage.PutTarget selectTargetWithMemory(Chunk chunk, RemoteHolder holder) {
        if (!chunk.isParity() || !holder.isCongested() || context.settings.isTierOrderStrict()) {
            return PeerMessage.PutTarget.MEMORY;
        }
        return Load.isEndOfPeak(holder.getLoad().getForecastBytes(), holder.getFreeMemoryBytes())
                ? PeerMessage.PutTarget.MEMORY_UNTIL_WRITTEN
                : PeerMessage.PutTarget.DISK;
    }

    private boolean hasRoomInUnoccupiedDomain(Chunk chunk) {
        HolderChooser.Request request = new HolderChooser.Request(chunk.getSlotBytes(), true);
        return hasDisklessRoom(chunk.getSlotBytes())
                && !listEligibleHolders(chunk, request, Tolerance.SLOW_HOLDERS).isEmpty();
    }

    private boolean isLinkSlow(RemoteHolder holder) {
        return holder.getPutWindow().isLinkSlow(context.getRunningNanos());
    }

    /** A degraded stripe survives no failure, so its repair takes any machine, and its racks are separated later. */
    private boolean isTolerated(Tolerance tolerance, Move.Purpose purpose, int slotBytes) {
        return tolerance.racksSeparated
                || purpose == Move.Purpose.REPAIR
                || (purpose != Move.Purpose.RACK_SEPARATION && isRackSharingAllowed(slotBytes));
    }

    private List<RemoteHolder> listEligibleHolders(Chunk chunk, HolderChooser.Request request, Tolerance tolerance) {
        List<RemoteHolder> eligible = new ArrayList<>();
        Stripe stripe = chunk.getStripe();
        if (stripe == null) {
            return eligible;
        }
        workingSet.markActive();
        FailureDomainSet occupied = stripe.getOccupiedDomains(chunk, context, tolerance.racksSeparated);
        if (chunk.getMove() != null) {
            chunk.getMove().getDestinationHolders().forEach(occupied::addMachine);
        }
        NodeInfo source =
                chunk.getLocation() instanceof Location.Remote remote && !chunk.isDamaged() ? remote.holder() : null;
        for (RemoteHolder holder : workingSet.getMembers()) {
            if (isUsable(holder, tolerance.slowAllowed)
                    && request.fits(holder)
                    && !occupied.overlaps(holder.getNode())
                    && !holder.getNode().equals(source)) {
                eligible.add(holder);
            }
        }
        return eligible;
    }
}

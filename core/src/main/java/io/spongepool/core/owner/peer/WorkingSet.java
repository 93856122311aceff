package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.FailureDomainSet;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.message.Member;
import io.spongepool.core.pool.Capacity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The bounded, slowly rotating set of holders that receive an owner's new chunks. */
public final class WorkingSet {
    /** Samples add no holder once this multiple of the set's size has chunks, which bounds leases and connections. */
    private static final int MAX_HOLDER_FACTOR = 4;

    /** Each replacement costs a TLS handshake, and at the peak most hints of free memory are already stale. */
    private static final int MAX_REPLACEMENTS_PER_SAMPLE = 1;

    /** A candidate with this much free memory is exempt from that limit. */
    private static final long AMPLE_CHUNK_COUNT = 128;

    /**
     * A member of whose lend limit this owner uses one part in this many gives way to a node with that much more free
     * memory. Only large spills get there, so the handshakes are amortized. See journal/design/holder-choice.md.
     */
    private static final int HOLDER_SHARE_DIVISOR = 16;

    /** Members reach their share together, and an active owner gets one sample a second. See journal/bugs/lender-balance-test.md. */
    private static final int MAX_REBALANCES_PER_SAMPLE = 16;

    /** Below {@link #MAX_HOLDER_FACTOR}, so that full members can still be replaced. */
    private static final int MAX_REBALANCE_HOLDER_FACTOR = 2;

    /** Every waiting owner sees the same idle disks, which are idle no more by the next sample. */
    private static final int MAX_IDLE_DISKS_PER_SAMPLE = 4;

    private static final long ACTIVE_NANOS = Durations.SECOND;
    private static final long ROTATION_INTERVAL_NANOS = 10 * Durations.SECOND;
    private static final long PROBE_INTERVAL_NANOS = Durations.SECOND;

    /** What a holder offers, worst first. */
    private enum Offer {
        NOTHING,
        BUSY_DISK,
        DISK,
        MEMORY
    }

    private final NodeContext context;
    private final Capacity capacity;
    private final HolderTable holders;
    private final Membership membership;
    private final List<RemoteHolder> members = new ArrayList<>();
    private long lastUseNanos = Durations.NEVER;
    private long lastRotationNanos;

    /** By machines, and by racks. Cached until the next tick or sample; 0 if not computed. */
    private final int[] maxStripeWidths = new int[2];

    public WorkingSet(NodeContext context, Capacity capacity, HolderTable holders, Membership membership) {
        this.context = context;
        this.capacity = capacity;
        this.holders = holders;
        this.membership = membership;
    }

    public List<RemoteHolder> getMembers() {
        return members;
    }

    /**
     * Returns the widest stripe that leaves a failure domain out, so that repair and drain have a destination even when this
     * node's disks are full. Domains with far less free space than the median do not count, since they fill first.
     */
    public int getMaxStripeWidth(boolean racksSeparated) {
        int index = racksSeparated ? 1 : 0;
        if (maxStripeWidths[index] == 0) {
            FailureDomainSet domains = new FailureDomainSet(context, racksSeparated);
            List<Long> freeBytes = new ArrayList<>();
            List<RemoteHolder> emptiestFirst = new ArrayList<>(members);
            emptiestFirst.sort(
                    Comparator.comparingLong(WorkingSet::getFreeBytes).reversed());
            for (RemoteHolder member : emptiestFirst) {
                if (getOffer(member) != Offer.NOTHING && domains.tryAddNode(member.getNode())) {
                    freeBytes.add(getFreeBytes(member));
                }
            }
            long domainCount = freeBytes.stream()
                    .filter(bytes -> bytes >= freeBytes.get((freeBytes.size() - 1) / 2) / 4)
                    .count();
            maxStripeWidths[index] = (int)
                    Math.max(capacity.getDiskFreeBytes() >= context.settings.getChunkBytes() ? 2 : 1, domainCount - 2);
        }
        return maxStripeWidths[index];
    }

    private static long getFreeBytes(RemoteHolder holder) {
        return holder.getLoad().getFreeBytes() - holder.getPutBytes();
    }

    /** Notes that chunks are about to be placed. After an idle period, this opens connections and refreshes loads. */
    public void markActive() {
        boolean wasActive = isActive();
        lastUseNanos = context.getRunningNanos();
        if (!wasActive) {
            onTick();
        }
    }

    public void onTick() {
        Arrays.fill(maxStripeWidths, 0);
        if (!isActive()) {
            return;
        }
        membership.refreshSample();
        for (RemoteHolder holder : members) {
            if (holder.getHealth().getReplyAgeNanos(context.getRunningNanos()) >= PROBE_INTERVAL_NANOS) {
                holders.probeHolder(holder, PROBE_INTERVAL_NANOS);
            }
        }
    }

    public void onSample(List<Member> sample) {
        Arrays.fill(maxStripeWidths, 0);
        int maxHolderCount = MAX_HOLDER_FACTOR * context.settings.getWorkingSetSize();
        long maxHintAgeNanos = 2 * context.settings.getReportInterval().toNanos();
        int holderCount = holders.getHolders().size();
        int replacementCount = 0;
        int rebalanceCount = 0;
        int idleDiskCount = 0;
        for (Member member : sample) {
            boolean known = holders.contains(member.node());
            if (!known && holderCount >= maxHolderCount) {
                continue;
            }
            RemoteHolder holder = holders.getOrCreate(member.node());
            if (holder.getHealth().getReplyAgeNanos(context.getRunningNanos()) > maxHintAgeNanos) {
                // Only a holder's own reply opens the window beyond one chunk.
                holders.setLoad(holder, member.load().withoutWindow());
            }
            boolean nearlyFull = !hasAmpleMemory(holder);
            boolean limited = members.size() >= context.settings.getWorkingSetSize() && isActive() && nearlyFull;
            if (!holder.isInWorkingSet()
                    && (!limited || replacementCount < MAX_REPLACEMENTS_PER_SAMPLE)
                    && (tryAddHolder(holder) || rotateIn(holder))) {
                holderCount += known ? 0 : 1;
                replacementCount += limited ? 1 : 0;
            } else if (!nearlyFull
                    && rebalanceCount < MAX_REBALANCES_PER_SAMPLE
                    && (known || holderCount < MAX_REBALANCE_HOLDER_FACTOR * members.size())
                    && tryRebalanceTo(holder)) {
                holderCount += known ? 0 : 1;
                rebalanceCount++;
            } else if (idleDiskCount < MAX_IDLE_DISKS_PER_SAMPLE && tryAddIdleDisk(holder)) {
                holderCount += known ? 0 : 1;
                idleDiskCount++;
            }
        }
    }

    /** Adds a holder that a sweep found, if necessary in place of a member that {@code isUseless}. */
    public void addHolder(RemoteHolder candidate, Predicate<RemoteHolder> isUseless) {
        if (tryAddHolder(candidate)) {
            return;
        }
        for (int index = 0; index < members.size(); index++) {
            if (isUseless.test(members.get(index))) {
                replaceMember(index, candidate);
                return;
            }
        }
    }

    /** Adds {@code candidate} if the set has a vacancy or a worse member, and returns whether it is now a member. */
    private boolean tryAddHolder(RemoteHolder candidate) {
        if (candidate.isInWorkingSet()) {
            return true;
        }
        if (members.size() < context.settings.getWorkingSetSize()) {
            members.add(candidate);
            candidate.setInWorkingSet(true);
            return true;
        }
        // A stripe takes one node of each failure domain, so a domain's further nodes must not displace other domains.
        FailureDomainSet domains = new FailureDomainSet(context, true);
        int worstIndex = 0;
        int duplicateIndex = -1;
        for (int index = 0; index < members.size(); index++) {
            RemoteHolder member = members.get(index);
            Offer offer = getOffer(member);
            if (offer.compareTo(getOffer(members.get(worstIndex))) < 0) {
                worstIndex = index;
            }
            if (offer != Offer.NOTHING && !domains.tryAddNode(member.getNode())) {
                duplicateIndex = index;
            }
        }
        boolean better = getOffer(candidate).compareTo(getOffer(members.get(worstIndex))) > 0;
        if (better && isNeededAsDomain(members.get(worstIndex), candidate)) {
            better = duplicateIndex >= 0 && getOffer(candidate).compareTo(getOffer(members.get(duplicateIndex))) > 0;
            worstIndex = Math.max(0, duplicateIndex);
        }
        if (better && !isNeededForDisk(members.get(worstIndex), candidate)) {
            replaceMember(worstIndex, candidate);
        } else if (duplicateIndex >= 0
                && domains.size() <= context.settings.getStripeWidth() + 1
                && getOffer(candidate) != Offer.NOTHING
                && !domains.overlaps(candidate.getNode())) {
            replaceMember(duplicateIndex, candidate);
        }
        return candidate.isInWorkingSet();
    }

    private boolean rotateIn(RemoteHolder candidate) {
        // A new node follows every sample, or all nodes that start together would keep the earliest members.
        if (context.getRunningNanos() - lastRotationNanos < ROTATION_INTERVAL_NANOS
                && (isActive() || context.getRunningNanos() > ROTATION_INTERVAL_NANOS)) {
            return false;
        }

        int index = context.environment.random().nextInt(members.size());
        RemoteHolder member = members.get(index);
        if (!canReplace(member, candidate)
                || (!isActive() && !member.getLease().getCopies().isEmpty())) {
            return false;
        }
        lastRotationNanos = context.getRunningNanos();
        replaceMember(index, candidate);
        return true;
    }

    /** Replaces the fullest member that has its share of this owner's chunks, and returns whether there was one. */
    private boolean tryRebalanceTo(RemoteHolder candidate) {
        if (candidate.isInWorkingSet() || !isActive()) {
            return false;
        }
        int fullestIndex = -1;
        long minFreeBytes = Long.MAX_VALUE;
        for (int index = 0; index < members.size(); index++) {
            RemoteHolder member = members.get(index);
            long shareBytes = member.getLoad().lendLimitBytes() / HOLDER_SHARE_DIVISOR;
            long freeBytes = member.getFreeMemoryBytes();
            if (freeBytes < minFreeBytes
                    && (long) member.getLease().getCopies().size() * context.settings.getChunkBytes() >= shareBytes
                    && candidate.getFreeMemoryBytes() - freeBytes > shareBytes
                    && canReplace(member, candidate)) {
                fullestIndex = index;
                minFreeBytes = freeBytes;
            }
        }
        if (fullestIndex >= 0) {
            replaceMember(fullestIndex, candidate);
        }
        return candidate.isInWorkingSet();
    }

    /**
     * While most members' disks are behind their writers, disk time limits the spill and memory does not. A node with an
     * idle disk then replaces the most congested member. See journal/design/end-of-peak.md.
     */
    private boolean tryAddIdleDisk(RemoteHolder candidate) {
        if (candidate.isInWorkingSet()
                || !isActive()
                || candidate.isCongested()
                || getOffer(candidate).compareTo(Offer.DISK) < 0
                || 2 * members.stream().filter(RemoteHolder::isCongested).count() < members.size()) {
            return false;
        }
        boolean lenderSpare = countLenders() > getMinLenderCount();
        members.stream()
                .filter(member -> member.isCongested() && (lenderSpare || !hasAmpleMemory(member)))
                .max(Comparator.comparingInt(member -> member.getLoad().congestionPercent()))
                .filter(member -> !isNeededAsDomain(member, candidate))
                .ifPresent(member -> replaceMember(members.indexOf(member), candidate));
        return candidate.isInWorkingSet();
    }

    /** Returns whether {@code member} contributes disk time, while {@code candidate} would only add more memory. */
    private boolean isNeededForDisk(RemoteHolder member, RemoteHolder candidate) {
        return candidate.isCongested()
                && !hasAmpleMemory(member)
                && getOffer(member).compareTo(Offer.DISK) >= 0
                && countLenders() >= getMinLenderCount();
    }

    /** Returns whether stripes would lose a failure domain if {@code candidate} replaced {@code member}. */
    private boolean isNeededAsDomain(RemoteHolder member, RemoteHolder candidate) {
        FailureDomainSet others = new FailureDomainSet(context, true);
        for (RemoteHolder other : members) {
            if (!other.equals(member) && getOffer(other) != Offer.NOTHING) {
                others.tryAddNode(other.getNode());
            }
            if (others.size() > context.settings.getStripeWidth() + 1) {
                return false;
            }
        }
        return getOffer(member) != Offer.NOTHING
                && !others.overlaps(member.getNode())
                && others.overlaps(candidate.getNode());
    }

    private long countLenders() {
        return members.stream().filter(this::hasAmpleMemory).count();
    }

    /** These take the clean copies of the chunks on the other members' disks. */
    private int getMinLenderCount() {
        return members.size() / 2;
    }

    private boolean hasAmpleMemory(RemoteHolder holder) {
        return holder.getFreeMemoryBytes() >= AMPLE_CHUNK_COUNT * context.settings.getChunkBytes();
    }

    /** Chunks go to this rack first, so each of its members that the set loses adds load to the others. */
    private boolean canReplace(RemoteHolder member, RemoteHolder candidate) {
        if (isNeededForDisk(member, candidate) || isNeededAsDomain(member, candidate)) {
            return false;
        }
        int order = getOffer(candidate).compareTo(getOffer(member));
        String rack = context.self.rack();
        return order > 0
                || (order == 0
                        && (candidate.getNode().rack().equals(rack)
                                || !member.getNode().rack().equals(rack)));
    }

    private void replaceMember(int index, RemoteHolder candidate) {
        members.set(index, candidate).setInWorkingSet(false);
        candidate.setInWorkingSet(true);
    }

    /** Returns whether chunks were placed within the last second. */
    public boolean isActive() {
        return context.getRunningNanos() - lastUseNanos < ACTIVE_NANOS;
    }

    private Offer getOffer(RemoteHolder holder) {
        int chunkBytes = context.settings.getChunkBytes();
        if (!holder.isAnswering()) {
            return Offer.NOTHING;
        }
        if (holder.getFreeMemoryBytes() >= chunkBytes && !holder.isDiskBusy()) {
            return Offer.MEMORY;
        }
        if (holder.getFreeDiskBytes() < chunkBytes) {
            return Offer.NOTHING;
        }
        return holder.isDiskBusy() ? Offer.BUSY_DISK : Offer.DISK;
    }
}

package io.spongepool.core.owner.placement;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks every member for its capacity before an append is refused, and adopts those with space. */
public final class CapacitySweep {
    private static final int MAX_CONCURRENT_PROBES = 64;
    private static final long MIN_INTERVAL_NANOS = 100 * Durations.MILLISECOND;
    private static final long INTERVAL_PER_MEMBER_NANOS = 5 * Durations.MILLISECOND;

    /** How long a member must fail to answer before a refusal stops waiting for it, unless it is known to have space. */
    private static final long UNANSWERED_NANOS = 2 * RequestTable.CONTROL_TIMEOUT_NANOS;

    /** How long an unreachable holder's space counts: this node may be cut off for 40 s, and then has to connect again. */
    private static final long MAX_OUTAGE_NANOS = 43 * Durations.SECOND;

    /** Told when fewer than the two machines that a chunk and its parity need have a slot of {@code slotBytes}. */
    public interface FullListener {
        void onFull(int slotBytes, int answerCount);
    }

    private final NodeContext context;
    private final Membership membership;
    private final RequestTable requests;
    private final HolderTable holders;
    private final WorkingSet workingSet;
    private final DestinationSelector selector;
    private final FullListener listener;
    private final Queue<NodeInfo> unprobedNodes = new ArrayDeque<>();
    private final Set<String> machinesWithSpace = new HashSet<>();
    private final Map<NodeInfo, Long> firstUnansweredNanos = new HashMap<>();
    private boolean running;
    /** Every reachable member is known and has answered. */
    private boolean conclusive;

    private int blockedSlotBytes;
    private int probeCount;
    private int answerCount;
    private long nextStartNanos = Durations.NEVER;

    public CapacitySweep(
            NodeContext context,
            Membership membership,
            RequestTable requests,
            HolderTable holders,
            WorkingSet workingSet,
            DestinationSelector selector,
            FullListener listener) {
        this.context = context;
        this.membership = membership;
        this.requests = requests;
        this.holders = holders;
        this.workingSet = workingSet;
        this.selector = selector;
        this.listener = listener;
    }

    /**
     * Requests a sweep for the slot size that blocks appends, unless it is 0. That size overrides other requests, which
     * may repeat forever: a sweep for another size can neither unblock the appends nor refuse them.
     */
    public void setBlockedSlotBytes(int slotBytes) {
        blockedSlotBytes = slotBytes;
        if (slotBytes > 0) {
            requestSweep(slotBytes);
        }
    }

    /** Starts a sweep unless one is running or has just ended. */
    public void requestSweep(int slotBytes) {
        if (running || context.getNanos() < nextStartNanos) {
            return;
        }
        running = true;
        conclusive = membership.hasConverged();
        answerCount = 0;
        machinesWithSpace.clear();
        context.schedule(
                0,
                () -> membership.listAllMembers(members -> {
                    Set<NodeInfo> nodes = new LinkedHashSet<>();
                    holders.getHolders().forEach(holder -> nodes.add(holder.getNode()));
                    members.forEach(member -> nodes.add(member.node()));
                    firstUnansweredNanos.keySet().retainAll(nodes);
                    unprobedNodes.addAll(nodes);
                    probeMembers(blockedSlotBytes > 0 ? blockedSlotBytes : slotBytes);
                }));
    }

    private void probeMembers(int slotBytes) {
        if (machinesWithSpace.size() > 2 * context.settings.getStripeWidth()) {
            unprobedNodes.clear();
        }
        while (probeCount < MAX_CONCURRENT_PROBES && !unprobedNodes.isEmpty()) {
            NodeInfo node = unprobedNodes.remove();
            probeCount++;
            requests.send(node, PeerMessage.Probe::new, RequestTable.CONTROL_TIMEOUT_NANOS, reply -> {
                probeCount--;
                onProbeResult(node, reply == null ? null : reply.load(), slotBytes);
                probeMembers(slotBytes);
            });
        }
        if (probeCount == 0) {
            running = false;
            nextStartNanos = context.getNanos() + MIN_INTERVAL_NANOS + answerCount * INTERVAL_PER_MEMBER_NANOS;
            if (conclusive && machinesWithSpace.size() < 2) {
                listener.onFull(slotBytes, answerCount);
            }
        }
    }

    private void onProbeResult(NodeInfo node, @Nullable Load load, int slotBytes) {
        RemoteHolder holder = holders.getOrCreate(node);
        if (load != null) {
            answerCount++;
            holders.recordReply(holder, load);
            firstUnansweredNanos.remove(node);
        } else {
            long now = context.getRunningNanos();
            conclusive &= now - firstUnansweredNanos.computeIfAbsent(node, unused -> now) >= UNANSWERED_NANOS;
        }
        if (selector.hasSpace(holder, slotBytes)
                && !holder.isUnreachableFor(MAX_OUTAGE_NANOS, context)
                && !holder.getPutFailures().isFailingFor(Membership.RESTART_NANOS, context.getRunningNanos())) {
            machinesWithSpace.add(node.machineId());
            workingSet.addHolder(holder, member -> member.isUnreachable() || !selector.hasSpace(member, slotBytes));
        }
    }
}

package io.spongepool.core.owner.placement;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.FailureDomainSet;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.status.HolderState;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks every member for its capacity before an append is refused, and adopts those with space. */
public final class CapacitySweep {
    private static final int MAX_CONCURRENT_PROBES = 64;
    private static final long MIN_INTERVAL_NANOS = 100 * Durations.MILLISECOND;
    private static final long INTERVAL_PER_MEMBER_NANOS = 5 * Durations.MILLISECOND;

    /** A result outlasts the next sweep, even if that waits for a member that does not answer. */
    private static final long RESULT_MARGIN_NANOS = 2 * RequestTable.CONTROL_TIMEOUT_NANOS;

    /** Told when fewer than the two machines that a chunk and its parity need take a slot of {@code slotBytes}. */
    public interface FullListener {
        /** With {@code spaceExpected}, enough machines may take one soon, because they are restarting or cut off. */
        void onFull(int slotBytes, int answerCount, boolean spaceExpected);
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

    /** Those that have space, and whose transfers have only begun to fail. */
    private final Set<String> failingMachines = new HashSet<>();

    private final Set<NodeInfo> probedNodes = new LinkedHashSet<>();
    private final Set<String> answeredAddresses = new HashSet<>();
    private final UnansweredMembers unansweredMembers;
    private boolean running;
    /** The trackers knew every member when the sweep started. */
    private boolean converged;

    private int blockedSlotBytes;
    private int probeCount;

    private long nextStartNanos = Durations.NEVER;
    private long resultEndNanos = Durations.NEVER;
    private FailureDomainSet domainsWithSpace;

    private boolean outageCheckRequested;
    private long lastOutageNanos = Durations.NEVER;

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
        this.domainsWithSpace = new FailureDomainSet(context, true);
        this.unansweredMembers = new UnansweredMembers(context, membership, holders);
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

    /** Has the running or the next sweep update {@link #getLastOutageNanos}, although no append is blocked. */
    public void requestOutageCheck() {
        outageCheckRequested = true;
    }

    /** Returns the running time of the last sweep that may have missed a member which is restarting or cut off. */
    public long getLastOutageNanos() {
        return lastOutageNanos;
    }

    /** Returns whether a sweep has just added the holders with room to the working set. */
    public boolean hasRecentResult() {
        return context.getNanos() < resultEndNanos;
    }

    /** Starts a sweep unless one is running or has just ended. */
    public void requestSweep(int slotBytes) {
        if (running || context.getNanos() < nextStartNanos) {
            return;
        }
        running = true;
        converged = membership.hasConverged();
        probedNodes.clear();
        answeredAddresses.clear();
        failingMachines.clear();
        machinesWithSpace.clear();
        domainsWithSpace = new FailureDomainSet(context, true);
        context.schedule(
                0,
                () -> membership.listAllMembers(members -> {
                    holders.getHolders().forEach(holder -> probedNodes.add(holder.getNode()));
                    members.forEach(member -> probedNodes.add(member.node()));
                    unprobedNodes.addAll(probedNodes);
                    probeMembers(blockedSlotBytes > 0 ? blockedSlotBytes : slotBytes);
                }));
    }

    private void probeMembers(int slotBytes) {
        if (domainsWithSpace.size() > 2 * context.settings.getStripeWidth()) {
            unprobedNodes.clear();
            outageCheckRequested = false;
        }
        while (probeCount < MAX_CONCURRENT_PROBES && !unprobedNodes.isEmpty()) {
            NodeInfo node = unprobedNodes.remove();
            probeCount++;
            requests.send(node, PeerMessage.Probe::new, RequestTable.CONTROL_TIMEOUT_NANOS, reply -> {
                probeCount--;
                if (reply != null) {
                    onProbeReply(node, reply.load(), slotBytes);
                }
                probeMembers(slotBytes);
            });
        }
        if (probeCount > 0) {
            return;
        }
        if (converged) {
            resultEndNanos = context.getNanos() + getIntervalNanos() + RESULT_MARGIN_NANOS;
            selector.recordSweep(domainsWithSpace.size(), resultEndNanos);
        }
        if (machinesWithSpace.size() < 2 && blockedSlotBytes > 0) {
            finishSweepWithView(machines -> reportFull(slotBytes, machines));
        } else if (outageCheckRequested) {
            finishSweepWithView(unused -> {});
        } else {
            finishSweep();
        }
    }

    private void finishSweep() {
        running = false;
        nextStartNanos = context.getNanos() + getIntervalNanos();
    }

    private long getIntervalNanos() {
        return MIN_INTERVAL_NANOS + answeredAddresses.size() * INTERVAL_PER_MEMBER_NANOS;
    }

    /** {@code callback} receives the machines that have not answered and may return. */
    private void finishSweepWithView(Consumer<Set<String>> callback) {
        Consumer<@Nullable ClusterView> onView = view -> {
            finishSweep();
            outageCheckRequested = false;
            Set<String> machines = unansweredMembers.recordSweep(probedNodes, answeredAddresses, view);
            if (!converged || machines.stream().anyMatch(machine -> !isRetired(machine, view))) {
                lastOutageNanos = context.getRunningNanos();
            }
            callback.accept(machines);
        };
        // Samples omit the members that are restarting, and this node may never have heard from them.
        membership.fetchClusterView(Callback.of(onView, failure -> onView.accept(null)));
    }

    /** The trackers list a drained node that was stopped as drained, and then not at all. It would take no chunk. */
    private boolean isRetired(String machineId, @Nullable ClusterView view) {
        return view != null
                && view.roster() != null
                && view.unansweredSeeds().isEmpty()
                && Stream.concat(
                                view.listSilentMembers().stream().map(SilentMember::node),
                                view.members().stream()
                                        .filter(member -> member.state() != HolderState.DRAINED)
                                        .map(NodeSummary::node))
                        .noneMatch(
                                node -> context.machines.resolveMachineId(node).equals(machineId));
    }

    private void reportFull(int slotBytes, Set<String> machines) {
        machines.addAll(machinesWithSpace);
        machines.addAll(failingMachines);
        listener.onFull(slotBytes, answeredAddresses.size(), !converged || machines.size() >= 2);
    }

    private void onProbeReply(NodeInfo node, Load load, int slotBytes) {
        RemoteHolder holder = holders.getOrCreate(node);
        holders.recordReply(holder, load);
        answeredAddresses.add(node.address());
        unansweredMembers.recordAnswer(node);
        if (selector.hasSpace(holder, slotBytes)
                && !holder.isUnreachableFor(UnansweredMembers.MAX_OUTAGE_NANOS, context)
                && !holder.getPutFailures().isFailingFor(Membership.RESTART_NANOS, context.getRunningNanos())) {
            boolean usable = selector.isUsable(holder, true);
            (usable ? machinesWithSpace : failingMachines).add(context.machines.resolveMachineId(node));
            if (usable) {
                domainsWithSpace.tryAddNode(node);
            }
            workingSet.addHolder(
                    holder,
                    member -> !selector.hasSpace(member, slotBytes) || (usable && !selector.isUsable(member, true)));
        }
    }
}

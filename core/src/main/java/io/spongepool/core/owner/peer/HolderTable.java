package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.message.DiskService;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** The holders that an owner talks to. Every request updates the holder's load and health. */
public final class HolderTable {
    private static final long MIN_HEDGE_DELAY_NANOS = 40 * Durations.MILLISECOND;

    private static final long STUCK_REQUEST_NANOS = 3 * Durations.SECOND;
    private static final long UNREACHABLE_PROBE_INTERVAL_NANOS = 500 * Durations.MILLISECOND;

    private final NodeContext context;
    private final RequestTable requests;
    private final Trigger progress;
    private final Map<NodeInfo, RemoteHolder> holders = new LinkedHashMap<>();
    private long meanLatencyNanos = 100 * Durations.MILLISECOND;

    public HolderTable(NodeContext context, RequestTable requests, Trigger progress) {
        this.context = context;
        this.requests = requests;
        this.progress = progress;
        requests.setUnexpectedSenderListener(this::onUnexpectedSender);
        context.problems.addSource(this::listProblems);
    }

    private List<Problem> listProblems() {
        List<NodeInfo> otherNodes = holders.keySet().stream()
                .filter(node -> !node.machineId().equals(context.self.machineId()))
                .toList();
        return context.machines.areJoinedByKernel(otherNodes)
                ? List.of(
                        Problem.createWarning(
                                "Shared kernel",
                                "The " + otherNodes.size()
                                        + " other nodes have one boot id, so they count as one machine and no stripe can be placed."
                                        + " If they are clones of a running virtual machine, reboot them or give each its own machine.id"))
                : List.of();
    }

    /** A holder that has restarted with another rack or machine id still has its copies. */
    private void onUnexpectedSender(NodeInfo expectedSender, NodeInfo sender) {
        RemoteHolder expected = holders.get(expectedSender);
        if (expected != null && !expected.getLease().getCopies().isEmpty()) {
            getOrCreate(sender).getLease().requestReconciliation();
        }
    }

    public RemoteHolder getOrCreate(NodeInfo node) {
        return holders.computeIfAbsent(node, RemoteHolder::new);
    }

    boolean contains(NodeInfo node) {
        return holders.containsKey(node);
    }

    public Collection<RemoteHolder> getHolders() {
        return holders.values();
    }

    public void sendRequest(
            RemoteHolder holder,
            LongFunction<PeerMessage> factory,
            long timeoutNanos,
            RequestTable.ReplyHandler handler) {
        long startNanos = context.getRunningNanos();
        requests.send(holder.getNode(), factory, timeoutNanos, reply -> {
            if (reply != null) {
                recordReply(holder, reply.load());
                recordTransfer(holder, reply, context.getRunningNanos() - startNanos);
            } else if (holder.getHealth().getReplyAgeNanos(context.getRunningNanos())
                            >= RequestTable.CONTROL_TIMEOUT_NANOS
                    && !holder.isUnreachable()) {
                markUnreachable(holder);
                requests.failRequestsTo(holder.getNode().address());
            }
            handler.onReply(reply);
            progress.request();
        });
    }

    private void recordTransfer(RemoteHolder holder, PeerMessage.Reply reply, long nanos) {
        DiskService service = reply instanceof PeerMessage.PutReply put
                ? put.service()
                : reply instanceof PeerMessage.GetReply get ? get.service() : null;
        if (service != null) {
            holder.getHealth()
                    .getTransferSpeed()
                    .recordTransfer(Math.max(0, nanos - service.getDelayNanos()), context.getNanos());
        }
    }

    /** Refreshes the holder's load, unless a probe is in flight or was sent within {@code minIntervalNanos}. */
    void probeHolder(RemoteHolder holder, long minIntervalNanos) {
        long startNanos = context.getNanos();
        if (!holder.getHealth().tryStartProbe(startNanos, minIntervalNanos)) {
            return;
        }
        // A probe that has to open the connection says nothing about the holder's speed.
        boolean connected =
                holder.getHealth().getReplyAgeNanos(context.getRunningNanos()) < RequestTable.CONTROL_TIMEOUT_NANOS;
        sendRequest(holder, PeerMessage.Probe::new, RequestTable.CONTROL_TIMEOUT_NANOS, reply -> {
            long excessNanos = context.getNanos() - startNanos - getHedgeDelayNanos();
            holder.getHealth().finishProbe(context.getNanos(), reply != null && connected ? excessNanos : 0);
        });
    }

    /** Adds the duration of a successful put to, or get from, remote memory to the estimate of normal latency. */
    public void recordLatency(long nanos) {
        meanLatencyNanos += (Math.min(nanos, 2 * getHedgeDelayNanos()) - meanLatencyNanos) / 16;
    }

    public long getHedgeDelayNanos() {
        return MIN_HEDGE_DELAY_NANOS + 2 * meanLatencyNanos;
    }

    /**
     * Runs {@code hedge} at most once, if a put stays pending on a slow holder. A probe tells a slow holder from a
     * disk queue, where a hedge would only add to the load of equally busy disks.
     */
    public void watchRequest(RemoteHolder holder, BooleanSupplier isPending, Runnable hedge) {
        BooleanSupplier isStuck = startStuckTimer();
        scheduleCheck(holder, isPending, () -> holder.isSuspect(context.getNanos()) || isStuck.getAsBoolean(), hedge);
    }

    /** The same for a get, whose hedge is costly: it waits for {@link RemoteHolder#isSlowToRead} or {@code isOverdue}. */
    public void watchGet(RemoteHolder holder, BooleanSupplier isPending, BooleanSupplier isOverdue, Runnable hedge) {
        scheduleCheck(holder, isPending, isOverdue, hedge);
    }

    /** Returns a test of whether a request that starts now has taken too long even for a holder that answers probes. */
    public BooleanSupplier startStuckTimer() {
        long startNanos = context.getRunningNanos();
        return () -> context.getRunningNanos() - startNanos >= STUCK_REQUEST_NANOS + 4 * meanLatencyNanos;
    }

    public void onDisconnect(String address) {
        for (RemoteHolder holder : holders.values()) {
            if (holder.getNode().address().equals(address) && !holder.isUnreachable()) {
                markUnreachable(holder);
            }
        }
    }

    public void onTick() {
        SlowHolderDetector.penalizeSlowHolders(holders.values(), context.getNanos());
        SlowHolderDetector.markReclaimedHolders(
                holders.values(), context.settings.getBackingTime().toNanos() / 2);
        List<RemoteHolder> unusedHolders =
                holders.values().stream().filter(RemoteHolder::isUnused).toList();
        for (RemoteHolder holder : unusedHolders) {
            holders.remove(holder.getNode());
            context.machines.removeNode(holder.getNode());
        }
        for (RemoteHolder holder : holders.values()) {
            if (!holder.isAnswering() && !holder.getLease().getCopies().isEmpty()) {
                probeHolder(holder, UNREACHABLE_PROBE_INTERVAL_NANOS);
            }
        }
    }

    public void recordReply(RemoteHolder holder, Load load) {
        if (holder.isUnreachable() || load.incarnation() != holder.getLoad().incarnation()) {
            // The holder may have lost copies, which the next renewal reveals.
            holder.getLease().requestRenewal();
        }
        setLoad(holder, load);
        holder.getHealth().recordReply(context.getRunningNanos());
    }

    void setLoad(RemoteHolder holder, Load load) {
        holder.setLoad(load);
        // A request can outlast the holder's entry, and nothing would then remove it from the machines.
        if (holders.get(holder.getNode()) == holder) {
            context.machines.recordNode(holder.getNode(), load.ids().kernelId());
        }
    }

    public void updateGauges() {
        List<RemoteHolder> holding = holders.values().stream()
                .filter(holder -> !holder.getLease().getCopies().isEmpty())
                .toList();
        context.metrics.set(Metric.HOLDERS, holding.size());
        context.metrics.set(
                Metric.UNREACHABLE_HOLDERS,
                holding.stream().filter(RemoteHolder::isUnreachable).count());
    }

    private void scheduleCheck(
            RemoteHolder holder, BooleanSupplier isPending, BooleanSupplier isOverdue, Runnable hedge) {
        context.schedule(getHedgeDelayNanos(), () -> {
            if (!isPending.getAsBoolean()) {
                return;
            }
            long now = context.getNanos();
            holder.getHealth().markSilentIfProbeOverdue(now, getHedgeDelayNanos());
            if (holder.isSlowToRead(now) || isOverdue.getAsBoolean()) {
                hedge.run();
                progress.request();
            } else {
                probeHolder(holder, getHedgeDelayNanos());
                scheduleCheck(holder, isPending, isOverdue, hedge);
            }
        });
    }

    private void markUnreachable(RemoteHolder holder) {
        holder.getHealth().markUnreachable(context.getRunningNanos());
        if (!holder.getLease().getCopies().isEmpty()) {
            context.environment
                    .eventLog()
                    .warn("Holder " + holder.getNode().address() + " of "
                            + holder.getLease().getCopies().size() + " chunks is unreachable");
        }
    }
}

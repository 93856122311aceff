package io.spongepool.core;

import io.spongepool.core.admin.AdminService;
import io.spongepool.core.admin.ClusterAdministration;
import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.GrantService;
import io.spongepool.core.api.SpillService;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Problems;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.holder.Holder;
import io.spongepool.core.holder.OwnerAddresses;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.membership.SilentMemberTable;
import io.spongepool.core.membership.Tracker;
import io.spongepool.core.message.HeldChunks;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerListener;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Reconciliation;
import io.spongepool.core.message.StableIds;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.core.owner.Owner;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.RepairReserve;
import io.spongepool.core.port.Environment;
import io.spongepool.core.port.Network;
import io.spongepool.core.port.PrefetchStore;
import io.spongepool.core.status.Build;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The state machines of one node. After construction, use it and its services only on the core executor. */
public final class NodeCore {
    /** Bounds a tracker's reply, which has the summaries of all nodes. */
    private static final int MAX_SUMMARY_ACTIVITY_COUNT = 8;

    private final NodeContext context;
    private final Capacity capacity;
    private final RepairReserve repairReserve;
    private final RequestTable requests;
    private final Tracker tracker;
    private final Membership membership;
    private final Holder holder;
    private final Owner owner;
    private final ClusterAdministration cluster;
    private final AdminService adminService = new Administration();
    private final PeerListener peerListener = new Dispatcher();
    private Build build = Build.UNKNOWN;

    public NodeCore(NodeInfo self, CoreSettings settings, Environment environment) {
        context = new NodeContext(self, settings, environment, this::createSnapshots);
        capacity = new Capacity(context);
        repairReserve = new RepairReserve(context, capacity);
        requests = new RequestTable(context);
        tracker = new Tracker(context);
        membership = new Membership(context, requests, this::createSummary);
        holder = new Holder(context, capacity, repairReserve, membership);
        owner = new Owner(context, capacity, repairReserve, requests, membership);
        cluster = new ClusterAdministration(context, requests, membership);
    }

    /** Recovers the state in the metadata log and starts the timers. Call it before any service is used. */
    public void start() {
        Environment environment = context.environment;
        environment.metadataLog().replay(record -> {
            owner.replay(record);
            holder.replay(record);
        });
        owner.finishRecovery();
        holder.finishRecovery();
        environment.localMemory().finishRestore();
        environment.localMemory().setResidentLimit(context.settings.getStagingBytes());
        environment.reservedMemory().finishRestore();
        environment.disk().finishRestore();
        // Persists the new epoch, and drops the addresses that were not restored before they are reused.
        context.logWriter.compactLog();
        owner.start();
        context.ticker.start(this::onTick);
    }

    public void setBuild(Build build) {
        this.build = build;
    }

    /** See {@link StableIds}. Other nodes learn the id only if it is {@code advertised}. Call it before {@link #start}. */
    public void setKernelId(long kernelId, boolean advertised) {
        context.machines.setOwnKernelId(kernelId);
        context.ids = new StableIds(0, advertised ? kernelId : 0);
    }

    /** Gives the node memory into which it fetches chunks ahead of merges. Call it before {@link #start}. */
    public void setPrefetchStore(PrefetchStore store) {
        context.prefetchStore = store;
    }

    /** Owners find their copies in the inventory of the new identity. */
    public void changeIdentity(NodeInfo self) {
        context.self = self;
    }

    public SpillService getSpillService() {
        return owner.getSpillService();
    }

    /** See {@link Owner#flushStaging}. */
    public void flushStaging(Runnable retry) {
        owner.flushStaging(retry);
    }

    /** See {@link Owner#hasBacklog}. */
    public boolean hasBacklog(SessionId id) {
        return owner.hasBacklog(id);
    }

    public GrantService getGrantService() {
        return owner.getGrantService();
    }

    public AdminService getAdminService() {
        return adminService;
    }

    public Problems getProblems() {
        return context.problems;
    }

    public SilentMemberTable getSilentMembers() {
        return tracker.getSilentMembers();
    }

    /** See {@link Membership#setFormerSeeds}. */
    public void setFormerSeeds(List<String> addresses, List<NodeInfo> previousMembers, boolean drained) {
        membership.setFormerSeeds(addresses, previousMembers, drained);
    }

    /** See {@link Membership#getKnownMembers}. */
    public List<NodeInfo> getKnownMembers() {
        return membership.getKnownMembers();
    }

    /** Returns an upper bound on the copies that this node's running verifications have yet to read. */
    public int countUnverifiedCopies() {
        return holder.describeHeldChunks().unverifiedCount()
                + owner.getScrubber().countPendingMembers();
    }

    public OwnerAddresses getOwnerAddresses() {
        return holder.getOwnerAddresses();
    }

    public PeerListener getPeerListener() {
        return peerListener;
    }

    private boolean onTick() {
        requests.onTick();
        context.diskTimer.onTick();
        capacity.onTick();
        repairReserve.onTick();
        owner.onTick();
        holder.onTick();
        tracker.onTick();
        updateRetirement();
        membership.onTick();
        return owner.hasSessions() || holder.hasLeases();
    }

    private void updateRetirement() {
        membership.setRetired(!owner.hasSessions() && holder.getReclaimer().getState() == HolderState.DRAINED);
    }

    private List<Snapshot> createSnapshots() {
        return List.of(owner.createSnapshot(), holder.createSnapshot());
    }

    private NodeSummary createSummary() {
        holder.updateGauges();
        owner.updateGauges();
        List<SessionStatus> sessions = owner.listSessions();
        return new NodeSummary(
                context.self,
                holder.getLoad(),
                holder.getReclaimer().getState(),
                capacity.getTotalLentBytes(),
                holder.getHeldDiskBytes(),
                sessions.stream().map(SessionStatus::storedBytes).reduce(TierBytes.ZERO, TierBytes::plus),
                owner.getPlacementRates(),
                sessions.size(),
                owner.getRedundancy().getDegradedStripeCount(),
                sessions.isEmpty() ? "" : sessions.get(0).taskName(),
                sessions.isEmpty() ? 0 : sessions.get(0).storedBytes().getTotal(),
                new NodeSummary.Details(
                        build,
                        context.metrics.get(Metric.RECLAIM_REMAINING_BYTES),
                        context.problems.listProblems(),
                        summarizeSessions(sessions),
                        new NodeSummary.ReservedUsage(
                                capacity.getReservedMemory().getUsedBytes(),
                                capacity.getReservedMemory().getLimitBytes()),
                        owner.getTenants().listUsages().stream()
                                .limit(TenantUsage.MAX_COUNT)
                                .toList()));
    }

    private static List<SessionStatus> summarizeSessions(List<SessionStatus> sessions) {
        return IntStream.range(0, Math.min(sessions.size(), NodeSummary.Details.MAX_SESSION_COUNT))
                .mapToObj(index -> index < MAX_SUMMARY_ACTIVITY_COUNT
                        ? sessions.get(index)
                        : sessions.get(index).withActivity(null))
                .map(SessionStatus::truncateTaskName)
                .toList();
    }

    private PeerMessage answerHealthRequest(PeerMessage.HealthRequest request) {
        Network network = context.environment.network();
        boolean holdsChunks = !holder.describeHeldChunks().owners().isEmpty();
        if (request.sequenceMark() == Reconciliation.VERIFY_MARK) {
            if (holdsChunks) {
                network.startReachabilityCheck();
            }
            holder.requestVerification();
            owner.getScrubber().requestVerification();
        }
        HeldChunks held = holder.describeHeldChunks();
        Reconciliation reconciliation = owner.getRedundancy().reconcileHolders(request.sequenceMark());
        // The problem of an unreachable holder reaches the requester only with a later report.
        boolean unconfirmed = holdsChunks && (network.isCheckingReachability() || !network.acceptsConnections());
        return new PeerMessage.HealthReply(
                request.requestId(),
                holder.getLoad(),
                unconfirmed ? reconciliation.addPendingHolder() : reconciliation,
                new HeldChunks(held.owners(), countUnverifiedCopies()));
    }

    private final class Dispatcher implements PeerListener {
        @Override
        public void onMessage(NodeInfo sender, PeerMessage message) {
            if (message instanceof PeerMessage.Reply reply) {
                requests.onReply(sender, reply);
            } else if (message instanceof PeerMessage.Evict evict) {
                owner.onEvict(sender, evict);
            } else if (message instanceof PeerMessage.CleanCopiesLost report) {
                owner.onCleanCopiesLost(report);
            } else if (message instanceof PeerMessage.Report report) {
                membership.markAsTracker();
                tracker.onReport(report.summary());
            } else if (message instanceof PeerMessage.TenantReport report) {
                tracker.getTenants().onReport(sender, report);
            } else if (message instanceof PeerMessage.TenantStates states) {
                owner.getTenants().onStates(states);
            } else if (message instanceof PeerMessage.SampleRequest request) {
                context.send(sender, tracker.createSample(sender, request, holder.getLoad()));
            } else if (message instanceof PeerMessage.SummaryRequest request) {
                context.send(sender, tracker.createSummaries(request, holder.getLoad()));
            } else if (message instanceof PeerMessage.HealthRequest request) {
                context.send(sender, answerHealthRequest(request));
            } else if (message instanceof PeerMessage.SessionsRequest request) {
                context.send(
                        sender,
                        new PeerMessage.SessionsReply(request.requestId(), holder.getLoad(), owner.listSessions()));
            } else if (message instanceof PeerMessage.EndSession request) {
                owner.endSession(request.sessionId(), sender.address());
                context.send(sender, new PeerMessage.LoadReply(request.requestId(), holder.getLoad()));
            } else if (message instanceof PeerMessage.Dismiss request) {
                tracker.getSilentMembers()
                        .dismissMember(
                                request.address(),
                                () -> context.send(
                                        sender, new PeerMessage.LoadReply(request.requestId(), holder.getLoad())));
            } else {
                holder.onRequest(sender, message);
            }
        }

        @Override
        public void onDisconnect(String address) {
            owner.onDisconnect(address);
            requests.failRequestsTo(address);
        }
    }

    private final class Administration implements AdminService {
        @Override
        public void setPoolLimits(long poolBytes, long dirtyBytes) {
            capacity.setLimits(poolBytes, dirtyBytes);
            holder.getReclaimer().applyLimits();
        }

        @Override
        public void setReservedMemory(long sizeBytes, long usableBytes) {
            capacity.getReservedMemory().setSize(sizeBytes, usableBytes);
        }

        @Override
        public void setMaxUnwrittenBytes(long bytes) {
            capacity.setMaxUnwrittenBytes(bytes);
        }

        @Override
        public void setLendLimit(long bytes) {
            holder.getReclaimer().setLendLimit(bytes);
        }

        @Override
        public void drain() {
            holder.getReclaimer().drain();
        }

        @Override
        public int closeContainerSessions(String containerId) {
            return owner.closeContainerSessions(containerId);
        }

        @Override
        public void assignTenant(SessionId id, String tenant) {
            owner.assignTenant(id, tenant);
        }

        @Override
        public void addProblemSource(Supplier<List<Problem>> source) {
            context.problems.addSource(source);
        }

        @Override
        public NodeStatus getStatus() {
            // The trackers must learn it before the caller does.
            updateRetirement();
            NodeSummary summary = createSummary();
            context.metrics.set(Metric.DEGRADED_STRIPES, summary.degradedStripeCount());
            capacity.updateGauges();
            membership.updateGauges();
            context.metrics.set(
                    Metric.PROBLEMS, summary.inferDetails().problems().size());
            return new NodeStatus(
                    summary,
                    context.metrics.createSnapshot(),
                    owner.getPlacedBytes(),
                    owner.listSessions(),
                    new NodeStatus.Activity(
                            owner.getWaits().getTotalWaits(),
                            owner.getWaits().getFetchedBytes(),
                            context.metrics.createLatencySnapshot()));
        }

        @Override
        public ClusterAdministration getCluster() {
            return cluster;
        }
    }
}

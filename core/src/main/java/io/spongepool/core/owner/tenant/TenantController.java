package io.spongepool.core.owner.tenant;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Priority;
import io.spongepool.core.message.TenantState;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.owner.session.Tenant;
import io.spongepool.core.owner.session.TenantTable;
import io.spongepool.core.pool.Capacity;
import io.spongepool.protocol.TierBytes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports the tenants' use to the trackers, and keeps this node's part of it within their limits and shares. No append waits
 * for it. While the cluster has one tenant and no limit, it sends nothing. See journal/design/tenants.md.
 */
public final class TenantController {
    private static final long REPORT_INTERVAL_NANOS = Durations.SECOND;

    /** Bounds the trackers' load if a small limit is filled again and again. */
    private static final long MIN_REPORT_INTERVAL_NANOS = 2 * Durations.MILLISECOND;

    /** Covers one lost answer. After it, the use on other nodes is unknown. */
    private static final long STATE_LIFETIME_NANOS = 2500 * Durations.MILLISECOND;

    /** Until a state is this old, no tracker that knows fewer nodes replaces it. That one may have just started. */
    private static final long STATE_PRECEDENCE_NANOS = 1500 * Durations.MILLISECOND;

    /** An excess of up to this part of a limit or share is kept. */
    private static final int TOLERANCE_DIVISOR = 64;

    /** All trackers send their shares at about the same time, and know of a release only after its report. */
    private static final long RELEASE_INTERVAL_NANOS = 200 * Durations.MILLISECOND;

    /** With sessions on fewer nodes, few tasks wait for the end of a turn. */
    private static final int MIN_PEAK_NODE_COUNT = 4;

    private final NodeContext context;
    private final SessionTable sessions;
    private final TenantTable tenants;
    private final Membership membership;
    private final WorkingSet workingSet;
    private final ActivityTable activities;
    private final MemoryReleaser releaser;
    private final Map<String, TenantUsage> reportedUsages = new HashMap<>();
    private long lastReportNanos = Durations.NEVER;
    private long lastReleaseNanos = Durations.NEVER;
    private long stateNanos = Durations.NEVER;
    private long lastRankingNanos = Durations.NEVER;
    private int stateMemberCount;
    private int stateOwnerCount;
    private boolean checkScheduled;

    public TenantController(
            NodeContext context,
            Capacity capacity,
            Membership membership,
            SessionTable sessions,
            OwnerIdentity identity,
            WorkingSet workingSet,
            CleanCopyTable cleanCopies) {
        this.context = context;
        this.sessions = sessions;
        this.membership = membership;
        this.workingSet = workingSet;
        tenants = sessions.getTenants();
        activities = new ActivityTable(context, sessions);
        releaser = new MemoryReleaser(context, capacity, identity, cleanCopies);
        tenants.connectCluster(membership::getMemberCount, this::checkSteps);
    }

    /** Returns the largest tenants first. */
    public List<TenantUsage> listUsages() {
        return tenants.getTenants().stream()
                .map(this::createUsage)
                .sorted(Comparator.comparingLong(usage -> -usage.totalBytes()))
                .toList();
    }

    /** Call it when the use of a tenant may have changed. A tenant with a limit is reported after each step. */
    public void checkSteps() {
        if (context.settings.hasTenantLimits() && !checkScheduled) {
            checkScheduled = true;
            context.schedule(Math.max(0, lastReportNanos + MIN_REPORT_INTERVAL_NANOS - context.getNanos()), () -> {
                checkScheduled = false;
                if (tenants.getTenants().stream().anyMatch(this::hasMadeStep)) {
                    sendReport();
                }
            });
        }
    }

    public void onTick() {
        activities.updateSessions(sessions.getSessions());
        if (!sessions.getSessions().isEmpty()
                && workingSet.getMembers().stream().anyMatch(TenantController::ranksLargeSessions)) {
            lastRankingNanos = context.getNanos();
        }
        releaser.updateTenants(tenants.getTenants());
        if (context.getNanos() - stateNanos > STATE_LIFETIME_NANOS) {
            tenants.getTenants().forEach(tenant -> tenant.setState(null));
            releaseExcess();
        }
        boolean limited = reportedUsages.values().stream()
                .anyMatch(usage -> usage.policy().hasLimit());
        boolean periodic = limited
                || (context.settings.getReportInterval().toNanos() > REPORT_INTERVAL_NANOS
                        && tenants.getTenants().stream().anyMatch(this::isPoolShared));
        if ((periodic && context.getNanos() - lastReportNanos >= REPORT_INTERVAL_NANOS)
                || tenants.getTenants().stream().anyMatch(this::hasNewDemand)) {
            sendReport();
        }
        if (context.getNanos() - lastReportNanos > STATE_LIFETIME_NANOS) {
            reportedUsages.clear();
        }
    }

    public void onStates(PeerMessage.TenantStates message) {
        if (message.memberCount() < stateMemberCount && context.getNanos() - stateNanos < STATE_PRECEDENCE_NANOS) {
            return;
        }
        stateNanos = context.getNanos();
        stateMemberCount = message.memberCount();
        stateOwnerCount = message.ownerCount();
        Map<String, TenantState> states = new HashMap<>();
        message.states().forEach(state -> states.put(state.name(), state));
        tenants.getTenants().forEach(tenant -> tenant.setState(states.get(tenant.getName())));
        releaseExcess();
    }

    /** Each node releases the same fraction of its part. It reports that at once, so that no other releases it too. */
    private void releaseExcess() {
        if (context.getNanos() - lastReleaseNanos < RELEASE_INTERVAL_NANOS) {
            return;
        }
        boolean released = false;
        for (Tenant tenant : tenants.getTenants()) {
            long limitExcessBytes =
                    computeExcessBytes(tenant, tenant.getPolicy().memoryLimitBytes());
            long shareExcessBytes = computeExcessBytes(tenant, tenant.getState().shareBytes());
            if (limitExcessBytes > 0) {
                released |= releaser.releaseMemory(tenant.getSessions().stream(), limitExcessBytes);
            } else if (shareExcessBytes > 0) {
                released |= releaser.releaseMemory(
                        tenant.getSessions().stream().filter(session -> !tryExemptSession(session)), shareExcessBytes);
            }
        }
        if (released) {
            lastReleaseNanos = context.getNanos();
            releaser.updateTenants(tenants.getTenants());
            sendReport();
        }
    }

    private static long computeExcessBytes(Tenant tenant, long allowedBytes) {
        long usedBytes = tenant.getState().otherMemoryBytes() + tenant.getMemoryBytes();
        return usedBytes - allowedBytes > allowedBytes / TOLERANCE_DIVISOR
                ? (long) ((double) (usedBytes - allowedBytes) / usedBytes * tenant.getMemoryBytes())
                : 0;
    }

    /** At a peak, tasks take turns with the disks and the memory. Evicting an active one would delay all that follow. */
    private boolean tryExemptSession(Session session) {
        return stateOwnerCount >= MIN_PEAK_NODE_COUNT
                && context.getNanos() - lastRankingNanos
                        <= context.settings.getBackingTime().toNanos()
                && activities.tryContinueTurn(session);
    }

    private static boolean ranksLargeSessions(RemoteHolder holder) {
        long minPriority = holder.getLoad().minPriority();
        return minPriority > Priority.LOWEST && minPriority < Priority.URGENT;
    }

    private boolean hasMadeStep(Tenant tenant) {
        if (!tenant.getPolicy().hasLimit()) {
            return false;
        }
        TenantUsage reported = reportedUsages.get(tenant.getName());
        return reported == null
                || Math.max(
                                Math.abs(tenant.getMemoryBytes() - reported.memoryBytes()),
                                Math.abs(tenant.getTotalBytes() - reported.totalBytes()))
                        >= tenants.getStepBytes(tenant);
    }

    /** A tenant that finds the memory taken would otherwise write to disk until the next periodic report. */
    private boolean hasNewDemand(Tenant tenant) {
        TenantUsage reported = reportedUsages.get(tenant.getName());
        return isPoolShared(tenant)
                && tenant.getSessions().stream().anyMatch(Session::isShortOfMemory)
                && activities.getDemandBytes(tenant) > (reported == null ? 0 : 2 * reported.demandBytes());
    }

    private boolean isPoolShared(Tenant tenant) {
        return tenants.getTenants().size() > 1 || membership.knowsOtherTenant(tenant.getName());
    }

    private void sendReport() {
        lastReportNanos = context.getNanos();
        List<TenantUsage> usages = listUsages();
        reportedUsages.clear();
        usages.forEach(usage -> reportedUsages.put(usage.name(), usage));
        membership.sendToTrackers(new PeerMessage.TenantReport(
                usages.stream().limit(TenantUsage.MAX_COUNT).toList()));
    }

    private TenantUsage createUsage(Tenant tenant) {
        return new TenantUsage(
                tenant.getName(),
                tenant.getPolicy(),
                tenant.getSessions().size(),
                tenant.getSessions().stream()
                        .map(session -> session.getStatus().storedBytes())
                        .reduce(TierBytes.ZERO, TierBytes::plus),
                tenant.getMemoryBytes(),
                tenant.getTotalBytes(),
                activities.getDemandBytes(tenant));
    }
}

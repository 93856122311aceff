package io.spongepool.core.membership;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.TenantState;
import io.spongepool.core.message.TenantUsage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A tracker's sums of the tenants' use. It grants nothing, so each tracker keeps its own, and a new one needs no history.
 * See journal/design/tenants.md.
 */
public final class TenantLedger {
    /** Leaves time for the reports of the releases that the previous shares have caused. */
    private static final long SHARE_INTERVAL_NANOS = 300 * Durations.MILLISECOND;

    /** Unchanged shares are repeated within the lifetime of a state. */
    private static final long REPEAT_INTERVAL_NANOS = Durations.SECOND;

    private static final class Reporter {
        List<TenantUsage> usages = List.of();
        long nodeId;
        long poolBytes;
        long reportNanos;
    }

    private static final class Sum {
        TenantPolicy policy = TenantPolicy.DEFAULT;
        int nodeCount;
        long memoryBytes;
        long totalBytes;
        long demandBytes;
    }

    private final NodeContext context;
    private final Map<String, Reporter> reporters = new LinkedHashMap<>();
    private final Map<String, Sum> sums = new LinkedHashMap<>();
    private Map<String, Long> shares = Map.of();
    private int demandingCount;
    private int ownerCount;
    private long lastShareNanos = Durations.NEVER;
    private long lastRepeatNanos = Durations.NEVER;

    TenantLedger(NodeContext context) {
        this.context = context;
    }

    /** Returns two tenants, or all if there are fewer, from which a node can tell whether it shares the pool. */
    List<String> listFirstTenants() {
        return sums.keySet().stream().limit(2).toList();
    }

    void onSummary(NodeSummary summary) {
        Reporter reporter = reporters.computeIfAbsent(summary.node().address(), unused -> new Reporter());
        long nodeId = summary.load().ids().nodeId();
        if (nodeId != reporter.nodeId && nodeId != 0) {
            // The node may have returned under another address.
            removeReporters(other -> other.nodeId == nodeId);
        }
        reporter.nodeId = nodeId;
        reporter.poolBytes = summary.getLendableBytes() + summary.storedBytes().localMemory();
        reporter.reportNanos = context.getRunningNanos();
        replaceUsages(reporter, summary.inferDetails().tenants());
    }

    public void onReport(NodeInfo sender, PeerMessage.TenantReport report) {
        Reporter reporter = reporters.get(sender.address());
        if (reporter != null) {
            reporter.reportNanos = context.getRunningNanos();
            replaceUsages(reporter, report.usages());
            if (report.usages().stream().anyMatch(usage -> usage.policy().hasLimit())) {
                sendStates(sender.address(), reporter);
            }
        }
    }

    void onTick() {
        long nowNanos = context.getRunningNanos();
        boolean repeatDue = nowNanos - lastRepeatNanos >= REPEAT_INTERVAL_NANOS;
        if (repeatDue) {
            lastRepeatNanos = nowNanos;
            expireReporters(nowNanos);
        }
        if ((sums.size() > 1 || !shares.isEmpty()) && nowNanos - lastShareNanos >= SHARE_INTERVAL_NANOS) {
            Map<String, Long> previousShares = shares;
            shares = sums.size() > 1 ? computeShares() : Map.of();
            Set<String> notifiedTenants = new HashSet<>(previousShares.keySet());
            notifiedTenants.removeAll(shares.keySet());
            shares.forEach((name, bytes) -> {
                if (repeatDue || requireNonNull(sums.get(name)).memoryBytes > bytes) {
                    notifiedTenants.add(name);
                }
            });
            if (!notifiedTenants.isEmpty()) {
                lastShareNanos = nowNanos;
                notifyReporters(notifiedTenants);
            }
        }
    }

    private void notifyReporters(Set<String> tenants) {
        reporters.forEach((address, reporter) -> {
            if (isReporting(reporter) && reporter.usages.stream().anyMatch(usage -> tenants.contains(usage.name()))) {
                sendStates(address, reporter);
            }
        });
    }

    /** The chunks of a silent node stay on their holders for a lease, and it may be restarting. */
    private void expireReporters(long nowNanos) {
        long lifetimeNanos = Math.max(
                context.settings.getLeaseDuration().toNanos(), Tracker.getReportLifetimeNanos(context.settings));
        removeReporters(reporter -> nowNanos - reporter.reportNanos > lifetimeNanos);
        for (Reporter reporter : reporters.values()) {
            if (!isReporting(reporter) && countDemand(reporter.usages) > 0) {
                replaceUsages(
                        reporter,
                        reporter.usages.stream().map(TenantUsage::withoutDemand).toList());
            }
        }
    }

    private void removeReporters(Predicate<Reporter> predicate) {
        reporters.values().removeIf(reporter -> {
            boolean removed = predicate.test(reporter);
            if (removed) {
                replaceUsages(reporter, List.of());
            }
            return removed;
        });
    }

    private boolean isReporting(Reporter reporter) {
        return context.getRunningNanos() - reporter.reportNanos <= Tracker.getReportLifetimeNanos(context.settings);
    }

    private Map<String, Long> computeShares() {
        long capacityBytes = 0;
        for (Reporter reporter : reporters.values()) {
            capacityBytes += isReporting(reporter) ? reporter.poolBytes : 0;
        }
        // Memory is released on all holders, but each demanding node finds only the part in its working set.
        long demandFactor =
                Math.max(1, reporters.size() / context.settings.getWorkingSetSize() / Math.max(1, demandingCount));
        List<FairShares.Claim> claims = new ArrayList<>();
        sums.forEach((name, sum) -> claims.add(new FairShares.Claim(
                name,
                sum.policy.weight(),
                Math.min(sum.policy.memoryLimitBytes(), sum.memoryBytes + demandFactor * sum.demandBytes))));
        // Without a demand, no tenant would use the released memory.
        return demandingCount > 0 ? FairShares.computeShares(claims, capacityBytes) : Map.of();
    }

    private void replaceUsages(Reporter reporter, List<TenantUsage> usages) {
        usages.forEach(usage -> addUsage(usage, 1).policy = usage.policy());
        reporter.usages.forEach(usage -> addUsage(usage, -1));
        ownerCount += (usages.isEmpty() ? 0 : 1) - (reporter.usages.isEmpty() ? 0 : 1);
        demandingCount += countDemand(usages) - countDemand(reporter.usages);
        reporter.usages = usages;
    }

    private static int countDemand(List<TenantUsage> usages) {
        return usages.stream().anyMatch(usage -> usage.demandBytes() > 0) ? 1 : 0;
    }

    private Sum addUsage(TenantUsage usage, int sign) {
        Sum sum = sums.computeIfAbsent(usage.name(), unused -> new Sum());
        sum.nodeCount += sign;
        sum.memoryBytes += sign * usage.memoryBytes();
        sum.totalBytes += sign * usage.totalBytes();
        sum.demandBytes += sign * usage.demandBytes();
        if (sum.nodeCount == 0) {
            sums.remove(usage.name());
        }
        return sum;
    }

    private void sendStates(String address, Reporter reporter) {
        List<TenantState> states = new ArrayList<>();
        for (TenantUsage usage : reporter.usages) {
            Sum sum = requireNonNull(sums.get(usage.name()));
            states.add(new TenantState(
                    usage.name(),
                    sum.memoryBytes - usage.memoryBytes(),
                    sum.totalBytes - usage.totalBytes(),
                    shares.getOrDefault(usage.name(), Long.MAX_VALUE)));
        }
        context.environment.network().send(address, new PeerMessage.TenantStates(reporters.size(), ownerCount, states));
    }
}

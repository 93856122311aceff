package io.spongepool.cli;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.Roster;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.core.status.Build;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.SessionActivity;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.node.admin.NodeSnapshot;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.admin.StatusSource;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitTimes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The status of many nodes in racks of 40, of which a few have problems. Its figures change with every report. */
final class GeneratedCluster implements StatusSource {
    private static final int DOWN_INDEX = 77;
    private static final List<String> TENANTS = List.of(
            "queue:root.adhoc",
            "queue:root.reports",
            "queue:root.etl",
            "namespace:analytics",
            "namespace:ml-training",
            "queue:root.default",
            "user:1000",
            "user:1001",
            "team:<img src=x onerror=alert(1)>",
            "user:1002",
            "user:1003",
            "user:1004",
            "user:1005");

    private final int nodeCount;
    private long reportCount;

    GeneratedCluster(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    @Override
    public synchronized CompletableFuture<NodeSnapshot> fetchSnapshot() {
        return CompletableFuture.completedFuture(
                new NodeSnapshot(new NodeStatus(createSummary(0), Map.of(), TierBytes.ZERO, List.of()), Map.of()));
    }

    @Override
    public synchronized CompletableFuture<StatusReport> fetchReport() {
        reportCount++;
        ClusterView view = new ClusterView(
                IntStream.range(0, nodeCount)
                        .filter(index -> index != DOWN_INDEX)
                        .mapToObj(this::createSummary)
                        .toList(),
                new Roster(0, List.of(new SilentMember(createNode(DOWN_INDEX), 7000 + 2000 * reportCount, true))));
        return fetchSnapshot().thenApply(snapshot -> StatusReport.from(snapshot, view));
    }

    private static NodeInfo createNode(int index) {
        return new NodeInfo("worker" + index + ":7420", "worker" + index, "/rack-%02d".formatted(index / 40));
    }

    /** Each session has another main cause, and the one of worker 996 has been blocked longest. */
    private static SessionActivity createActivity(int index) {
        WaitCause cause = List.of(WaitCause.values()).get(index % WaitCause.values().length);
        long nanos = index * 100_000_000L;
        boolean dueToHolder = cause.getKey().startsWith("holder") || cause == WaitCause.FAULT;
        return new SessionActivity(
                200_000,
                WaitTimes.of(cause, nanos).plus(WaitCause.NODE_CPU, nanos / 9),
                new TierBytes(0, (index % 4L) << 30, 0, (index % 2L) << 30),
                index % 2 == 0 ? 0 : 210L << 20,
                95L << 20,
                dueToHolder ? List.of(new SessionActivity.HolderWait("worker20:7420", nanos / 2)) : List.of());
    }

    private static TenantUsage createUsage(String tenant, TierBytes stored) {
        TenantPolicy policy = switch (tenant) {
            case "queue:root.etl" -> new TenantPolicy(3, Long.MAX_VALUE, Long.MAX_VALUE);
            case "queue:root.adhoc" -> new TenantPolicy(1, 700L << 30, 4L << 40);
            default -> TenantPolicy.DEFAULT;
        };
        long memoryBytes = stored.localMemory() + stored.remoteMemory() / 8 * 9;
        return new TenantUsage(tenant, policy, 1, stored, memoryBytes, stored.getTotal(), 0);
    }

    private NodeSummary createSummary(int index) {
        boolean reclaiming = index % 400 == 5;
        long lentBytes = reclaiming ? 47L << 20 : (index * 7L % 11) << 30;
        // The sessions of workers 3 and 6 are the largest, and swap their order with every report.
        long remoteBytes = index == 3 || index == 6 ? (60 + (index + reportCount) % 2 * 20) << 30 : (long) index << 25;
        TierBytes stored = new TierBytes(2L << 30, remoteBytes, (index % 4L) << 31, (index % 5L) << 30);
        String taskName = "attempt_1799412000000_0042_r_%06d_0".formatted(index);
        String tenant = TENANTS.get(Integer.numberOfTrailingZeros(index / 3 + 1) + index % 5);
        List<SessionStatus> sessions = index % 3 == 0
                ? List.of(new SessionStatus(
                        new SessionId(index * 0x1234567890abcdL, 0),
                        taskName,
                        1000,
                        index,
                        9,
                        stored,
                        stored,
                        createActivity(index),
                        tenant))
                : List.of();
        List<Problem> problems = index % 150 == 20
                ? List.of(Problem.createWarning("Disk failed", "Disk directory /data/2/spongepool has failed"))
                : List.of();
        return new NodeSummary(
                createNode(index),
                new Load(1, reclaiming ? 0 : 10L << 30, 0, 0, 1L << 40, 0, 0, 1, 0, 0),
                reclaiming ? HolderState.RECLAIMING : HolderState.ACTIVE,
                lentBytes,
                0,
                sessions.isEmpty() ? TierBytes.ZERO : stored,
                new TierBytes(1 << 20, (8 + reportCount % 3) << 20, 2 << 20, 1 << 20),
                sessions.size(),
                0,
                taskName,
                stored.getTotal(),
                index == 999
                        ? null
                        : new NodeSummary.Details(
                                new Build("0.1.0", "abc1234"),
                                reclaiming ? lentBytes : 0,
                                problems,
                                sessions,
                                NodeSummary.ReservedUsage.NONE,
                                sessions.isEmpty() ? List.of() : List.of(createUsage(tenant, stored))));
    }
}

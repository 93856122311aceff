package io.spongepool.node.admin;

import io.spongepool.core.admin.CapacityCheck;
import io.spongepool.core.common.MachineTable;
import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.RelayedProblem;
import io.spongepool.core.status.SessionActivity;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.TierBytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The document of {@code status --json} and of the web page. Fields may be added within a format version.
 *
 * @param warnings the messages of the node's own problems
 * @param problems those of all nodes, critical ones first
 * @param sessions the node's largest sessions
 * @param cluster null if no tracker answered
 */
public record StatusReport(
        int formatVersion,
        NodeRow node,
        List<String> warnings,
        List<ProblemRow> problems,
        Map<String, Long> metrics,
        List<SessionRow> sessions,
        @Nullable Cluster cluster) {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_SESSION_COUNT = 100;

    /** The downtime that promise P6 allows. */
    private static final Duration RESTART_TIME = Duration.ofSeconds(30);

    /** Accepts the documents of nodes that do not report problems. */
    public StatusReport {
        problems = Objects.requireNonNullElse(problems, List.of());
    }

    public record ProblemRow(String node, boolean critical, String title, String message) {
        static ProblemRow from(String node, Problem problem) {
            return new ProblemRow(node, problem.critical(), problem.title(), problem.message());
        }
    }

    /** A node that has stopped reporting and has not been dismissed. The sessions of its last report are stalled. */
    public record DownNodeRow(
            String address, String machineId, String rack, long downSeconds, List<SessionRow> largestSessions) {
        public DownNodeRow {
            largestSessions = Objects.requireNonNullElse(largestSessions, List.of());
        }
    }

    /**
     * One node. {@code storedBytes} and {@code writeBytesPerSecond} describe its own sessions. {@code version} and
     * {@code commit} are empty for release 0.1.0. In a cluster, the nodes of one machine have one {@code machineId}.
     * {@code reservedBytes} and {@code reservedLimitBytes} are parts of the lent memory and of its limit.
     */
    public record NodeRow(
            String address,
            String machineId,
            String rack,
            HolderState state,
            long lentBytes,
            long lendLimitBytes,
            long reservedBytes,
            long reservedLimitBytes,
            long heldDiskBytes,
            long diskFreeBytes,
            TierBytes storedBytes,
            TierBytes writeBytesPerSecond,
            int sessionCount,
            int degradedStripeCount,
            String largestTaskName,
            long largestSessionBytes,
            String version,
            String commit,
            long reclaimRemainingBytes,
            List<SessionRow> largestSessions) {
        public NodeRow {
            version = Objects.requireNonNullElse(version, "");
            commit = Objects.requireNonNullElse(commit, "");
            largestSessions = Objects.requireNonNullElse(largestSessions, List.of());
        }

        static NodeRow from(NodeSummary summary) {
            return from(summary, new MachineTable());
        }

        static NodeRow from(NodeSummary summary, MachineTable machines) {
            NodeSummary.Details details = summary.inferDetails();
            return new NodeRow(
                    summary.node().address(),
                    machines.resolveMachineId(summary.node()),
                    summary.node().rack(),
                    summary.state(),
                    summary.lentBytes(),
                    summary.getLendableBytes(),
                    details.reserved().usedBytes(),
                    details.reserved().limitBytes(),
                    summary.heldDiskBytes(),
                    summary.load().diskFreeBytes(),
                    summary.storedBytes(),
                    summary.writeRates(),
                    summary.sessionCount(),
                    summary.degradedStripeCount(),
                    summary.largestTaskName(),
                    summary.largestSessionBytes(),
                    details.build().version(),
                    details.build().commit(),
                    details.reclaimRemainingBytes(),
                    details.largestSessions().stream()
                            .map(session -> SessionRow.from(summary.node().address(), session))
                            .toList());
        }
    }

    /** One session, and the address of the node that owns it. {@code activity} is null and {@code tenant} empty where they are unknown. */
    public record SessionRow(
            String id,
            String node,
            String taskName,
            String tenant,
            long userId,
            long processId,
            int fileCount,
            TierBytes writtenBytes,
            TierBytes storedBytes,
            @Nullable ActivityRow activity) {
        public static final Comparator<SessionRow> LARGEST_FIRST =
                Comparator.comparingLong(session -> -session.storedBytes().getTotal());

        public SessionRow {
            id = Objects.requireNonNullElse(id, "");
            node = Objects.requireNonNullElse(node, "");
            tenant = Objects.requireNonNullElse(tenant, "");
        }

        static SessionRow from(String node, SessionStatus session) {
            SessionActivity activity = session.activity();
            return new SessionRow(
                    session.id().toString(),
                    node,
                    session.taskName(),
                    session.tenant(),
                    Integer.toUnsignedLong(session.userId()),
                    session.processId(),
                    session.fileCount(),
                    session.writtenBytes(),
                    session.storedBytes(),
                    activity == null ? null : ActivityRow.from(activity));
        }
    }

    /** The sums over all nodes that report to a tracker, and those nodes in the order of rack and address. */
    public record Cluster(
            int nodeCount,
            long machineCount,
            long sessionCount,
            long degradedStripeCount,
            long lentBytes,
            long lendLimitBytes,
            long reservedBytes,
            long reservedLimitBytes,
            long diskFreeBytes,
            TierBytes storedBytes,
            TierBytes writeBytesPerSecond,
            List<NodeRow> nodes,
            List<DownNodeRow> downNodes,
            List<TenantRow> tenants) {
        public Cluster {
            tenants = Objects.requireNonNullElse(tenants, List.of());
            downNodes = Objects.requireNonNullElse(downNodes, List.of());
        }

        static Cluster from(NodeSummary self, List<NodeSummary> members, List<SilentMember> downMembers) {
            MachineTable machines = new MachineTable();
            machines.setOwnKernelId(self.load().ids().kernelId());
            members.forEach(member ->
                    machines.recordNode(member.node(), member.load().ids().kernelId()));
            List<NodeRow> nodes = members.stream()
                    .map(member -> NodeRow.from(member, machines))
                    .sorted(Comparator.comparing(NodeRow::rack)
                            .thenComparingInt(node -> node.address().length())
                            .thenComparing(NodeRow::address))
                    .toList();
            return new Cluster(
                    nodes.size(),
                    nodes.stream().map(NodeRow::machineId).distinct().count(),
                    computeSum(nodes, NodeRow::sessionCount),
                    computeSum(nodes, NodeRow::degradedStripeCount),
                    computeSum(nodes, NodeRow::lentBytes),
                    computeSum(nodes, NodeRow::lendLimitBytes),
                    computeSum(nodes, NodeRow::reservedBytes),
                    computeSum(nodes, NodeRow::reservedLimitBytes),
                    computeSum(nodes, NodeRow::diskFreeBytes),
                    TierBytes.from(
                            tier -> computeSum(nodes, node -> node.storedBytes().get(tier))),
                    TierBytes.from(tier ->
                            computeSum(nodes, node -> node.writeBytesPerSecond().get(tier))),
                    nodes,
                    downMembers.stream()
                            .map(member -> new DownNodeRow(
                                    member.node().address(),
                                    member.node().machineId(),
                                    member.node().rack(),
                                    member.silenceMillis() / 1000,
                                    member.largestSessions().stream()
                                            .map(session -> SessionRow.from(
                                                    member.node().address(), session))
                                            .toList()))
                            .toList(),
                    TenantRow.sumTenants(members));
        }

        private static long computeSum(List<NodeRow> nodes, ToLongFunction<NodeRow> column) {
            return nodes.stream().mapToLong(column).sum();
        }
    }

    public static StatusReport from(NodeSnapshot snapshot, @Nullable ClusterView view) {
        Map<String, Long> metrics = new TreeMap<>();
        snapshot.listFlatSamples()
                .forEach(sample -> metrics.put(sample.getFlatName().toLowerCase(Locale.ROOT), sample.value()));
        NodeSummary self = snapshot.status().summary();
        // A tracker's copy of this node's summary is up to a report interval old.
        List<NodeSummary> members = new ArrayList<>(List.of(self));
        List<SilentMember> downMembers = List.of();
        if (view != null) {
            Predicate<NodeInfo> isOther =
                    node -> !node.address().equals(self.node().address());
            view.members().stream()
                    .filter(member -> isOther.test(member.node()))
                    .forEach(members::add);
            downMembers = view.listSilentMembers().stream()
                    .filter(member -> member.isDown() && isOther.test(member.node()))
                    .toList();
        }
        Optional<ProblemRow> capacityProblem = Optional.ofNullable(view)
                .flatMap(known -> CapacityCheck.findProblem(
                        self.node(), snapshot.status().get(Metric.DISK_AVAILABLE_BYTES), known))
                .map(problem -> ProblemRow.from(self.node().address(), problem));
        return new StatusReport(
                FORMAT_VERSION,
                NodeRow.from(self),
                snapshot.listWarnings(),
                Stream.concat(capacityProblem.stream(), listProblems(members, downMembers).stream())
                        .toList(),
                metrics,
                snapshot.status().sessions().stream()
                        .limit(MAX_SESSION_COUNT)
                        .map(session -> SessionRow.from(self.node().address(), session))
                        .toList(),
                view == null ? null : Cluster.from(self, members, downMembers));
    }

    /** Returns the report of this node alone, with {@code message} as its first problem. */
    static StatusReport fromTrackerFailure(NodeSnapshot snapshot, String message) {
        StatusReport own = from(snapshot, null);
        ProblemRow failure = new ProblemRow(own.node.address(), true, "No tracker", message);
        return new StatusReport(
                FORMAT_VERSION,
                own.node,
                own.warnings,
                Stream.concat(Stream.of(failure), own.problems.stream()).toList(),
                own.metrics,
                own.sessions,
                null);
    }

    private static List<ProblemRow> listProblems(List<NodeSummary> members, List<SilentMember> downMembers) {
        List<ProblemRow> rows = new ArrayList<>();
        for (SilentMember member : downMembers) {
            String address = member.node().address();
            Duration silence = Duration.ofMillis(member.silenceMillis());
            boolean tasksUnknown = !member.idle() && member.largestSessions().isEmpty();
            rows.add(new ProblemRow(
                    address,
                    true,
                    "Node down",
                    "No report for " + formatAge(silence) + (tasksUnknown ? ", and its tasks are unknown" : "")
                            + "; start it, or run 'spongepool dismiss " + address + "'"));
            for (SessionStatus session : member.largestSessions()) {
                rows.add(new ProblemRow(address, true, Problem.TASK_STALLED, describeStall(session, silence)));
            }
        }
        Set<String> reportingAddresses =
                members.stream().map(member -> member.node().address()).collect(Collectors.toSet());
        // Each tracker relays the same problems, also of a member that reports to another one.
        Set<ProblemRow> relayedRows = new LinkedHashSet<>();
        for (NodeSummary member : members) {
            for (Problem problem : member.inferDetails().problems()) {
                RelayedProblem.decodeProblem(problem)
                        .ifPresentOrElse(
                                relayed -> relayedRows.add(ProblemRow.from(relayed.address(), relayed.problem())),
                                () -> rows.add(ProblemRow.from(member.node().address(), problem)));
            }
        }
        relayedRows.stream()
                .filter(row -> !reportingAddresses.contains(row.node()))
                .forEach(rows::add);
        rows.sort(Comparator.comparing((ProblemRow row) -> !row.critical())
                .thenComparing(ProblemRow::title)
                .thenComparingInt(row -> row.node().length())
                .thenComparing(ProblemRow::node));
        return rows;
    }

    private static String describeStall(SessionStatus session, Duration silence) {
        return "Task " + session.taskName() + " was running when its node went down"
                + (silence.compareTo(RESTART_TIME) < 0
                        ? ", and may fail unless the node is back within " + formatAge(RESTART_TIME) + " of that"
                        : " " + formatAge(silence) + " ago, so the engine may have to rerun it");
    }

    private static String formatAge(Duration age) {
        if (age.toMinutes() < 2) {
            return age.toSeconds() + " s";
        }
        return age.toHours() < 2 ? age.toMinutes() + " min" : age.toHours() + " h";
    }

    public static StatusReport fromJson(String json) {
        return Json.parseJson(json, StatusReport.class);
    }

    public String toJson() {
        return Json.formatJson(this);
    }

    public long getMetric(Metric metric) {
        return metrics.getOrDefault(metric.name().toLowerCase(Locale.ROOT), 0L);
    }
}

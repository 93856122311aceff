package io.spongepool.cli;

import static io.spongepool.core.status.Text.formatCount;
import static io.spongepool.node.config.Units.formatSize;
import static java.util.Objects.requireNonNull;

import io.spongepool.core.status.Build;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Text;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.admin.SessionsReport;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.admin.StatusReport.Cluster;
import io.spongepool.node.admin.StatusReport.NodeRow;
import io.spongepool.node.admin.StatusReport.ProblemRow;
import io.spongepool.node.admin.StatusReport.SessionRow;
import io.spongepool.node.admin.TenantRow;
import io.spongepool.protocol.Tier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a status report for a terminal. */
final class StatusFormat {
    private static final int ID_PREFIX_LENGTH = 12;
    private static final int MAX_TASK_NAME_LENGTH = 72;
    private static final int MAX_TENANT_LENGTH = 48;

    private StatusFormat() {}

    static String formatReport(StatusReport report, int maxRowCount) {
        List<String> sections = new ArrayList<>();
        Cluster cluster = report.cluster();
        sections.add(cluster == null ? "Cluster: unknown, because no tracker answered" : formatTotals(cluster));
        sections.add(formatProblems(report, maxRowCount));
        if (cluster != null) {
            sections.add(formatTiers(cluster));
            sections.add(formatTenants(cluster, maxRowCount));
            sections.add(formatNodes(cluster, report.problems(), maxRowCount));
        }
        Stream<SessionRow> otherSessions = Stream.ofNullable(cluster)
                .flatMap(known -> known.nodes().stream())
                .filter(node -> !node.address().equals(report.node().address()))
                .flatMap(node -> node.largestSessions().stream());
        sections.add(createSessionTable()
                .formatRows(
                        Stream.concat(report.sessions().stream(), otherSessions)
                                .sorted(SessionRow.LARGEST_FIRST)
                                .toList(),
                        maxRowCount));
        sections.add("This node: %s, %s, %s"
                .formatted(
                        DisplayText.escapeControlCharacters(report.node().address()),
                        formatState(report),
                        formatCount(report.node().sessionCount(), "session")));
        return joinSections(sections);
    }

    static String formatSessionsReport(SessionsReport report, int maxRowCount) {
        return joinSections(List.of(
                createSessionTable()
                        .setDetails(session -> ActivityFormat.formatActivity(session.activity()))
                        .formatRows(report.sessions(), maxRowCount),
                formatCount(report.sessionCount(), "session"),
                report.unansweredNodes().isEmpty()
                        ? ""
                        : "Warning: these nodes are down, unreachable or of an older release, and their sessions are missing: "
                                + DisplayText.escapeControlCharacters(String.join(", ", report.unansweredNodes()))));
    }

    static String formatState(StatusReport report) {
        return formatState(report.node().state(), report.getMetric(Metric.RECLAIM_REMAINING_BYTES));
    }

    private static String formatState(HolderState state, long remainingBytes) {
        return state == HolderState.RECLAIMING || state == HolderState.DRAINING
                ? formatName(state) + " (" + formatSize(remainingBytes) + " left)"
                : formatName(state);
    }

    private static String formatTotals(Cluster cluster) {
        return "Cluster: %s on %s, %s, %s%s\nLent memory: %s; limit: %s; free disk: %s%s"
                .formatted(
                        formatCount(cluster.nodeCount(), "node"),
                        formatCount(cluster.machineCount(), "machine"),
                        formatCount(cluster.sessionCount(), "session"),
                        formatCount(cluster.degradedStripeCount(), "degraded stripe"),
                        cluster.downNodes().isEmpty()
                                ? ""
                                : ", " + formatCount(cluster.downNodes().size(), "node") + " down",
                        formatSize(cluster.lentBytes()),
                        formatSize(cluster.lendLimitBytes()),
                        formatSize(cluster.diskFreeBytes()),
                        cluster.reservedBytes() + cluster.reservedLimitBytes() == 0
                                ? ""
                                : "\nOf that, reserved memory: %s; limit: %s"
                                        .formatted(
                                                formatSize(cluster.reservedBytes()),
                                                formatSize(cluster.reservedLimitBytes())));
    }

    private static String formatProblems(StatusReport report, int maxRowCount) {
        if (report.problems().isEmpty()) {
            // A node of an older release reports only its own warnings.
            return report.warnings().stream()
                    .map(warning -> "Warning: " + warning)
                    .collect(Collectors.joining("\n"));
        }
        // The first node of every kind comes first, so that a truncated table still shows all kinds.
        Set<String> titles = new HashSet<>();
        Map<Boolean, List<ProblemRow>> rows =
                report.problems().stream().collect(Collectors.partitioningBy(row -> titles.add(row.title())));
        return new Table<ProblemRow>()
                .addText("PROBLEM", row -> (row.critical() ? "CRITICAL: " : "Warning: ") + row.title())
                .addText("NODE", ProblemRow::node)
                .addText("DETAILS", ProblemRow::message)
                .formatRows(
                        report.problems().size() <= maxRowCount
                                ? report.problems()
                                : Stream.of(true, false)
                                        .flatMap(first -> requireNonNull(rows.get(first)).stream())
                                        .toList(),
                        maxRowCount);
    }

    private static String formatTiers(Cluster cluster) {
        return new Table<Tier>()
                .addText("TIER", StatusFormat::formatName)
                .addSize("STORED", cluster.storedBytes()::get)
                .addNumber(
                        "WRITE RATE",
                        tier -> formatSize(cluster.writeBytesPerSecond().get(tier)) + "/s")
                .formatRows(List.of(Tier.values()), Integer.MAX_VALUE);
    }

    private static String formatTenants(Cluster cluster, int maxRowCount) {
        return new Table<TenantRow>()
                .addText("TENANT", tenant -> formatTenant(tenant.name()))
                .addNumber("SESSIONS", TenantRow::sessionCount)
                .addNumber("WEIGHT", TenantRow::weight)
                .addSize("MEMORY", TenantRow::memoryBytes)
                .addNumber("MEMORY LIMIT", tenant -> formatLimit(tenant.memoryLimitBytes()))
                .addSize("STORED", tenant -> tenant.storedBytes().getTotal())
                .addNumber("TOTAL LIMIT", tenant -> formatLimit(tenant.totalLimitBytes()))
                .formatRows(cluster.tenants(), maxRowCount);
    }

    private static String formatTenant(String tenant) {
        return tenant.isEmpty() ? "unknown" : Text.truncateText(tenant, MAX_TENANT_LENGTH);
    }

    private static String formatLimit(@Nullable Long bytes) {
        return bytes == null ? "none" : formatSize(bytes);
    }

    private static String formatNodes(Cluster cluster, List<ProblemRow> problems, int maxRowCount) {
        Set<String> nodesWithProblems = problems.stream().map(ProblemRow::node).collect(Collectors.toSet());
        // Nodes that need attention come first, so that a truncated table still shows them.
        Comparator<NodeRow> order = Comparator.comparing((NodeRow node) -> nodesWithProblems.contains(node.address()))
                .thenComparing(node -> node.state() != HolderState.ACTIVE)
                .thenComparingLong(NodeRow::lentBytes)
                .reversed();
        return new Table<NodeRow>()
                .addText("NODE", NodeRow::address)
                .addText("RACK", NodeRow::rack)
                .addText("STATE", node -> formatState(node.state(), node.reclaimRemainingBytes()))
                .addSize("LENT", NodeRow::lentBytes)
                .addSize("LIMIT", NodeRow::lendLimitBytes)
                .addSize("HELD ON DISK", NodeRow::heldDiskBytes)
                .addNumber("SESSIONS", NodeRow::sessionCount)
                .addSize("SPILLED", node -> node.storedBytes().getTotal())
                .addNumber("DEGRADED", NodeRow::degradedStripeCount)
                .addText("VERSION", node -> new Build(node.version(), node.commit()))
                .formatRows(cluster.nodes().stream().sorted(order).toList(), maxRowCount);
    }

    private static Table<SessionRow> createSessionTable() {
        Table<SessionRow> table = new Table<SessionRow>()
                .addText(
                        "SESSION",
                        session -> session.id()
                                .substring(
                                        0,
                                        Math.min(ID_PREFIX_LENGTH, session.id().length())))
                .addText("NODE", SessionRow::node)
                .addText("TENANT", session -> formatTenant(session.tenant()))
                .addNumber("UID", SessionRow::userId)
                .addNumber("PID", SessionRow::processId)
                .addNumber("FILES", SessionRow::fileCount);
        for (Tier tier : Tier.values()) {
            table.addSize(
                    tier.name().replace('_', ' '),
                    session -> session.storedBytes().get(tier));
        }
        return table.addText("TASK", session -> Text.truncateText(session.taskName(), MAX_TASK_NAME_LENGTH));
    }

    private static String joinSections(List<String> sections) {
        return sections.stream().filter(section -> !section.isEmpty()).collect(Collectors.joining("\n\n"));
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}

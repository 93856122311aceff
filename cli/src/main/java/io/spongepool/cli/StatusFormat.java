package io.spongepool.cli;

import static io.spongepool.cli.Table.formatCount;
import static io.spongepool.node.config.Units.formatSize;

import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.admin.StatusReport.Cluster;
import io.spongepool.node.admin.StatusReport.NodeRow;
import io.spongepool.node.admin.StatusReport.SessionRow;
import io.spongepool.protocol.Tier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats a status report for a terminal. */
final class StatusFormat {
    /** Nodes that need attention come first, so that a truncated table still shows them. */
    private static final Comparator<NodeRow> NODE_ORDER = Comparator.comparingInt(NodeRow::degradedStripeCount)
            .thenComparing(node -> node.state() != HolderState.ACTIVE)
            .thenComparingLong(NodeRow::lentBytes)
            .reversed();

    private StatusFormat() {}

    static String formatReport(StatusReport report, int maxRowCount) {
        List<String> sections = new ArrayList<>();
        Cluster cluster = report.cluster();
        if (cluster == null) {
            sections.add("Cluster: unknown, because no tracker answered");
        } else {
            sections.add("Cluster: %s on %s, %s, %s\nLent memory: %s of %s; free disk: %s"
                    .formatted(
                            formatCount(cluster.nodeCount(), "node"),
                            formatCount(cluster.machineCount(), "machine"),
                            formatCount(cluster.sessionCount(), "session"),
                            formatCount(cluster.degradedStripeCount(), "degraded stripe"),
                            formatSize(cluster.lentBytes()),
                            formatSize(cluster.lendLimitBytes()),
                            formatSize(cluster.diskFreeBytes())));
            sections.add(formatTiers(cluster));
            sections.add(formatNodes(cluster, maxRowCount));
            sections.add(formatLargestSessions(cluster, maxRowCount));
        }
        sections.add("This node: %s, %s, %s"
                .formatted(
                        DisplayText.escapeControlCharacters(report.node().address()),
                        formatState(report),
                        formatCount(report.node().sessionCount(), "session")));
        sections.add(formatSessions(report.sessions(), maxRowCount));
        sections.add(
                report.warnings().stream().map(warning -> "Warning: " + warning).collect(Collectors.joining("\n")));
        sections.removeIf(String::isEmpty);
        return String.join("\n\n", sections);
    }

    static String formatState(StatusReport report) {
        HolderState state = report.node().state();
        return state == HolderState.RECLAIMING || state == HolderState.DRAINING
                ? formatName(state) + " (" + formatSize(report.getMetric(Metric.RECLAIM_REMAINING_BYTES)) + " left)"
                : formatName(state);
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

    private static String formatNodes(Cluster cluster, int maxRowCount) {
        return new Table<NodeRow>()
                .addText("NODE", NodeRow::address)
                .addText("RACK", NodeRow::rack)
                .addText("STATE", node -> formatName(node.state()))
                .addSize("LENT", NodeRow::lentBytes)
                .addSize("LIMIT", NodeRow::lendLimitBytes)
                .addSize("HELD ON DISK", NodeRow::heldDiskBytes)
                .addNumber("SESSIONS", NodeRow::sessionCount)
                .addSize("SPILLED", node -> node.storedBytes().getTotal())
                .addNumber("DEGRADED", NodeRow::degradedStripeCount)
                .formatRows(cluster.nodes().stream().sorted(NODE_ORDER).toList(), maxRowCount);
    }

    private static String formatLargestSessions(Cluster cluster, int maxRowCount) {
        return new Table<NodeRow>()
                .addText("NODE", NodeRow::address)
                .addSize("STORED", NodeRow::largestSessionBytes)
                .addText("LARGEST SESSION", NodeRow::largestTaskName)
                .formatRows(
                        cluster.nodes().stream()
                                .filter(node -> node.sessionCount() > 0)
                                .sorted(Comparator.comparingLong(NodeRow::largestSessionBytes)
                                        .reversed())
                                .toList(),
                        maxRowCount);
    }

    private static String formatSessions(List<SessionRow> sessions, int maxRowCount) {
        Table<SessionRow> table = new Table<SessionRow>()
                .addNumber("UID", SessionRow::userId)
                .addNumber("PID", SessionRow::processId)
                .addNumber("FILES", SessionRow::fileCount);
        for (Tier tier : Tier.values()) {
            table.addSize(
                    tier.name().replace('_', ' '),
                    session -> session.storedBytes().get(tier));
        }
        return table.addText("TASK", SessionRow::taskName).formatRows(sessions, maxRowCount);
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}

package io.spongepool.node.admin;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.TierBytes;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The document of {@code status --json} and of the web page. Fields may be added within a format version.
 *
 * @param sessions the node's largest sessions
 * @param cluster null if no tracker answered
 */
public record StatusReport(
        int formatVersion,
        NodeRow node,
        List<String> warnings,
        Map<String, Long> metrics,
        List<SessionRow> sessions,
        @Nullable Cluster cluster) {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_SESSION_COUNT = 100;
    private static final Gson GSON = new GsonBuilder().serializeNulls().create();

    /** One node. {@code storedBytes} and {@code writeBytesPerSecond} describe its own sessions. */
    public record NodeRow(
            String address,
            String machineId,
            String rack,
            HolderState state,
            long lentBytes,
            long lendLimitBytes,
            long heldDiskBytes,
            long diskFreeBytes,
            TierBytes storedBytes,
            TierBytes writeBytesPerSecond,
            int sessionCount,
            int degradedStripeCount,
            String largestTaskName,
            long largestSessionBytes) {
        static NodeRow from(NodeSummary summary) {
            return new NodeRow(
                    summary.node().address(),
                    summary.node().machineId(),
                    summary.node().rack(),
                    summary.state(),
                    summary.lentBytes(),
                    summary.load().lendLimitBytes(),
                    summary.heldDiskBytes(),
                    summary.load().diskFreeBytes(),
                    summary.storedBytes(),
                    summary.writeRates(),
                    summary.sessionCount(),
                    summary.degradedStripeCount(),
                    summary.largestTaskName(),
                    summary.largestSessionBytes());
        }
    }

    /** One session of the reporting node. */
    public record SessionRow(
            String taskName,
            long userId,
            long processId,
            int fileCount,
            TierBytes writtenBytes,
            TierBytes storedBytes) {
        static SessionRow from(SessionStatus session) {
            return new SessionRow(
                    session.taskName(),
                    Integer.toUnsignedLong(session.userId()),
                    session.processId(),
                    session.fileCount(),
                    session.writtenBytes(),
                    session.storedBytes());
        }
    }

    /** The sums over all nodes that a tracker knows, and those nodes in the order of rack and address. */
    public record Cluster(
            int nodeCount,
            long machineCount,
            long sessionCount,
            long degradedStripeCount,
            long lentBytes,
            long lendLimitBytes,
            long diskFreeBytes,
            TierBytes storedBytes,
            TierBytes writeBytesPerSecond,
            List<NodeRow> nodes) {
        static Cluster from(List<NodeSummary> members) {
            List<NodeRow> nodes = members.stream()
                    .map(NodeRow::from)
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
                    computeSum(nodes, NodeRow::diskFreeBytes),
                    TierBytes.from(
                            tier -> computeSum(nodes, node -> node.storedBytes().get(tier))),
                    TierBytes.from(tier ->
                            computeSum(nodes, node -> node.writeBytesPerSecond().get(tier))),
                    nodes);
        }

        private static long computeSum(List<NodeRow> nodes, ToLongFunction<NodeRow> column) {
            return nodes.stream().mapToLong(column).sum();
        }
    }

    public static StatusReport from(NodeSnapshot snapshot, @Nullable List<NodeSummary> members) {
        Map<String, Long> metrics = new TreeMap<>();
        snapshot.listSamples()
                .forEach(sample -> metrics.put(sample.getFlatName().toLowerCase(Locale.ROOT), sample.value()));
        NodeSummary self = snapshot.status().summary();
        // A tracker's copy of this node's summary is up to a report interval old.
        Cluster cluster = members == null
                ? null
                : Cluster.from(Stream.concat(
                                Stream.of(self),
                                members.stream()
                                        .filter(member -> !member.node()
                                                .address()
                                                .equals(self.node().address())))
                        .toList());
        return new StatusReport(
                FORMAT_VERSION,
                NodeRow.from(self),
                snapshot.listWarnings(),
                metrics,
                snapshot.status().sessions().stream()
                        .limit(MAX_SESSION_COUNT)
                        .map(SessionRow::from)
                        .toList(),
                cluster);
    }

    public static StatusReport fromJson(String json) {
        return GSON.fromJson(json, StatusReport.class);
    }

    public String toJson() {
        return GSON.toJson(this);
    }

    public long getMetric(Metric metric) {
        return metrics.getOrDefault(metric.name().toLowerCase(Locale.ROOT), 0L);
    }
}

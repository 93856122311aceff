package io.spongepool.node.admin;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.TierBytes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The status of an imaginary cluster whose node {@code i} lends {@code i % 11} GiB of 10 GiB. */
public record FixedStatusSource(int nodeCount, String taskName, Map<Metric, Long> metrics) implements StatusSource {
    public static List<MetricSample> listAllSamples() {
        return new FixedStatusSource(1, "task", Map.of()).fetchSnapshot().join().listSamples();
    }

    @Override
    public CompletableFuture<NodeSnapshot> fetchSnapshot() {
        NodeStatus status = new NodeStatus(createSummary(0), metrics, new TierBytes(1, 2, 3, 4), List.of());
        return CompletableFuture.completedFuture(
                new NodeSnapshot(status, Map.of(Metric.CREDENTIAL_EXPIRY_TIMESTAMP_SECONDS, 1L)));
    }

    @Override
    public CompletableFuture<StatusReport> fetchReport() {
        return fetchSnapshot()
                .thenApply(snapshot -> StatusReport.from(
                        snapshot,
                        new ClusterView(
                                IntStream.range(0, nodeCount)
                                        .mapToObj(this::createSummary)
                                        .toList(),
                                null)));
    }

    private NodeSummary createSummary(int index) {
        return new NodeSummary(
                new NodeInfo("worker" + index + ":7420", "worker" + index, "/rack-%02d".formatted(index / 40)),
                new Load(1, 10L << 30, 0, 0, 0, 0, 0, 1),
                index % 97 == 5 ? HolderState.RECLAIMING : HolderState.ACTIVE,
                (index % 11L) << 30,
                0,
                new TierBytes(0, 1 << 30, 0, 0),
                new TierBytes(0, 1 << 20, 0, 0),
                1,
                metrics.getOrDefault(Metric.DEGRADED_STRIPES, 0L).intValue(),
                taskName,
                1 << 30,
                null);
    }
}

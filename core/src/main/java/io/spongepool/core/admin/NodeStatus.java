package io.spongepool.core.admin;

import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.TierBytes;
import java.util.List;
import java.util.Map;

/** A snapshot of one node, with a value for every metric and the sessions in descending order of size. */
public record NodeStatus(
        NodeSummary summary, Map<Metric, Long> metrics, TierBytes placedBytes, List<SessionStatus> sessions) {
    public long get(Metric metric) {
        return metrics.getOrDefault(metric, 0L);
    }
}

package io.spongepool.node.admin;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.status.Build;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.Tier;
import io.spongepool.protocol.TierBytes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The state of all parts of one node.
 *
 * @param hostMetrics the metrics that the state machines do not have, such as those of the network
 */
public record NodeSnapshot(NodeStatus status, Map<Metric, Long> hostMetrics) {
    public List<MetricSample> listSamples() {
        return Stream.of(Metric.values()).flatMap(this::streamSamples).toList();
    }

    /** Returns the messages of this node's problems, each as one line. */
    public List<String> listWarnings() {
        return status.summary().inferDetails().problems().stream()
                .map(problem -> DisplayText.escapeControlCharacters(problem.message()))
                .toList();
    }

    private Stream<MetricSample> streamSamples(Metric metric) {
        return switch (metric) {
            case BUILD_INFO -> {
                Build build = status.summary().inferDetails().build();
                yield Stream.of(
                        new MetricSample(metric, Map.of("version", build.version(), "commit", build.commit()), 1));
            }
            case PLACED_BYTES_TOTAL -> streamTiers(metric, status.placedBytes());
            case STORED_BYTES -> streamTiers(metric, status.summary().storedBytes());
            case CREDENTIAL_EXPIRY_TIMESTAMP_SECONDS ->
                Stream.ofNullable(hostMetrics.get(metric)).map(value -> new MetricSample(metric, Map.of(), value));
            default ->
                Stream.of(new MetricSample(metric, Map.of(), hostMetrics.getOrDefault(metric, status.get(metric))));
        };
    }

    private static Stream<MetricSample> streamTiers(Metric metric, TierBytes bytes) {
        return Stream.of(Tier.values())
                .map(tier -> new MetricSample(
                        metric,
                        Map.of(MetricSample.TIER_LABEL, tier.name().toLowerCase(Locale.ROOT)),
                        bytes.get(tier)));
    }
}

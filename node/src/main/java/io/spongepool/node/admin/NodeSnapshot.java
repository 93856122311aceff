package io.spongepool.node.admin;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.common.Durations;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.core.status.Build;
import io.spongepool.core.status.LatencyHistogram;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Operation;
import io.spongepool.protocol.Tier;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitCause;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The state of all parts of one node.
 *
 * @param hostMetrics the metrics that the state machines do not have, such as those of the network
 */
public record NodeSnapshot(NodeStatus status, Map<Metric, Long> hostMetrics) {
    private static final int MAX_TENANT_LABEL_COUNT = 20;

    /** Omits the samples whose labels are users' text, which cannot be part of a name. */
    public List<MetricSample> listFlatSamples() {
        return listSamples().stream()
                .filter(sample -> !sample.labels().containsKey("tenant"))
                .toList();
    }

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
            case TENANT_STORED_BYTES ->
                streamTenants(metric, usage -> usage.storedBytes().getTotal());
            case TENANT_MEMORY_BYTES -> streamTenants(metric, TenantUsage::memoryBytes);
            case TIER_READ_BYTES_TOTAL -> streamTiers(metric, status.activity().readBytes());
            case BLOCKED_SECONDS_TOTAL ->
                Stream.of(WaitCause.values())
                        .map(cause -> new MetricSample(
                                metric,
                                Map.of("cause", cause.getKey()),
                                status.activity().waits().get(cause) / Durations.MILLISECOND));
            case LATENCY_SECONDS -> Stream.of(Operation.values()).map(this::createLatencySample);
            case CREDENTIAL_EXPIRY_TIMESTAMP_SECONDS ->
                Stream.ofNullable(hostMetrics.get(metric)).map(value -> new MetricSample(metric, Map.of(), value));
            default ->
                Stream.of(new MetricSample(metric, Map.of(), hostMetrics.getOrDefault(metric, status.get(metric))));
        };
    }

    /** Every tenant's name has a colon, so none is {@code other}. */
    private Stream<MetricSample> streamTenants(Metric metric, ToLongFunction<TenantUsage> bytes) {
        List<TenantUsage> usages = status.summary().inferDetails().tenants();
        return Stream.concat(
                usages.stream()
                        .limit(MAX_TENANT_LABEL_COUNT)
                        .map(usage ->
                                new MetricSample(metric, Map.of("tenant", usage.name()), bytes.applyAsLong(usage))),
                Stream.of(new MetricSample(
                        metric,
                        Map.of("tenant", "other"),
                        usages.stream()
                                .skip(MAX_TENANT_LABEL_COUNT)
                                .mapToLong(bytes)
                                .sum())));
    }

    private MetricSample createLatencySample(Operation operation) {
        LatencyHistogram.Snapshot histogram =
                status.activity().latencies().getOrDefault(operation, LatencyHistogram.EMPTY);
        return new MetricSample(
                Metric.LATENCY_SECONDS,
                Map.of("operation", operation.name().toLowerCase(Locale.ROOT)),
                histogram.counts().stream().mapToLong(Long::longValue).sum(),
                histogram);
    }

    private static Stream<MetricSample> streamTiers(Metric metric, TierBytes bytes) {
        return Stream.of(Tier.values())
                .map(tier -> new MetricSample(
                        metric, Map.of("tier", tier.name().toLowerCase(Locale.ROOT)), bytes.get(tier)));
    }
}

package io.spongepool.node.admin;

import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.NodeStatus;
import io.spongepool.node.config.Settings;
import io.spongepool.node.peer.PeerMetric;
import io.spongepool.protocol.Tier;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of all parts of one node. {@code credentialExpiry} is null without TLS. */
public record NodeSnapshot(
        NodeStatus status,
        Map<PeerMetric, Long> peerMetrics,
        List<Path> failedDirectories,
        @Nullable Instant credentialExpiry) {
    private static final int MAX_TRACKER_SILENCE_SECONDS = 30;
    private static final int MAX_RECLAIM_SECONDS = 120;
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

    public List<MetricSample> listSamples() {
        List<MetricSample> samples = new ArrayList<>();
        for (Tier tier : Tier.values()) {
            samples.add(new MetricSample(
                    "PLACED_BYTES_TOTAL",
                    tier,
                    "Bytes of this node's sessions by the tier of their first placement.",
                    status.placedBytes().get(tier)));
            samples.add(new MetricSample(
                    "STORED_BYTES",
                    tier,
                    "Bytes of this node's sessions by their current tier.",
                    status.summary().storedBytes().get(tier)));
        }
        for (Metric metric : Metric.values()) {
            samples.add(new MetricSample(metric.name(), null, metric.getDescription(), status.get(metric)));
        }
        for (PeerMetric metric : PeerMetric.values()) {
            samples.add(new MetricSample(
                    metric.name(), null, metric.getDescription(), peerMetrics.getOrDefault(metric, 0L)));
        }
        samples.add(new MetricSample(
                "FAILED_DISK_DIRECTORIES",
                null,
                "Disk directories that are skipped after an error.",
                failedDirectories.size()));
        Runtime runtime = Runtime.getRuntime();
        samples.add(new MetricSample(
                "HEAP_USED_BYTES",
                null,
                "Java heap in use, garbage included.",
                runtime.totalMemory() - runtime.freeMemory()));
        samples.add(new MetricSample("HEAP_LIMIT_BYTES", null, "Maximum size of the Java heap.", runtime.maxMemory()));
        if (credentialExpiry != null) {
            samples.add(new MetricSample(
                    "CREDENTIAL_EXPIRY_TIMESTAMP_SECONDS",
                    null,
                    "Unix time at which the TLS certificate expires.",
                    credentialExpiry.getEpochSecond()));
        }
        return samples;
    }

    /** Lists the conditions that put a promise at risk. */
    public List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (status.get(Metric.DEGRADED_STRIPES) > 0) {
            warnings.add(status.get(Metric.DEGRADED_STRIPES)
                    + " stripes are degraded and would not survive another failure");
        }
        if (status.get(Metric.TRACKER_SILENCE_SECONDS) > MAX_TRACKER_SILENCE_SECONDS) {
            warnings.add("No tracker has answered for " + status.get(Metric.TRACKER_SILENCE_SECONDS) + " s; check "
                    + Settings.CLUSTER_SEEDS + " and the log");
        }
        if (status.summary().state() == HolderState.RECLAIMING
                && status.get(Metric.RECLAIM_ELAPSED_SECONDS) > MAX_RECLAIM_SECONDS) {
            warnings.add("The reclaim has run for " + status.get(Metric.RECLAIM_ELAPSED_SECONDS) + " s");
        }
        failedDirectories.forEach(directory -> warnings.add("Disk directory " + directory + " has failed"));
        if (credentialExpiry != null && credentialExpiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
            warnings.add("The TLS certificate expires at " + credentialExpiry + "; rotate the credentials");
        }
        return warnings;
    }
}

package io.spongepool.node.admin;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The metrics and problems of the parts outside the state machines. No method blocks.
 *
 * @param credentialExpiry null without TLS
 */
public record HostStatus(
        Supplier<Map<Metric, Long>> peerMetrics,
        Supplier<Map<String, String>> failedDirectories,
        @Nullable Instant credentialExpiry) {
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

    public NodeSnapshot createSnapshot(NodeStatus status) {
        Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
        metrics.putAll(peerMetrics.get());
        metrics.put(
                Metric.FAILED_DISK_DIRECTORIES, (long) failedDirectories.get().size());
        Runtime runtime = Runtime.getRuntime();
        metrics.put(Metric.HEAP_USED_BYTES, runtime.totalMemory() - runtime.freeMemory());
        metrics.put(Metric.HEAP_LIMIT_BYTES, runtime.maxMemory());
        if (credentialExpiry != null) {
            metrics.put(Metric.CREDENTIAL_EXPIRY_TIMESTAMP_SECONDS, credentialExpiry.getEpochSecond());
        }
        return new NodeSnapshot(status, metrics);
    }

    public List<Problem> listProblems() {
        List<Problem> problems = new ArrayList<>();
        failedDirectories
                .get()
                .forEach((directory, reason) -> problems.add(Problem.createWarning(
                        "Disk failed", "Disk directory " + directory + " has failed: " + reason)));
        if (credentialExpiry != null && credentialExpiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
            problems.add(Problem.createWarning(
                    "Certificate expiring",
                    "The TLS certificate expires at " + credentialExpiry + "; rotate the credentials"));
        }
        return problems;
    }
}

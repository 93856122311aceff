package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Waits until the cluster would survive the stop of another node. */
final class HealthWait {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final long POLL_INTERVAL_MILLIS = 250;

    /** Two default report intervals, because the trackers' figures are up to one interval old. */
    private static final int REQUIRED_HEALTHY_POLL_COUNT = 8;

    private HealthWait() {}

    static void waitUntilHealthy(NodeConnection connection) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Optional<String> previousProblem = Optional.empty();
        int healthyPollCount = 0;
        while (healthyPollCount < REQUIRED_HEALTHY_POLL_COUNT) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            Optional<String> problem = findProblem(connection);
            healthyPollCount = problem.isEmpty() ? healthyPollCount + 1 : 0;
            if (problem.isPresent() && System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new IOException("Not healthy after " + TIMEOUT.toSeconds() + " s: " + problem.get());
            }
            if (problem.isPresent() && !problem.equals(previousProblem)) {
                System.err.println("Waiting: " + problem.get());
            }
            previousProblem = problem;
        }
    }

    private static Optional<String> findProblem(NodeConnection connection) {
        try (AdminClient admin = connection.connect()) {
            StatusReport.Cluster cluster = StatusReport.fromJson(admin.getStatus(NodeAdminHandler.CLUSTER_VIEW))
                    .cluster();
            if (cluster == null) {
                return Optional.of("no tracker answers");
            }
            long count = cluster.degradedStripeCount();
            return count == 0 ? Optional.empty() : Optional.of(Table.formatCount(count, "degraded stripe"));
        } catch (IOException e) {
            return Optional.of(DisplayText.describeError(e));
        }
    }
}

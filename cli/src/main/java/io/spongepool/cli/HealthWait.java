package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.core.admin.HealthVerdict;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.admin.Json;
import io.spongepool.node.admin.NodeAdminHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Polls the node's health check until the cluster would survive the stop of another node. */
final class HealthWait {
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final long MESSAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_LISTED_OBSTACLE_COUNT = 3;

    private final NodeConnection connection;
    private final String view = NodeAdminHandler.HEALTH_VIEW_PREFIX + UUID.randomUUID();

    HealthWait(NodeConnection connection) {
        this.connection = connection;
    }

    /** Fails after {@code timeout} without progress, since a repair or a verification can take longer than that. */
    void waitUntilHealthy(Duration timeout) throws IOException, InterruptedException {
        long progressNanos = System.nanoTime();
        long messageNanos = progressNanos;
        long progressCount = 0;
        String previousMessage = "";
        for (HealthVerdict verdict = fetchVerdict(); !verdict.obstacles().isEmpty(); verdict = fetchVerdict()) {
            long nowNanos = System.nanoTime();
            // The count is 0 while the node does not answer, and starts anew after its restart.
            if (verdict.progressCount() > 0 && verdict.progressCount() != progressCount) {
                progressCount = verdict.progressCount();
                progressNanos = nowNanos;
            }
            String message = formatObstacles(verdict.obstacles());
            if (nowNanos - progressNanos > timeout.toNanos()) {
                throw new IOException("Not healthy after " + timeout.toSeconds() + " s without progress: " + message);
            }
            if (nowNanos - messageNanos > MESSAGE_INTERVAL_NANOS && !message.equals(previousMessage)) {
                System.err.println("Waiting: " + message);
                previousMessage = message;
                messageNanos = nowNanos;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private HealthVerdict fetchVerdict() {
        try (AdminClient admin = connection.connect()) {
            NodeConnection.requireClusterCommands(admin);
            return Json.parseJson(admin.getStatus(view), HealthVerdict.class);
        } catch (IOException e) {
            return new HealthVerdict(DisplayText.describeError(e));
        }
    }

    private static String formatObstacles(List<String> obstacles) {
        int omittedCount = obstacles.size() - MAX_LISTED_OBSTACLE_COUNT;
        return obstacles.stream()
                .limit(MAX_LISTED_OBSTACLE_COUNT)
                .map(DisplayText::escapeControlCharacters)
                .collect(Collectors.joining("; ", "", omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
    }
}

package io.spongepool.node.admin;

import io.spongepool.core.admin.AdminService;
import io.spongepool.core.admin.HealthVerdict;
import io.spongepool.node.config.Units;
import io.spongepool.node.local.AdminHandler;
import io.spongepool.node.memory.PoolLimitController;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the administrative requests that arrive on the Unix socket. */
public final class NodeAdminHandler implements AdminHandler {
    /** A {@link StatusReport} of the cluster. */
    public static final String CLUSTER_VIEW = "";

    /** A {@link StatusReport} of this node alone, which never waits for a tracker. */
    public static final String NODE_VIEW = "node";

    /** A {@link SessionsReport}. */
    public static final String SESSIONS_VIEW = "sessions";

    /** Followed by the caller's unique id for a health check: its {@link HealthVerdict}. */
    public static final String HEALTH_VIEW_PREFIX = "health:";

    /** The state and the metrics as a properties file, for clients without a JSON parser. */
    private static final String METRICS_VIEW = "metrics";

    private static final Logger LOG = LoggerFactory.getLogger(NodeAdminHandler.class);

    private final AdminService admin;
    private final Executor core;
    private final StatusCollector status;
    private final PoolLimitController poolLimit;

    public NodeAdminHandler(AdminService admin, Executor core, StatusCollector status, PoolLimitController poolLimit) {
        this.admin = admin;
        this.core = core;
        this.status = status;
        this.poolLimit = poolLimit;
    }

    @Override
    public CompletableFuture<String> getStatus(String view) {
        if (view.startsWith(HEALTH_VIEW_PREFIX)) {
            return status.<HealthVerdict>callCore(
                            callback -> callback.onSuccess(admin.getCluster().advanceHealthCheck(view)))
                    .thenApply(Json::formatJson);
        }
        return switch (view) {
            case SESSIONS_VIEW ->
                status.callCore(admin.getCluster()::listSessions)
                        .thenApply(sessions -> Json.formatJson(SessionsReport.from(sessions)));
            case CLUSTER_VIEW -> status.fetchReport().thenApply(StatusReport::toJson);
            case NODE_VIEW ->
                status.fetchSnapshot()
                        .thenApply(snapshot -> StatusReport.from(snapshot, null).toJson());
            case METRICS_VIEW -> status.fetchSnapshot().thenApply(NodeAdminHandler::formatMetrics);
            default ->
                CompletableFuture.failedFuture(new IllegalArgumentException("Unknown status view '" + view + "'"));
        };
    }

    @Override
    public CompletableFuture<?> setLendLimit(long bytes) {
        LOG.info("Setting the lend limit to {}", bytes == Long.MAX_VALUE ? "auto" : Units.formatSize(bytes));
        return CompletableFuture.runAsync(() -> admin.setLendLimit(bytes), core);
    }

    @Override
    public CompletableFuture<?> drain() {
        LOG.info("Starting a drain");
        return CompletableFuture.runAsync(admin::drain, core);
    }

    @Override
    public CompletableFuture<?> closeContainerSessions(String containerId) {
        poolLimit.releaseReservation(containerId);
        return CompletableFuture.supplyAsync(() -> admin.closeContainerSessions(containerId), core);
    }

    @Override
    public CompletableFuture<?> reserveMemory(String containerId, long bytes) {
        // Runs in the caller; the future carries any exception.
        return CompletableFuture.runAsync(() -> poolLimit.reserveMemory(containerId, bytes), Runnable::run);
    }

    @Override
    public CompletableFuture<String> endSession(String idPrefix) {
        return status.callCore(callback -> admin.getCluster().endSession(idPrefix, callback));
    }

    @Override
    public CompletableFuture<String> dismissNode(String name) {
        return status.callCore(callback -> admin.getCluster().dismissMember(name, callback));
    }

    private static String formatMetrics(NodeSnapshot snapshot) {
        return snapshot.listFlatSamples().stream()
                .map(sample -> sample.getFlatName() + "=" + sample.value())
                .collect(Collectors.joining(
                        "\n", "STATE=" + snapshot.status().summary().state() + "\n", "\n"));
    }
}

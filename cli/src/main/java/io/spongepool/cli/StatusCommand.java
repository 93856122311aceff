package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the cluster, its nodes and tiers, and the largest sessions.")
final class StatusCommand implements Callable<Integer> {
    private static final int DEFAULT_ROW_COUNT = 20;

    @Mixin
    NodeConnection connection = new NodeConnection();

    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Option(names = "--all", description = "Do not limit tables to " + DEFAULT_ROW_COUNT + " rows.")
    boolean allRows;

    @Option(
            names = "--wait-healthy",
            description =
                    "First wait until the node has joined the cluster and no stripe is degraded. Use it between the steps of a rolling restart.")
    boolean waitUntilHealthy;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (waitUntilHealthy) {
            HealthWait.waitUntilHealthy(connection);
        }
        try (AdminClient admin = connection.connect()) {
            String report = admin.getStatus(NodeAdminHandler.CLUSTER_VIEW);
            System.out.println(
                    json
                            ? report
                            : StatusFormat.formatReport(
                                    StatusReport.fromJson(report), allRows ? Integer.MAX_VALUE : DEFAULT_ROW_COUNT));
        }
        return 0;
    }
}

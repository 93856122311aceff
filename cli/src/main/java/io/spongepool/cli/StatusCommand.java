package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.config.Units;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the cluster's problems, tiers, nodes and largest sessions.")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Mixin
    OutputOptions output = new OutputOptions();

    @Option(
            names = "--wait-healthy",
            description =
                    "First wait until the node has joined the cluster and every owner has confirmed that no stripe is degraded. Use it between the steps of a rolling restart.")
    boolean waitUntilHealthy;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long --wait-healthy waits without progress. Default: ${DEFAULT-VALUE}")
    String timeout = "300s";

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (waitUntilHealthy) {
            new HealthWait(connection).waitUntilHealthy(Units.parseDuration(timeout));
        }
        try (AdminClient admin = connection.connect()) {
            String report = admin.getStatus(NodeAdminHandler.CLUSTER_VIEW);
            System.out.println(
                    output.json
                            ? report
                            : StatusFormat.formatReport(StatusReport.fromJson(report), output.getMaxRowCount()));
        }
        return 0;
    }
}

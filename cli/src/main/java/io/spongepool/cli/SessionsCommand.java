package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.Json;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.SessionsReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "sessions", description = "List the sessions of all nodes, largest first.")
final class SessionsCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Mixin
    OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        try (AdminClient admin = connection.connect()) {
            NodeConnection.requireClusterCommands(admin);
            String json = admin.getStatus(NodeAdminHandler.SESSIONS_VIEW);
            System.out.println(
                    output.json
                            ? json
                            : StatusFormat.formatSessionsReport(
                                    Json.parseJson(json, SessionsReport.class), output.getMaxRowCount()));
        }
        return 0;
    }
}

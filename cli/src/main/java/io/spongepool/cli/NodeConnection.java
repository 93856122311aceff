package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.client.SpillSession;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --socket} option of the commands that talk to a running node. */
final class NodeConnection {
    @Option(
            names = "--socket",
            paramLabel = "PATH",
            description = "The node's socket. Default: SPONGEPOOL_SOCKET, or ${DEFAULT-VALUE}")
    Path socket = SpillSession.getDefaultSocket();

    AdminClient connect() throws IOException {
        return AdminClient.open(socket);
    }

    static StatusReport fetchNodeReport(AdminClient admin) throws IOException {
        return StatusReport.fromJson(admin.getStatus(NodeAdminHandler.NODE_VIEW));
    }
}

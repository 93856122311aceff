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

    /** Throws {@link IllegalArgumentException} if the package was upgraded and the node has not been restarted. */
    static void requireClusterCommands(AdminClient admin) throws IOException {
        if (fetchNodeReport(admin).node().version().isEmpty()) {
            throw new IllegalArgumentException(
                    "The node runs an older release than this command; restart it, or use an upgraded node");
        }
    }

    static StatusReport fetchNodeReport(AdminClient admin) throws IOException {
        return StatusReport.fromJson(admin.getStatus(NodeAdminHandler.NODE_VIEW));
    }
}

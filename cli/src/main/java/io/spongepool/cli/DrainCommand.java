package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Text;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "drain",
        description = "Move other nodes' chunks off this node, and wait for that. Undo it with 'lend auto'.")
final class DrainCommand implements Callable<Integer> {

    @Mixin
    NodeConnection connection = new NodeConnection();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient admin = connection.connect()) {
            admin.drain();
            BlockedMoveCheck check = new BlockedMoveCheck(admin, "drain");
            StatusReport.NodeRow node = ReleaseProgress.waitWhile(admin, report -> {
                        boolean draining = report.node().state() == HolderState.DRAINING;
                        if (draining) {
                            check.checkOwners(report.node().address());
                        }
                        return draining;
                    })
                    .node();
            if (node.state() != HolderState.DRAINED) {
                throw new IOException("Another command ended the drain before it finished");
            }
            System.out.println("Drained: the node holds no chunks of other nodes");
            if (node.sessionCount() > 0) {
                System.out.println(
                        "It still serves " + Text.formatCount(node.sessionCount(), "session") + " of local tasks");
            }
        }
        return 0;
    }
}

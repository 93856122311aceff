package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.core.owner.transfer.BlockedEvictions;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Text;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "drain",
        description = "Move other nodes' chunks off this node, and wait for that. Undo it with 'lend auto'.")
final class DrainCommand implements Callable<Integer> {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    @Mixin
    NodeConnection connection = new NodeConnection();

    private long lastCheckNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient admin = connection.connect()) {
            admin.drain();
            StatusReport.NodeRow node = ReleaseProgress.waitWhile(admin, report -> isDraining(admin, report))
                    .node();
            if (node.state() != HolderState.DRAINED) {
                throw new IOException("Another command ended the drain before it finished");
            }
            System.out.println("Drained: the node holds no chunks of other nodes");
            if (node.sessionCount() > 0) {
                System.out.println(
                        "It still serves " + Text.formatCount(node.sessionCount(), "session") + " of local tasks");
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return 0;
    }

    /** Throws {@link UncheckedIOException} if an owner reports that its chunks have no destination. */
    private boolean isDraining(AdminClient admin, StatusReport report) {
        boolean draining = report.node().state() == HolderState.DRAINING;
        if (draining && System.nanoTime() - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
            try {
                checkOwners(admin, report.node().address());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            lastCheckNanos = System.nanoTime();
        }
        return draining;
    }

    private static void checkOwners(AdminClient admin, String address) throws IOException {
        for (StatusReport.ProblemRow problem : StatusReport.fromJson(admin.getStatus(NodeAdminHandler.CLUSTER_VIEW))
                .problems()) {
            if (problem.message().startsWith(BlockedEvictions.formatMessagePrefix(address))) {
                throw new IOException("The drain is blocked by " + problem.node() + ": " + problem.message()
                        + ". The node goes on draining; undo that with 'lend auto'");
            }
        }
    }
}

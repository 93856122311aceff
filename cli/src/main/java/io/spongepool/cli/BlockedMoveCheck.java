package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.core.owner.transfer.BlockedEvictions;
import io.spongepool.node.admin.NodeAdminHandler;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Ends the wait for a reclaim or a drain once an owner reports that its chunks have no destination. */
final class BlockedMoveCheck {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final AdminClient admin;
    private final String operation;
    private long lastCheckNanos = System.nanoTime();

    /** {@code operation} is "reclaim" or "drain". */
    BlockedMoveCheck(AdminClient admin, String operation) {
        this.admin = admin;
        this.operation = operation;
    }

    /** Throws if the chunks on the node at {@code address} cannot leave it. Most calls ask nobody. */
    void checkOwners(String address) throws IOException {
        if (System.nanoTime() - lastCheckNanos < CHECK_INTERVAL_NANOS) {
            return;
        }
        for (StatusReport.ProblemRow problem : StatusReport.fromJson(admin.getStatus(NodeAdminHandler.CLUSTER_VIEW))
                .problems()) {
            if (problem.message().startsWith(BlockedEvictions.formatMessagePrefix(address))) {
                throw new IOException("The " + operation + " is blocked by " + problem.node() + ": " + problem.message()
                        + ". The node goes on " + operation + "ing; undo that with 'lend auto'");
            }
        }
        lastCheckNanos = System.nanoTime();
    }
}

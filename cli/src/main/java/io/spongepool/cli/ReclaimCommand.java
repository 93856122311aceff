package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.config.Units;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "reclaim",
        description = "Take lent memory back; its chunks move to disk or to other nodes. Undo it with 'lend auto'.")
final class ReclaimCommand implements Callable<Integer> {
    @Mixin
    NodeConnection connection = new NodeConnection();

    @Option(
            names = "--keep",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Memory that may stay lent. Default: 0")
    long keepBytes;

    @Option(names = "--wait", description = "Show progress until the operating system has the memory back.")
    boolean waitForEnd;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient admin = connection.connect()) {
            StatusReport.NodeRow before = NodeConnection.fetchNodeReport(admin).node();
            // Setting a limit would end a drain, which releases all memory anyway.
            boolean draining = before.state() == HolderState.DRAINING || before.state() == HolderState.DRAINED;
            if (!draining) {
                admin.setLendLimit(keepBytes);
            }
            if (!waitForEnd) {
                System.out.println("Reclaiming " + Units.formatSize(Math.max(0, before.lentBytes() - keepBytes)));
                return 0;
            }
            BlockedMoveCheck check = new BlockedMoveCheck(admin, "reclaim");
            StatusReport.NodeRow after = ReleaseProgress.waitWhile(admin, report -> {
                        // Otherwise the node can write the chunks to its own disks.
                        if (report.node().reservedBytes() > keepBytes
                                && report.getMetric(Metric.DISK_LENDABLE_BYTES) < CoreSettings.MAX_CHUNK_BYTES) {
                            check.checkOwners(report.node().address());
                        }
                        return isReclaimPending(report);
                    })
                    .node();
            if (after.lentBytes() > keepBytes) {
                throw new IOException("Another command ended the reclaim with " + Units.formatSize(after.lentBytes())
                        + " still lent");
            }
            System.out.println("Reclaimed " + Units.formatSize(Math.max(0, before.lentBytes() - after.lentBytes()))
                    + "; " + Units.formatSize(after.lentBytes()) + " is lent now");
        }
        return 0;
    }

    /** A drain returns the memory first, and can then wait long for the chunks on disk. */
    private boolean isReclaimPending(StatusReport report) {
        return report.node().state() == HolderState.RECLAIMING
                || (report.node().state() == HolderState.DRAINING
                        && report.getMetric(Metric.RECLAIM_REMAINING_BYTES) - report.getMetric(Metric.HELD_DISK_BYTES)
                                > keepBytes);
    }
}

package io.spongepool.cli;

import io.spongepool.client.AdminClient;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Follows a reclaim or a drain until it ends. */
final class ReleaseProgress {
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final int POLLS_PER_LINE = 10;

    interface Condition {
        boolean test(StatusReport report) throws IOException;
    }

    private ReleaseProgress() {}

    /** Prints progress to standard error while the node is in {@code state}, and returns the first other report. */
    static StatusReport waitForEnd(AdminClient admin, HolderState state) throws IOException, InterruptedException {
        return waitWhile(admin, report -> report.node().state() == state);
    }

    /** The same, while the node's report matches {@code isPending}. */
    static StatusReport waitWhile(AdminClient admin, Condition isPending) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long totalBytes = 1;
        for (long pollIndex = 0; ; pollIndex++) {
            StatusReport report = NodeConnection.fetchNodeReport(admin);
            if (!isPending.test(report)) {
                return report;
            }
            long remainingBytes = report.getMetric(Metric.RECLAIM_REMAINING_BYTES);
            totalBytes = Math.max(totalBytes, remainingBytes);
            if (pollIndex % POLLS_PER_LINE == 0) {
                System.err.printf(
                        "%4d s %3d%%  %s%n",
                        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                        100 * (totalBytes - remainingBytes) / totalBytes,
                        StatusFormat.formatState(report));
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}

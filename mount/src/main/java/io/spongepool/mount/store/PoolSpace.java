package io.spongepool.mount.store;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** The free space of the cluster, for {@code statfs}. DuckDB, for one, limits its spills by that. Thread-safe. */
public final class PoolSpace {
    private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Storage storage;
    private long freeBytes;
    private long expiryNanos = System.nanoTime();

    public PoolSpace(Storage storage) {
        this.storage = storage;
    }

    /** Asks the node unless the last answer is recent. Returns 0 while the node is down. */
    public synchronized long fetchFreeBytes() {
        if (System.nanoTime() - expiryNanos >= 0) {
            try (AdminClient admin = AdminClient.open(storage.socket)) {
                StatusReport report = StatusReport.fromJson(admin.getStatus());
                StatusReport.Cluster cluster = report.cluster();
                // Each chunk in the pool also takes disk space, so only reserved memory adds to the disks.
                freeBytes = cluster == null
                        ? report.node().diskFreeBytes()
                        : cluster.diskFreeBytes() + Math.max(0, cluster.reservedLimitBytes() - cluster.reservedBytes());
            } catch (IOException e) {
                freeBytes = 0;
            }
            expiryNanos = System.nanoTime() + VALIDITY_NANOS;
        }
        return freeBytes;
    }
}

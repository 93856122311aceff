package io.spongepool.core.message;

import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.TierBytes;

/**
 * What the sessions of one tenant on one node use, on all nodes.
 *
 * @param policy as that node's configuration has it
 * @param storedBytes as in {@link SessionStatus}
 * @param memoryBytes local and remote memory, with parity, clean copies and grants, and without what is being released
 * @param totalBytes what counts toward the limit on all tiers: the stored bytes and unused grants
 * @param demandBytes the additional memory that the sessions that are writing would use
 */
public record TenantUsage(
        String name,
        TenantPolicy policy,
        int sessionCount,
        TierBytes storedBytes,
        long memoryBytes,
        long totalBytes,
        long demandBytes) {
    /** The most tenants in a node's report. The smallest ones are omitted. */
    public static final int MAX_COUNT = 128;

    public TenantUsage withoutDemand() {
        return new TenantUsage(name, policy, sessionCount, storedBytes, memoryBytes, totalBytes, 0);
    }
}

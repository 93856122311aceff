package io.spongepool.core.status;

import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.protocol.TierBytes;

/**
 * What a node reports to the trackers.
 *
 * @param lentBytes memory occupied by other nodes' chunks
 * @param heldDiskBytes disk space occupied by other nodes' chunks
 * @param storedBytes the bytes of this node's sessions
 * @param writeRates their recent placement rates, in bytes per second
 * @param largestTaskName the task name of the largest session, or empty
 */
public record NodeSummary(
        NodeInfo node,
        Load load,
        HolderState state,
        long lentBytes,
        long heldDiskBytes,
        TierBytes storedBytes,
        TierBytes writeRates,
        int sessionCount,
        int degradedStripeCount,
        String largestTaskName,
        long largestSessionBytes) {}

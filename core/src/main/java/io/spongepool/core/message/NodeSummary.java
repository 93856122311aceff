package io.spongepool.core.message;

import io.spongepool.core.status.Build;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.TierBytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports to the trackers.
 *
 * @param lentBytes memory occupied by other nodes' chunks
 * @param heldDiskBytes disk space occupied by other nodes' chunks
 * @param storedBytes the bytes of this node's sessions
 * @param writeRates their recent placement rates, in bytes per second
 * @param largestTaskName the task name of the largest session, or empty
 * @param details null if the summary has crossed a connection of peer protocol 1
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
        long largestSessionBytes,
        @Nullable Details details) {
    /**
     * The fields that peer protocol 1 lacks.
     *
     * @param reclaimRemainingBytes what the current reclaim or drain has yet to release
     * @param largestSessions in descending order of size, with truncated task names
     */
    public record Details(
            Build build, long reclaimRemainingBytes, List<Problem> problems, List<SessionStatus> largestSessions) {
        /** More than the tasks that a worker runs at once. */
        public static final int MAX_SESSION_COUNT = 32;
    }

    /** Returns the details, or as much of them as the other fields imply. */
    public Details inferDetails() {
        if (details != null) {
            return details;
        }
        return new Details(
                Build.UNKNOWN,
                state == HolderState.ACTIVE
                        ? 0
                        : Math.max(0, lentBytes - load.lendLimitBytes())
                                + (state == HolderState.DRAINING ? heldDiskBytes : 0),
                degradedStripeCount == 0 ? List.of() : List.of(describeDegradedStripes(degradedStripeCount, List.of())),
                List.of());
    }

    public static Problem describeDegradedStripes(int count, List<String> unreachableHolders) {
        return Problem.createWarning(
                "Degraded stripes",
                count + (count == 1 ? " stripe is" : " stripes are") + " degraded and would not survive another failure"
                        + (unreachableHolders.isEmpty()
                                ? ""
                                : "; unreachable holders: " + String.join(", ", unreachableHolders)));
    }
}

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
 * @param details null if a tracker of release 0.2.1 passes on the report of an unsupported node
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
     * What {@code status} shows about a node besides its figures.
     *
     * @param reclaimRemainingBytes what the current reclaim or drain has yet to release
     * @param largestSessions in descending order of size, with truncated task names
     * @param tenants in descending order of size; empty if the node or a tracker on the way uses peer protocol 3
     */
    public record Details(
            Build build,
            long reclaimRemainingBytes,
            List<Problem> problems,
            List<SessionStatus> largestSessions,
            ReservedUsage reserved,
            List<TenantUsage> tenants) {
        /** More than the tasks that a worker runs at once. */
        public static final int MAX_SESSION_COUNT = 32;

        /** Creates the details of a node without reserved memory and tenants. */
        public Details(
                Build build, long reclaimRemainingBytes, List<Problem> problems, List<SessionStatus> largestSessions) {
            this(build, reclaimRemainingBytes, problems, largestSessions, ReservedUsage.NONE, List.of());
        }
    }

    /** The parts of a node's lent memory, and of the limit on it, that are reserved memory. */
    public record ReservedUsage(long usedBytes, long limitBytes) {
        public static final ReservedUsage NONE = new ReservedUsage(0, 0);

        public long getFreeBytes() {
            return Math.max(0, limitBytes - usedBytes);
        }
    }

    /** Returns the most memory that the node can lend now. Each chunk in its pool also takes disk space. */
    public long getLendableBytes() {
        return Math.min(
                load.lendLimitBytes(),
                lentBytes + load.diskFreeBytes() + inferDetails().reserved().getFreeBytes());
    }

    /** Returns the details, which are empty for an unsupported node. */
    public Details inferDetails() {
        return details != null ? details : new Details(Build.UNKNOWN, 0, List.of(), List.of());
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

package io.spongepool.core.admin;

import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Problem;
import java.util.Optional;

/**
 * Finds out whether a node's tasks can store anything, even once all present chunks are deleted. They need a disk on their
 * own node, or a disk or reserved memory on two other machines. A silent member may have one, so it suspends the check.
 */
public final class CapacityCheck {
    private static final String REMEDY =
            "; check disk.directories, disk.size and the free space above disk.reserve, or set memory.reserved";

    private CapacityCheck() {}

    /** {@code availableBytes} is the disk space of {@code self} for its own chunks, of which its reports have only a part. */
    public static Optional<Problem> findProblem(NodeInfo self, long availableBytes, ClusterView view) {
        if (mayStoreLocally(self, availableBytes, view) || countOtherMachinesWithSpace(self, view) >= 2) {
            return Optional.empty();
        }
        return Optional.of(Problem.createCritical(
                "No capacity",
                "Writes are refused, because neither this node nor two other machines have disk space or lend reserved memory"
                        + REMEDY));
    }

    /** Returns an obstacle to the health check if no node's tasks can store anything. */
    static Optional<String> findObstacle(NodeInfo self, long availableBytes, ClusterView view) {
        return mayStoreLocally(self, availableBytes, view)
                        || view.members().stream().anyMatch(CapacityCheck::hasDiskSpace)
                        || hasOwnerWithTwoLenders(view)
                ? Optional.empty()
                : Optional.of("No node has disk space, so the cluster refuses all writes" + REMEDY);
    }

    /** Reserved memory holds only other nodes' chunks. */
    private static boolean hasOwnerWithTwoLenders(ClusterView view) {
        return view.members().stream().anyMatch(member -> countOtherMachinesWithSpace(member.node(), view) >= 2);
    }

    private static boolean mayStoreLocally(NodeInfo self, long availableBytes, ClusterView view) {
        return availableBytes > 0
                || !view.listSilentMembers().isEmpty()
                || view.members().stream()
                        .anyMatch(member -> member.node().address().equals(self.address()) && hasDiskSpace(member));
    }

    private static long countOtherMachinesWithSpace(NodeInfo self, ClusterView view) {
        return view.members().stream()
                .filter(member -> !member.node().address().equals(self.address())
                        && (hasDiskSpace(member)
                                || member.inferDetails().reserved().limitBytes() > 0))
                .map(member -> member.node().machineId())
                .distinct()
                .count();
    }

    /** A node without a writable disk reports a rate of 1, and a draining one reports no space. */
    private static boolean hasDiskSpace(NodeSummary member) {
        return member.load().diskFreeBytes() > 0
                || member.heldDiskBytes() + member.lentBytes()
                        > member.inferDetails().reserved().usedBytes()
                || (member.load().diskBytesPerSecond() > 1
                        && (member.storedBytes().getTotal() > 0 || member.state() != HolderState.ACTIVE));
    }
}

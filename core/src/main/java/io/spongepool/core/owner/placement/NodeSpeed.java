package io.spongepool.core.owner.placement;

import io.spongepool.core.common.NodeContext;

/** Predicts the rate of this node's tasks from the cores that it gets. See journal/design/slow-owners.md. */
final class NodeSpeed {
    /** Down to this CPU share, merges on virtual machines kept their link's rate. */
    private static final double FULL_SPEED_CPU_SHARE = 0.75;

    /** A starved node still gets cores at times, and a long prediction would move its tasks ahead of all others. */
    private static final double MIN_LINK_FRACTION = 0.25;

    private NodeSpeed() {}

    /** Returns the rate at which a task can write or merge if no disk delays it. */
    static long getTaskBytesPerSecond(NodeContext context) {
        double linkFraction = context.environment.network().getCpuShare() / FULL_SPEED_CPU_SHARE;
        return (long) ((double) context.settings.getLinkBytesPerSecond()
                * Math.max(MIN_LINK_FRACTION, Math.min(1, linkFraction)));
    }
}

package io.spongepool.core.common;

import io.spongepool.core.message.NodeInfo;
import java.util.HashSet;
import java.util.Set;

/**
 * The failure domains of some holders, as their owner sees them. Each machine is one, and so is each rack but the owner's,
 * whose loss ends the tasks too. See journal/design/rack-failure-domains.md.
 */
public final class FailureDomainSet {
    private final NodeContext context;
    private final boolean racksSeparated;
    private final Set<String> machines = new HashSet<>();
    private final Set<String> otherRacks = new HashSet<>();
    private int ownRackCount;

    /** Without {@code racksSeparated}, only machines are failure domains. */
    public FailureDomainSet(NodeContext context, boolean racksSeparated) {
        this.context = context;
        this.racksSeparated = racksSeparated;
    }

    public void addMachine(NodeInfo node) {
        machines.add(context.machines.resolveMachineId(node));
    }

    public void addNode(NodeInfo node) {
        addMachine(node);
        if (isInOwnRack(node)) {
            ownRackCount++;
        } else if (racksSeparated) {
            otherRacks.add(node.rack());
        }
    }

    /** Adds {@code node} unless it {@link #overlaps}, and returns whether it did. */
    public boolean tryAddNode(NodeInfo node) {
        boolean independent = !overlaps(node);
        if (independent) {
            addNode(node);
        }
        return independent;
    }

    /** Like {@link #tryAddNode}, for a caller to which all sizes from {@code maxSize} on are the same. */
    public void addNodeUpTo(NodeInfo node, int maxSize) {
        if (size() < maxSize) {
            tryAddNode(node);
        }
    }

    /** Returns whether one failure can take both {@code node} and a node of this set. */
    public boolean overlaps(NodeInfo node) {
        return otherRacks.contains(node.rack()) || machines.contains(context.machines.resolveMachineId(node));
    }

    /** Returns the number of nodes that {@link #tryAddNode} has added. */
    public int size() {
        return machines.size();
    }

    /** Returns how many of those are in the owner's rack. */
    public int getOwnRackCount() {
        return ownRackCount;
    }

    private boolean isInOwnRack(NodeInfo node) {
        return node.rack().equals(context.self.rack());
    }
}

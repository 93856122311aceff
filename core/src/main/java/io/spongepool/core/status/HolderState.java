package io.spongepool.core.status;

/** What a node is doing with other nodes' chunks. */
public enum HolderState {
    /** Lent memory is within its limit, by the operating system's count too. */
    ACTIVE,
    RECLAIMING,
    DRAINING,
    /** A drain has finished: the node holds no chunk of another node. */
    DRAINED
}

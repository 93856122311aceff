package io.spongepool.node.peer.addressing;

import io.spongepool.core.message.NodeInfo;

/** The process at the other end of a connection. {@code instanceId} is 0 in protocol version 1. */
public record Peer(NodeInfo node, long instanceId) {
    public boolean supportsRouting() {
        return instanceId != 0;
    }
}

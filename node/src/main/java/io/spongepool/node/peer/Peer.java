package io.spongepool.node.peer;

import io.spongepool.core.message.NodeInfo;

/** The process at the other end of a connection. {@code instanceId} is 0 in protocol version 1. */
record Peer(NodeInfo node, long instanceId) {
    boolean supportsRouting() {
        return instanceId != 0;
    }
}

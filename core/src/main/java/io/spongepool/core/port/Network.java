package io.spongepool.core.port;

import io.spongepool.core.message.PeerMessage;

/** Best-effort delivery to other nodes. */
public interface Network {
    /** Sends or drops {@code message}, without blocking. {@code address} may be this node's, or an alias of a node. */
    void send(String address, PeerMessage message);
}

package io.spongepool.node.peer.addressing;

import io.spongepool.core.message.PeerMessage;

/**
 * The receiver that a message is meant for: the node that advertises {@code address}. With {@code aliasAllowed}, a
 * node to which the host name resolves also counts, because {@code cluster.seeds} may list a node under another name.
 */
public record Destination(String address, boolean aliasAllowed) {
    public static Destination createExact(String address) {
        return new Destination(address, false);
    }

    /** Only requests to a tracker may follow an alias. Chunks and leases belong to one advertised address. */
    public static Destination createForMessage(String address, PeerMessage message) {
        return new Destination(
                address,
                message instanceof PeerMessage.Report
                        || message instanceof PeerMessage.SampleRequest
                        || message instanceof PeerMessage.SummaryRequest
                        || message instanceof PeerMessage.Dismiss);
    }
}

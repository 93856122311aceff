package io.spongepool.core.port;

import io.spongepool.core.message.PeerMessage;

/** Best-effort delivery to other nodes. */
public interface Network {
    /** The title of the problem that a node reports while {@link #acceptsConnections} is false. */
    String UNREACHABLE_TITLE = "Unreachable";

    enum DialFailure {
        /** Nothing is known about the other host. */
        UNKNOWN,
        /** The host is up, and no process listens on the port. */
        REFUSED,
        /** A process listens on the port, and the TLS handshake fails. */
        REJECTED
    }

    /** Sends or drops {@code message}, without blocking. {@code address} may be this node's, or an alias of a node. */
    void send(String address, PeerMessage message);

    /** Returns whether a payload to or from {@code address} was incomplete and advancing in the last seconds. */
    default boolean isTransferring(String address) {
        return false;
    }

    /** Returns the share of the transfers' time, from 0 to 1, that has lately been due to this node's lack of CPU. */
    default double getCpuBoundShare() {
        return 0;
    }

    /** Returns the share, from 0 to 1, of their runnable time in about the last minute for which transfers had a core. */
    default double getCpuShare() {
        return 1;
    }

    /** Returns false while other nodes are known to fail to connect to this one. */
    default boolean acceptsConnections() {
        return true;
    }

    /** Has another node dial this one, since established connections outlast a new firewall rule. */
    default void startReachabilityCheck() {}

    /** Returns whether {@link #acceptsConnections} may still change as a result of {@link #startReachabilityCheck}. */
    default boolean isCheckingReachability() {
        return false;
    }

    /** Returns whether the handshake of an inbound connection has failed in the last seconds. */
    default boolean rejectsHandshakes() {
        return false;
    }

    /** Returns how a connection to the seed {@code address} has failed in the last seconds. */
    default DialFailure getDialFailure(String address) {
        return DialFailure.UNKNOWN;
    }
}

package io.spongepool.core.message;

/** Receives network events on the core executor. */
public interface PeerListener {
    void onMessage(NodeInfo sender, PeerMessage message);

    /** Reports that a connection to {@code address} failed or broke, so that its requests need not time out. */
    void onDisconnect(String address);
}

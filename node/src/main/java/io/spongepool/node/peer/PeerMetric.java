package io.spongepool.node.peer;

/** The counters, whose names end in {@code _TOTAL}, and the gauges of the network between nodes. */
public enum PeerMetric {
    PEER_SENT_BYTES_TOTAL("Frame bytes sent to other nodes, after compression and before TLS."),
    PEER_RECEIVED_BYTES_TOTAL("Frame bytes received from other nodes."),
    PEER_SENT_MESSAGES_TOTAL("Messages queued for other nodes."),
    PEER_RECEIVED_MESSAGES_TOTAL("Messages received from other nodes."),
    PEER_DROPPED_MESSAGES_TOTAL("Messages dropped at a queue, size or connection limit."),
    PEER_COMPRESSION_SAVED_BYTES_TOTAL("Bytes that compression removed from sent payloads."),
    PEER_OPENED_CONNECTIONS_TOTAL("Connections that completed the handshake."),
    PEER_FAILED_CONNECTIONS_TOTAL("Connections that were refused, broke or timed out."),
    PEER_REJECTED_CONNECTIONS_TOTAL("Connections closed for a TLS error, a version mismatch or a malformed frame."),
    PEER_CONNECTIONS("Open connections."),
    PEER_QUEUED_BYTES("Bytes in the send queues."),
    PEER_PARTIAL_BYTES("Bytes reserved for partially received frames.");

    private final String helpText;

    PeerMetric(String helpText) {
        this.helpText = helpText;
    }

    public String getDescription() {
        return helpText;
    }

    public boolean isCounter() {
        return name().endsWith("_TOTAL");
    }
}

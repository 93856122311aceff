package io.spongepool.node.peer;

import java.net.InetSocketAddress;

/**
 * The settings of the network between nodes.
 *
 * @param bindAddress the listening address
 * @param threadCount the number of event loops, or 0 to derive it from the processor count
 * @param sendBytesPerSecond the cap on all connections together, or 0 for none
 * @param receiveBytesPerSecond the cap on all connections together, or 0 for none
 * @param compression whether a link-bound connection may compress the payloads that it sends
 */
public record PeerSettings(
        InetSocketAddress bindAddress,
        int threadCount,
        long sendBytesPerSecond,
        long receiveBytesPerSecond,
        boolean compression) {
    int resolveThreadCount() {
        return threadCount > 0
                ? threadCount
                : Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    }
}

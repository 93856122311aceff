package io.spongepool.node.peer;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * The settings of the network between nodes.
 *
 * @param bindAddress the listening address
 * @param seeds the only addresses that may be aliases; their nodes also answer address lookups
 * @param threadCount the number of event loops, or 0 to derive it from the processor count
 * @param sendBytesPerSecond the cap on all connections together, or 0 for none
 * @param receiveBytesPerSecond the cap on all connections together, or 0 for none
 * @param compression whether a link-bound connection may compress the payloads that it sends
 */
public record PeerSettings(
        InetSocketAddress bindAddress,
        List<String> seeds,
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

package io.spongepool.node.peer.addressing;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The IP addresses on which this node listens. Thread-safe. */
public final class LocalAddresses {
    private static final Logger LOG = LoggerFactory.getLogger(LocalAddresses.class);

    /** Listing the interfaces of a host with hundreds of containers is too slow for every handshake. */
    private static final long CACHE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final InetSocketAddress bindAddress;
    private List<InetAddress> ipAddresses;
    private long expiryNanos = System.nanoTime();

    public LocalAddresses(InetSocketAddress bindAddress) {
        this.bindAddress = bindAddress;
        ipAddresses = isWildcard() ? List.of() : List.of(bindAddress.getAddress());
    }

    /** Lists the addresses without loopback and link-local ones, unless the node is bound to such an address. */
    public synchronized List<InetAddress> listIpAddresses() {
        if (isWildcard() && System.nanoTime() - expiryNanos >= 0) {
            expiryNanos = System.nanoTime() + CACHE_NANOS;
            try {
                ipAddresses = NetworkInterface.networkInterfaces()
                        .flatMap(NetworkInterface::inetAddresses)
                        .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
                        .toList();
            } catch (SocketException e) {
                LOG.debug("Cannot list the network interfaces", e);
            }
        }
        return ipAddresses;
    }

    public boolean isListeningOn(InetSocketAddress target) {
        return target.getPort() == bindAddress.getPort()
                && ((isWildcard() && target.getAddress().isLoopbackAddress())
                        || listIpAddresses().contains(target.getAddress()));
    }

    private boolean isWildcard() {
        return bindAddress.getAddress().isAnyLocalAddress();
    }
}

package io.spongepool.node.peer.addressing;

import io.spongepool.core.message.PeerMessage;
import io.spongepool.node.peer.codec.RoutingMessage;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The IP addresses of other nodes by advertised address, for names that resolve wrongly or not at all. Thread-safe. */
public final class AddressBook {
    private final Map<String, List<InetAddress>> entries = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, List<InetAddress>> eldest) {
            return size() > PeerMessage.MAX_MEMBER_COUNT;
        }
    };

    public synchronized void putIpAddresses(String address, Stream<InetAddress> ipAddresses) {
        entries.put(
                address,
                ipAddresses
                        .distinct()
                        .limit(RoutingMessage.MAX_IP_ADDRESS_COUNT)
                        .toList());
    }

    public synchronized List<InetAddress> getIpAddresses(String address) {
        return entries.getOrDefault(address, List.of());
    }
}

package io.spongepool.node.peer;

import io.spongepool.core.message.PeerMessage;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The IP addresses of other nodes by advertised address, for names that resolve wrongly or not at all. Thread-safe. */
final class AddressBook {
    /** Another node answered at each of {@code mismatched}. */
    private record Entry(List<InetAddress> ipAddresses, Set<InetAddress> mismatched) {}

    private static final Entry EMPTY = new Entry(List.of(), Set.of());

    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Entry> eldest) {
            return size() > PeerMessage.MAX_MEMBER_COUNT;
        }
    };

    synchronized void putIpAddresses(String address, Stream<InetAddress> ipAddresses) {
        entries.put(
                address,
                new Entry(
                        ipAddresses
                                .distinct()
                                .limit(RoutingMessage.MAX_IP_ADDRESS_COUNT)
                                .toList(),
                        getEntry(address).mismatched()));
    }

    synchronized List<InetAddress> getIpAddresses(String address) {
        return getEntry(address).ipAddresses();
    }

    /** Records whether the node that answered at {@code ipAddress} advertised {@code address}. */
    synchronized void recordMatch(String address, InetAddress ipAddress, boolean matched) {
        Entry entry = getEntry(address);
        Set<InetAddress> mismatched = Stream.concat(Stream.of(ipAddress), entry.mismatched().stream())
                .filter(element -> !(matched && element.equals(ipAddress)))
                .limit(RoutingMessage.MAX_IP_ADDRESS_COUNT)
                .collect(Collectors.toUnmodifiableSet());
        entries.put(address, new Entry(entry.ipAddresses(), mismatched));
    }

    synchronized boolean isMismatched(String address, InetAddress ipAddress) {
        return getEntry(address).mismatched().contains(ipAddress);
    }

    private Entry getEntry(String address) {
        return entries.getOrDefault(address, EMPTY);
    }
}

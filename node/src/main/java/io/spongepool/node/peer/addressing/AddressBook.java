package io.spongepool.node.peer.addressing;

import io.netty.util.NetUtil;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.node.peer.codec.RoutingMessage;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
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

    /** Returns each address with its IP addresses as comma-separated text. */
    public Map<String, String> formatEntries() {
        Map<String, List<InetAddress>> snapshot;
        synchronized (this) {
            snapshot = new LinkedHashMap<>(entries);
        }
        Map<String, String> texts = new HashMap<>();
        snapshot.forEach((address, ipAddresses) -> texts.put(
                address, ipAddresses.stream().map(NetUtil::toAddressString).collect(Collectors.joining(","))));
        return texts;
    }

    /** Adds a result of {@link #formatEntries}, without its malformed IP addresses. */
    public void restoreEntries(Map<String, String> texts) {
        texts.forEach((address, text) -> putIpAddresses(
                address,
                Stream.of(text.split(",", -1))
                        .map(NetUtil::createInetAddressFromIpAddressString)
                        .filter(Objects::nonNull)));
    }

    public synchronized List<InetAddress> getIpAddresses(String address) {
        return entries.getOrDefault(address, List.of());
    }
}

package io.spongepool.node.config;

import io.netty.util.NetUtil;
import io.spongepool.core.message.NodeInfo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The values of a configuration that depend on the machine. */
record HostIdentity(NodeInfo nodeInfo, long linkBytesPerSecond, Set<Integer> adminUserIds) {
    /** Stands in while a configuration for other machines is validated. */
    static final HostIdentity UNKNOWN = new HostIdentity(new NodeInfo("", "", ""), 0, Set.of());

    /** Resolves the host name and the administrators, and runs the topology script. */
    static HostIdentity probeHost(NodeConfig config) throws IOException {
        Set<Integer> adminUserIds = new HashSet<>();
        for (String user : config.find(Settings.ADMIN_USERS).orElse(List.of())) {
            adminUserIds.add(HostProbe.resolveUserId(user));
        }
        String host = config.find(Settings.NODE_HOST).orElse(HostProbe.readHostName());
        InetAddress address = resolveOwnAddress(config, host);
        config.checkSetting(
                !address.isAnyLocalAddress(),
                Settings.NODE_HOST,
                "other nodes cannot connect to " + host + "; set " + Settings.NETWORK_BIND
                        + " to listen on all addresses");
        Optional<Path> script = config.find(Settings.RACK_SCRIPT);
        String rack = script.isPresent()
                ? HostProbe.runTopologyScript(script.get(), address)
                : config.find(Settings.RACK_ID).orElse("/default-rack");
        long linkBytesPerSecond = config.find(Settings.NETWORK_LINK_RATE)
                .or(() -> HostProbe.readLinkRate(address))
                .orElse(Settings.CORE_DEFAULTS.getLinkBytesPerSecond());
        return new HostIdentity(createNodeInfo(config, host, rack), linkBytesPerSecond, Set.copyOf(adminUserIds));
    }

    static NodeInfo createNodeInfo(NodeConfig config, String host, String rack) {
        return new NodeInfo(
                host + ":" + config.get(Settings.NODE_PORT),
                config.find(Settings.MACHINE_ID).orElse(host),
                rack);
    }

    /** Returns whether {@code host} asks for loopback, and is not a machine's name that /etc/hosts maps to it. */
    static boolean isLoopbackName(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.toLowerCase(Locale.ROOT).contains("localhost") : literal.isLoopbackAddress();
    }

    /**
     * Debian maps the machine's own name to 127.0.1.1, which has no link speed and which no topology script knows. The
     * source address of the route to a seed replaces it, and also a host name that does not resolve.
     */
    private static InetAddress resolveOwnAddress(NodeConfig config, String host) throws ConfigException {
        InetAddress address = config.find(Settings.NODE_HOST).isPresent()
                ? config.resolveHost(Settings.NODE_HOST, host)
                : resolveOrUseLoopback(host);
        if (!address.isLoopbackAddress() || (config.find(Settings.NODE_HOST).isPresent() && isLoopbackName(host))) {
            return address;
        }
        return config.getSeeds().stream()
                .flatMap(seed -> HostProbe.findSourceAddress(seed).stream())
                .filter(source -> !source.isLoopbackAddress())
                .findFirst()
                .orElse(address);
    }

    private static InetAddress resolveOrUseLoopback(String host) {
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException e) {
            return InetAddress.getLoopbackAddress();
        }
    }
}

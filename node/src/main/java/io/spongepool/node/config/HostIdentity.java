package io.spongepool.node.config;

import io.netty.util.NetUtil;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.node.config.HostLookups.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The values of a configuration that depend on the machine. */
record HostIdentity(
        NodeInfo nodeInfo,
        long linkBytesPerSecond,
        Set<Integer> adminUserIds,
        InetSocketAddress peerBindAddress,
        InetSocketAddress httpBindAddress) {
    /** Stands in while a configuration for other machines is validated. */
    static final HostIdentity UNKNOWN =
            new HostIdentity(new NodeInfo("", "", ""), 0, Set.of(), new InetSocketAddress(0), new InetSocketAddress(0));

    private static final String DEFAULT_RACK = "/default-rack";

    /** Resolves the host names and the administrators, and runs the topology script. */
    static HostIdentity probeHost(NodeConfig config) throws IOException {
        HostLookups lookups = config.getLookups();
        for (String name : List.of(getPeerBindName(config), config.get(Settings.HTTP_BIND))) {
            lookups.validatePreviousResult(Service.ADDRESS, name, HostProbe::isLocalAddress);
        }
        // The queries of a restart share one timeout, so the one without which it fails comes first.
        if (config.find(Settings.NETWORK_BIND).isPresent()) {
            resolvePeerBindAddress(config);
        }
        String host = config.find(Settings.NODE_HOST).orElse(HostProbe.readHostName());
        InetAddress address = resolveOwnAddress(config, host);
        config.checkSetting(
                !address.isAnyLocalAddress(),
                Settings.NODE_HOST,
                "other nodes cannot connect to " + host + "; set " + Settings.NETWORK_BIND
                        + " to listen on all addresses");
        Optional<Path> script = config.find(Settings.RACK_SCRIPT);
        Optional<String> rack = script.isPresent()
                ? lookups.runRequiredQuery(
                        Service.TOPOLOGY,
                        script.get().toString(),
                        () -> HostProbe.runTopologyScript(script.get(), address))
                : config.find(Settings.RACK_ID);
        Set<Integer> adminUserIds = new HashSet<>();
        for (String user : config.find(Settings.ADMIN_USERS).orElse(List.of())) {
            resolveUserId(config, Settings.ADMIN_USERS, user).ifPresent(adminUserIds::add);
        }
        long linkBytesPerSecond = config.find(Settings.NETWORK_LINK_RATE)
                .or(() -> HostProbe.readLinkRate(address))
                .orElse(Settings.CORE_DEFAULTS.getLinkBytesPerSecond());
        return new HostIdentity(
                createNodeInfo(config, host, rack.orElse(DEFAULT_RACK)),
                linkBytesPerSecond,
                Set.copyOf(adminUserIds),
                resolvePeerBindAddress(config),
                resolveHttpBindAddress(config));
    }

    /** Returns nothing if the lookup fails at a restart and has no earlier result. */
    static Optional<Integer> resolveUserId(NodeConfig config, Setting<?> setting, String user) throws ConfigException {
        return config.getLookups()
                .runRequiredQuery(Service.USER, user, () -> String.valueOf(HostProbe.resolveUserId(setting, user)))
                .map(Integer::valueOf);
    }

    static NodeInfo createNodeInfo(NodeConfig config, String host, String rack) {
        return new NodeInfo(
                host + ":" + config.get(Settings.NODE_PORT),
                config.find(Settings.MACHINE_ID).orElse(host),
                rack);
    }

    /** Returns whether {@code host} asks for loopback, and is not a machine's name that /etc/hosts maps to it. */
    private static boolean isLoopbackName(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.toLowerCase(Locale.ROOT).contains("localhost") : literal.isLoopbackAddress();
    }

    /**
     * Debian maps the machine's own name to 127.0.1.1, which has no link speed and which no topology script knows. The
     * source address of the route to a seed replaces it, and also a host name that does not resolve.
     */
    private static InetAddress resolveOwnAddress(NodeConfig config, String host) throws ConfigException {
        boolean configured = config.find(Settings.NODE_HOST).isPresent();
        InetAddress address =
                resolveHost(config, Settings.NODE_HOST, host, configured).orElse(InetAddress.getLoopbackAddress());
        if (!address.isLoopbackAddress() || (configured && isLoopbackName(host))) {
            return address;
        }
        for (String seed : config.getSeeds()) {
            int colonIndex = seed.lastIndexOf(':');
            int port = Integer.parseInt(seed.substring(colonIndex + 1));
            Optional<InetAddress> source = resolveHost(
                            config, Settings.CLUSTER_SEEDS, seed.substring(0, colonIndex), false)
                    .flatMap(ipAddress -> HostProbe.findSourceAddress(new InetSocketAddress(ipAddress, port)));
            if (source.isPresent() && !source.get().isLoopbackAddress()) {
                return source.get();
            }
        }
        return address;
    }

    private static String getPeerBindName(NodeConfig config) {
        return config.find(Settings.NETWORK_BIND)
                .or(() -> config.find(Settings.NODE_HOST))
                .orElse("0.0.0.0");
    }

    private static InetSocketAddress resolvePeerBindAddress(NodeConfig config) throws ConfigException {
        String name = getPeerBindName(config);
        Optional<InetAddress> resolved = resolveHost(config, Settings.NETWORK_BIND, name, true);
        // Listening on all addresses must not defeat network.bind, or expose a node without TLS.
        config.checkSetting(
                resolved.isPresent()
                        || (config.get(Settings.TLS_ENABLED)
                                && config.find(Settings.NETWORK_BIND).isEmpty()),
                Settings.NETWORK_BIND,
                "cannot resolve '" + name + "'");
        InetAddress address = resolved.orElse(InetAddress.getLoopbackAddress());
        // Other machines resolve this machine's name to another address than its own /etc/hosts does.
        return address.isLoopbackAddress() && !isLoopbackName(name)
                ? new InetSocketAddress(config.get(Settings.NODE_PORT))
                : new InetSocketAddress(address, config.get(Settings.NODE_PORT));
    }

    private static InetSocketAddress resolveHttpBindAddress(NodeConfig config) throws ConfigException {
        int port = config.get(Settings.HTTP_PORT);
        Optional<InetAddress> resolved = port == 0
                ? Optional.empty()
                : resolveHost(config, Settings.HTTP_BIND, config.get(Settings.HTTP_BIND), true);
        return new InetSocketAddress(resolved.orElse(InetAddress.getLoopbackAddress()), port);
    }

    private static Optional<InetAddress> resolveHost(
            NodeConfig config, Setting<?> setting, String name, boolean required) throws ConfigException {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
        if (literal != null) {
            return Optional.of(literal);
        }
        HostLookups.Query query = () -> {
            try {
                return NetUtil.toAddressString(InetAddress.getByName(name));
            } catch (UnknownHostException e) {
                throw config.createSettingError(setting, "cannot resolve '" + name + "'");
            }
        };
        Optional<String> result = required
                ? config.getLookups().runRequiredQuery(Service.ADDRESS, name, query)
                : config.getLookups().runOptionalQuery(Service.ADDRESS, name, query);
        return result.map(NetUtil::createInetAddressFromIpAddressString);
    }
}

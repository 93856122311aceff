package io.spongepool.node;

import io.netty.util.NetUtil;
import io.spongepool.core.admin.AdminService;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.TextFiles;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity that this node advertises. Owners record it with each chunk, so an automatic host name lasts as long as the
 * metadata log, and so does the IP address that replaces a duplicate name. Thread-safe.
 */
final class NodeIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
    private static final long CONFLICT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeConfig config;
    private final Path file;

    /** The advertised host, or null while it is the explicit {@code node.host}. */
    private volatile @Nullable String pinnedHost;

    private volatile String rack;
    private volatile long conflictExpiryNanos = System.nanoTime();

    /** The memory directory must be locked. */
    NodeIdentity(NodeConfig config) throws IOException {
        this.config = config;
        file = config.get(Settings.MEMORY_DIRECTORY).resolve("node.host");
        rack = config.getLookups()
                .findPreviousRack()
                .orElse(config.getNodeInfo().rack());
        String address = config.getNodeInfo().address();
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
        if (config.find(Settings.NODE_HOST).isEmpty()) {
            pinnedHost = lines.size() == 2 ? lines.get(1) : address.substring(0, address.lastIndexOf(':'));
        } else if (lines.size() == 2
                && lines.get(0).equals(address)
                && NetUtil.createByteArrayFromIpAddressString(lines.get(1)) != null) {
            pinnedHost = lines.get(1);
        } else {
            Files.deleteIfExists(file);
        }
        if (!getNodeInfo().address().equals(address)) {
            LOG.info(
                    "This node advertises {} and not {} until its machine reboots, or {} is deleted while it is stopped",
                    getNodeInfo().address(),
                    address,
                    file);
        }
        restoreFile();
    }

    NodeInfo getNodeInfo() {
        String host = pinnedHost;
        NodeInfo node = host == null ? config.getNodeInfo() : config.createNodeInfo(host);
        return new NodeInfo(node.address(), node.machineId(), rack);
    }

    /**
     * Replaces the previous process's rack with the configured one, and returns the identity if it has changed. Owners of
     * release 0.2.0 take a node in another rack for another node, so the change waits for a start without held chunks.
     * Call it on the core executor.
     */
    Optional<NodeInfo> updateRack(AdminService admin) {
        String configuredRack = config.getNodeInfo().rack();
        if (rack.equals(configuredRack)) {
            return Optional.empty();
        }
        if (admin.getStatus().get(Metric.HELD_CHUNKS) > 0) {
            LOG.info(
                    "This node stays in rack {}, and moves to {} at a start without held chunks", rack, configuredRack);
            return Optional.empty();
        }
        rack = configuredRack;
        restoreFile();
        return Optional.of(getNodeInfo());
    }

    /** Returns the new identity, unless {@code address} is outdated or already that of {@code localIpAddress}. */
    Optional<NodeInfo> resolveConflict(String address, InetAddress localIpAddress) {
        if (!address.equals(getNodeInfo().address())) {
            return Optional.empty();
        }
        String literal = NetUtil.toAddressString(localIpAddress);
        String host = localIpAddress instanceof Inet6Address ? "[" + literal + "]" : literal;
        if (address.equals(config.createNodeInfo(host).address())) {
            conflictExpiryNanos = System.nanoTime() + CONFLICT_EXPIRY_NANOS;
            return Optional.empty();
        }
        pinnedHost = host;
        LOG.warn(
                "Another node also has the address {}, so this node now advertises {}. Give each machine its own host "
                        + "name or {}",
                address,
                getNodeInfo().address(),
                Settings.NODE_HOST);
        return Optional.of(getNodeInfo());
    }

    Optional<Problem> findProblem() {
        return System.nanoTime() - conflictExpiryNanos < 0
                ? Optional.of(Problem.createCritical(
                        "Duplicate address",
                        "Another node also has the address " + getNodeInfo().address()
                                + ", so the cluster excludes this one; set " + Settings.NODE_HOST))
                : Optional.empty();
    }

    /** Writes the files that record the identity, unless they are current. A full tmpfs must not stop the node. */
    synchronized void restoreFile() {
        config.getLookups().storeResults(rack);
        String host = pinnedHost;
        if (host != null) {
            try {
                TextFiles.writeIfDifferent(
                        file, config.getNodeInfo().address() + "\n" + host + "\n", FileModes.PRIVATE_FILE);
            } catch (IOException e) {
                LOG.debug("Cannot write {}", file, e);
            }
        }
    }
}

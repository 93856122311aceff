package io.spongepool.node;

import io.netty.util.NetUtil;
import io.spongepool.core.message.NodeInfo;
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
 * The address that this node advertises: {@code node.host}, or an IP address after another node was found to have that
 * name. Owners record the address with each chunk, so the choice lasts as long as the metadata log. Thread-safe.
 */
final class NodeIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
    private static final long CONFLICT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeConfig config;
    private final Path file;
    private volatile @Nullable String substituteHost;
    private volatile long conflictExpiryNanos = System.nanoTime();

    NodeIdentity(NodeConfig config) throws IOException {
        this.config = config;
        file = config.get(Settings.MEMORY_DIRECTORY).resolve("node.host");
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
        if (lines.size() == 2 && lines.get(0).equals(config.getNodeInfo().address())) {
            substituteHost = lines.get(1);
        } else {
            Files.deleteIfExists(file);
        }
    }

    NodeInfo getNodeInfo() {
        String host = substituteHost;
        return host == null ? config.getNodeInfo() : config.createNodeInfo(host);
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
        substituteHost = host;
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

    /** Writes the file that records a substitute host, unless it is current. */
    void restoreFile() throws IOException {
        String host = substituteHost;
        if (host != null) {
            TextFiles.writeIfDifferent(
                    file, config.getNodeInfo().address() + "\n" + host + "\n", FileModes.PRIVATE_FILE);
        }
    }
}

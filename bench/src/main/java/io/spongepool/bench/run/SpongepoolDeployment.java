package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.HostShare;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.bench.testbed.VirtualNetwork;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.MemoryCgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Real node processes on a testbed. */
public final class SpongepoolDeployment implements Deployment {
    private static final int SEED_COUNT = 3;

    /** For the JVMs of a node and its own task, and for the kernel's buffers. */
    private static final long MACHINE_OVERHEAD_BYTES = 1L << 30;

    private final LocalCluster cluster;
    private final Map<NodeSpec, MemoryCgroup> machineCgroups = new HashMap<>();
    private final Testbed testbed;

    SpongepoolDeployment(Testbed testbed) throws IOException {
        this.testbed = testbed;
        ClusterBuilder builder =
                LocalCluster.builder(testbed.directory.resolve("cluster")).nodeCount(testbed.nodes.size());
        for (NodeSpec node : testbed.nodes) {
            int index = testbed.nodes.indexOf(node);
            createSettings(testbed, node).forEach((key, value) -> builder.setting(index, key, value));
            if (node.ownTaskBytes() > 0) {
                createMachineCgroup(node);
            }
            List<String> prefix = new ArrayList<>(getCgroupPrefix(node));
            testbed.getNetwork().ifPresent(network -> {
                prefix.addAll(network.getCommandPrefix(node));
                builder.setting(index, "node.host", VirtualNetwork.getAddress(node));
            });
            builder.commandPrefix(index, prefix);
        }
        this.cluster = testbed.cleanup.runSetUp(() -> {
            LocalCluster started = builder.start();
            testbed.cleanup.defer(started);
            return started;
        });
    }

    public static void copyLogs(Testbed testbed, Path destination) throws IOException {
        Files.createDirectories(destination);
        for (LocalNode node :
                LocalCluster.open(testbed.directory.resolve("cluster")).getNodes()) {
            Files.copy(node.getLogFile(), destination.resolve(node + ".log"), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** Returns a command that executes its arguments in the cgroup of {@code node}. */
    List<String> getCgroupPrefix(NodeSpec node) {
        MemoryCgroup group = machineCgroups.get(node);
        return group == null ? List.of() : group.getCommandPrefix();
    }

    LocalNode getNode(NodeSpec node) {
        return cluster.getNode(testbed.nodes.indexOf(node));
    }

    @Override
    public List<String> getAddresses(NodeSpec node) {
        return List.of(getNode(node).getSocket().toString());
    }

    @Override
    public List<Path> listMemoryDirectories() {
        return cluster.getNodes().stream().map(LocalNode::getMemoryDirectory).toList();
    }

    private void createMachineCgroup(NodeSpec node) throws IOException {
        MemoryCgroup group = testbed.createMemoryCgroup("memory of a lender with its own task")
                .orElse(null);
        if (group != null) {
            // The pool leaves an eighth of its cgroup as headroom.
            group.limitGrowth((testbed.scenario.settings().resolveMemoryBytes(node)
                            + node.ownTaskBytes()
                            + MACHINE_OVERHEAD_BYTES)
                    * 8
                    / 7);
            machineCgroups.put(node, group);
        }
    }

    private static Map<String, String> createSettings(Testbed testbed, NodeSpec node) {
        Map<String, String> settings = new HashMap<>();
        settings.put("rack.id", "rack-" + node.rack());
        settings.put("memory.size", String.valueOf(node.memoryBytes()));
        settings.put("disk.size", String.valueOf(node.diskBytes() * node.diskCount()));
        settings.put(
                "disk.directories",
                testbed.getDisks(node).stream()
                        .map(disk -> disk.resolve("spongepool").toString())
                        .collect(Collectors.joining(",")));
        if (node.linkRate() > 0) {
            // A real interface reports its speed; a virtual one does not.
            settings.put("network.link-rate", String.valueOf(node.linkRate()));
        }
        HostShare share = testbed.share;
        if (share.isDistributed()) {
            settings.put("node.host", share.getHost(node.index()));
            settings.put("machine.id", share.getHost(node.index()));
            settings.put("node.port", String.valueOf(share.getPort(node.index())));
            settings.put("network.bind", "0.0.0.0");
            settings.put("tls.directory", share.tlsDirectory().toAbsolutePath().toString());
            settings.put(
                    "cluster.seeds",
                    testbed.scenario.nodes().stream()
                            .limit(SEED_COUNT)
                            .map(seed -> share.getHost(seed.index()) + ":" + share.getPort(seed.index()))
                            .collect(Collectors.joining(",")));
        }
        settings.putAll(testbed.scenario.settings().values());
        return settings;
    }
}

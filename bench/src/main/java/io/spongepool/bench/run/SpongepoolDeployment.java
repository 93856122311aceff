package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.StallSpec;
import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.bench.testbed.HostShare;
import io.spongepool.bench.testbed.ProcessStaller;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.bench.testbed.VirtualNetwork;
import io.spongepool.bench.testbed.WorkerMemory;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.node.cluster.os.Polling;
import io.spongepool.protocol.PipeLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real node processes on a testbed. */
public final class SpongepoolDeployment implements Deployment {
    private static final int SEED_COUNT = 3;
    private static final int HEADROOMS_PER_WORKER = 8;
    private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PLACEMENT_IDLE_TIMEOUT = Duration.ofMillis(200);

    /** A node's JVM after its start. */
    private static final long NODE_PROCESS_BYTES = 64 << 20;

    /** A node refuses {@code memory.reserved} unless its cgroup also has room for its own memory. */
    private static final long NODE_SET_ASIDE_BYTES = 512 << 20;

    private final LocalCluster cluster;
    private final String clientClassPath;
    private final Testbed testbed;

    SpongepoolDeployment(Testbed testbed) throws IOException {
        this.testbed = testbed;
        this.clientClassPath = Commands.runProcess(Launcher.configureEnvironment(
                new ProcessBuilder(Launcher.getScript().toString(), "classpath")));
        ClusterBuilder builder = LocalCluster.builder(testbed.directory.resolve("cluster"))
                .enableShortCircuit()
                .nodeCount(testbed.nodes.size())
                .separateFileSystems();
        for (NodeSpec node : testbed.nodes) {
            int index = testbed.nodes.indexOf(node);
            createSettings(testbed, node).forEach((key, value) -> builder.setting(index, key, value));
            List<String> prefix = new ArrayList<>(testbed.admitProcess(node, NODE_PROCESS_BYTES + getUsedBytes(node)));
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
        for (NodeSpec node : testbed.nodes) {
            testbed.admitProcess(node, -getUsedBytes(node));
        }
        for (NodeSpec node : testbed.nodes) {
            Polling.waitUntil(
                    "node " + node.index() + " has lowered its pool limit",
                    Duration.ofMinutes(1),
                    () -> testbed.getMemory(node).isEmpty()
                            || getNode(node).getMetric("POOL_LIMIT_BYTES") <= node.getAvailableBytes());
        }
    }

    /**
     * Returns the memory that other processes would use on the worker. The cgroup includes it while the node starts,
     * since the node derives buffer sizes from the total.
     */
    private static long getUsedBytes(NodeSpec node) {
        return Math.max(
                node.reservedBytes() > 0 ? NODE_SET_ASIDE_BYTES : 0,
                HEADROOMS_PER_WORKER * node.headroomBytes() - node.getAvailableBytes());
    }

    public static void copyLogs(Testbed testbed, Path destination) throws IOException {
        Files.createDirectories(destination);
        for (LocalNode node :
                LocalCluster.open(testbed.directory.resolve("cluster")).getNodes()) {
            Files.copy(node.getLogFile(), destination.resolve(node + ".log"), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** Applies the scenario's stalls to this host's nodes until {@code scope} is closed. */
    void startStalls(Cleanup scope) {
        StallSpec stalls = testbed.scenario.stalls();
        testbed.nodes.stream()
                .filter(stalls.nodes()::contains)
                .flatMap(node -> ProcessHandle.of(getNode(node).getProcessId()).stream())
                .forEach(process -> scope.defer(new ProcessStaller(process, stalls)));
    }

    LocalNode getNode(NodeSpec node) {
        return cluster.getNode(testbed.nodes.indexOf(node));
    }

    @Override
    public List<String> getAddresses(NodeSpec node) {
        return List.of(getNode(node).getSocket().toString());
    }

    @Override
    public void waitForMembers() throws IOException {
        int nodeCount = testbed.scenario.nodes().size();
        for (NodeSpec node : testbed.nodes) {
            Polling.waitUntil(
                    "node " + node.index() + " knows " + nodeCount + " members",
                    MEMBERSHIP_TIMEOUT,
                    () -> getNode(node).getMetric("KNOWN_MEMBERS") >= nodeCount);
        }
    }

    /** The alias has no grant file, so the task cannot use the short circuit. See journal/design/node-cpu.md. */
    @Override
    public List<String> createWarmUpAddresses(NodeSpec node) throws IOException {
        Path socket = getNode(node).getSocket();
        Path alias = Files.createSymbolicLink(socket.resolveSibling("warm.sock"), socket.getFileName());
        // The constant is inlined, so this also runs with the protocol jar of 0.1.0, which lacks PipeLayout.
        Files.createSymbolicLink(
                Path.of(alias + PipeLayout.DIRECTORY_SUFFIX),
                Path.of(socket.getFileName() + PipeLayout.DIRECTORY_SUFFIX));
        return List.of(alias.toString());
    }

    @Override
    public long countReceivedBytes(NodeSpec node) throws IOException {
        return getNode(node).getMetric("PEER_RECEIVED_BYTES_TOTAL");
    }

    /** A node may keep the tails of files staged, so the wait ends when the staged bytes stop falling. */
    @Override
    public Duration waitForPlacement(NodeSpec node) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        long stagedBytes = getNode(node).getMetric("STAGING_BYTES");
        while (stagedBytes > 0 && System.nanoTime() - progressNanos < PLACEMENT_IDLE_TIMEOUT.toNanos()) {
            Thread.sleep(5);
            long previousBytes = stagedBytes;
            stagedBytes = getNode(node).getMetric("STAGING_BYTES");
            progressNanos = stagedBytes < previousBytes ? System.nanoTime() : progressNanos;
        }
        return Duration.ofNanos(progressNanos - startNanos);
    }

    /** The client comes from the same checkout as the nodes. */
    @Override
    public String extendClassPath(String classPath) {
        return clientClassPath + ":" + classPath;
    }

    @Override
    public Map<Long, String> getGroupsByProcessId() {
        return testbed.nodes.stream()
                .collect(Collectors.toMap(node -> getNode(node).getProcessId(), NodeSpec::group));
    }

    @Override
    public long measureFileMemoryBytes() throws IOException {
        long bytes = 0;
        for (NodeSpec node : testbed.nodes) {
            WorkerMemory memory = testbed.getMemory(node).orElse(null);
            bytes += memory == null
                    ? Commands.measureAllocatedBytes(Stream.concat(
                                    Stream.of(getNode(node).getMemoryDirectory()),
                                    getNode(node).findMirrorDirectory().stream())
                            .toList())
                    : memory.readCacheBytes();
        }
        return bytes;
    }

    private static Map<String, String> createSettings(Testbed testbed, NodeSpec node) {
        Map<String, String> settings = new HashMap<>();
        settings.put("rack.id", "rack-" + node.rack());
        // A job's memory is admitted to the cgroup before the job uses it, and must not count as idle until then.
        boolean followsCgroup = testbed.getMemory(node).isPresent()
                && !(testbed.scenario.tasks().isEmpty() && testbed.scenario.isOwner(node));
        settings.put("memory.size", followsCgroup ? "auto" : String.valueOf(node.memoryBytes() - node.reservedBytes()));
        if (node.reservedBytes() > 0) {
            settings.put("memory.reserved", String.valueOf(node.reservedBytes()));
        }
        if (testbed.getMemory(node).isPresent()) {
            // The node's default is 1/32 of a worker's memory, of which the cgroup holds only the unused part.
            settings.put("memory.headroom", String.valueOf(node.headroomBytes() / 4));
        }
        settings.put("disk.size", String.valueOf(node.disk().sizeBytes() * node.diskCount()));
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

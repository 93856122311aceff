package io.spongepool.bench.testbed;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.Scenario;
import io.spongepool.node.cluster.os.MemoryCgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The links and disks of this host's nodes, new for each run. */
public final class Testbed {
    public final Scenario scenario;
    public final HostShare share;
    public final List<NodeSpec> nodes;
    public final Path directory;
    public final Cleanup cleanup;
    public final Set<String> unenforcedLimits = ConcurrentHashMap.newKeySet();
    private @Nullable VirtualNetwork network;

    public Testbed(Scenario scenario, HostShare share, Path parentDirectory, Cleanup cleanup)
            throws IOException, InterruptedException {
        this.scenario = scenario;
        this.share = share;
        this.nodes = scenario.nodes().stream()
                .filter(node -> share.isLocal(node.index()))
                .toList();
        this.directory = cleanup.createDirectory(parentDirectory);
        this.cleanup = cleanup;
        createNetwork();
        Concurrency.runConcurrently(nodes, this::createDisks);
    }

    public Optional<VirtualNetwork> getNetwork() {
        return Optional.ofNullable(network);
    }

    public List<Path> getDisks(NodeSpec node) {
        return IntStream.range(0, node.diskCount())
                .mapToObj(disk -> directory.resolve("disk-" + node.index() + "-" + disk))
                .toList();
    }

    /** Returns a new cgroup, or reports {@code limitName} as not enforced. */
    public Optional<MemoryCgroup> createMemoryCgroup(String limitName) throws IOException {
        return cleanup.runSetUp(() -> {
            Optional<MemoryCgroup> cgroup = MemoryCgroup.tryCreate();
            cgroup.ifPresentOrElse(
                    cleanup::defer, () -> unenforcedLimits.add(limitName + " (needs root and cgroup v1)"));
            return cgroup;
        });
    }

    private void createNetwork() throws IOException, InterruptedException {
        if (scenario.uplinkRate() == 0 && nodes.stream().allMatch(node -> node.linkRate() == 0)) {
            return;
        }
        if (share.isDistributed() || !VirtualNetwork.isSupported()) {
            unenforcedLimits.add("link rate (needs root, network namespaces, iproute2 and a single host)");
        } else {
            network = new VirtualNetwork(cleanup);
            network.create(nodes, scenario.uplinkRate());
        }
    }

    private void createDisks(NodeSpec node) throws IOException {
        for (Path disk : getDisks(node)) {
            cleanup.runSetUp(() -> createDisk(node, disk));
        }
    }

    private Path createDisk(NodeSpec node, Path disk) throws IOException {
        Files.createDirectory(disk);
        if (node.diskRate() > 0 && ThrottledDisk.isSupported()) {
            ThrottledDisk.mountDisk(disk, node.diskBytes(), node.diskRate(), cleanup);
        } else if (node.diskRate() > 0) {
            unenforcedLimits.add("disk rate (needs root, loop devices, e2fsprogs and cgroup v1)");
        }
        return disk;
    }
}

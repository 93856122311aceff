package io.spongepool.cli;

import io.spongepool.core.status.Text;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Start or stop a cluster of node processes on this machine.",
        subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
final class ClusterCommand {
    @Command(
            name = "start",
            description = "Start the nodes on loopback and return when all are ready.",
            sortOptions = false)
    static final class Start implements Callable<Integer> {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "Gets one directory for each node.")
        Path directory = Path.of("");

        @Option(
                names = "--nodes",
                paramLabel = "N",
                defaultValue = "4",
                description = "The node count. Default: ${DEFAULT-VALUE}")
        int nodeCount;

        @Option(
                names = "--memory",
                paramLabel = "SIZE",
                defaultValue = "256m",
                converter = SizeConverter.class,
                description = "Each node's memory pool. Default: ${DEFAULT-VALUE}")
        long memoryBytes;

        @Option(
                names = "--disk",
                paramLabel = "SIZE",
                defaultValue = "1g",
                converter = SizeConverter.class,
                description = "Each node's disk space. Default: ${DEFAULT-VALUE}")
        long diskBytes;

        @Option(
                names = "--nodes-per-machine",
                paramLabel = "N",
                defaultValue = "1",
                description = "Nodes that share a failure domain. Default: ${DEFAULT-VALUE}")
        int nodesPerMachine;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for all nodes.")
        Map<String, String> settings = new HashMap<>();

        @Override
        public Integer call() throws IOException {
            ClusterBuilder builder = LocalCluster.builder(directory)
                    .enableShortCircuit()
                    .nodeCount(nodeCount)
                    .memoryBytes(memoryBytes)
                    .diskBytes(diskBytes)
                    .nodesPerMachine(nodesPerMachine);
            settings.forEach((key, value) -> builder.setting(key.strip(), value.strip()));
            // A session of its own keeps a node from getting the terminal's SIGINT and SIGHUP.
            IntStream.range(0, nodeCount).forEach(index -> builder.commandPrefix(index, List.of("setsid")));
            LocalCluster cluster = builder.start();
            LocalNode firstNode = cluster.getNode(0);
            System.out.println("Started " + Text.formatCount(nodeCount, "node") + " in " + cluster.getDirectory());
            System.out.println("Socket:   " + firstNode.getSocket());
            if (firstNode.getHttpUri().getPort() > 0) {
                System.out.println("Web page: " + firstNode.getHttpUri());
            }
            return 0;
        }
    }

    @Command(name = "stop", description = "Kill the nodes and delete their spilled data. Logs stay.")
    static final class Stop implements Callable<Integer> {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's directory.")
        Path directory = Path.of("");

        @Override
        public Integer call() throws IOException {
            LocalCluster.open(directory).close();
            System.out.println("Stopped the cluster in " + directory);
            return 0;
        }
    }
}

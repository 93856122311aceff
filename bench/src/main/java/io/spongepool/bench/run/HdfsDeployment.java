package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.task.HdfsStore;
import io.spongepool.bench.testbed.Concurrency;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;

/** A NameNode, and one DataNode for each lender, on loopback with all their data on tmpfs. */
final class HdfsDeployment implements Deployment {
    private final Path directory;
    private final String uri = "hdfs://127.0.0.1:" + PeerServers.findFreePort();

    HdfsDeployment(Testbed testbed) throws IOException, InterruptedException {
        directory = testbed.cleanup.createDirectory(BenchRun.TMPFS);
        Path nameDirectory = directory.resolve("namenode");
        PeerServers.startServer(
                        createCommand(NameNode.class, nameDirectory, "-format"),
                        nameDirectory,
                        "successfully formatted",
                        testbed.cleanup)
                .waitFor();
        PeerServers.startServer(
                createCommand(NameNode.class, nameDirectory), nameDirectory, "RPC up at", testbed.cleanup);
        Concurrency.runConcurrently(NodeSpec.selectGroup(testbed.nodes, NodeSpec.LENDER_GROUP), node -> {
            Path dataDirectory = directory.resolve("datanode-" + node.index());
            PeerServers.startServer(
                    createCommand(DataNode.class, dataDirectory), dataDirectory, "sent block report", testbed.cleanup);
        });
    }

    @Override
    public List<String> getAddresses(NodeSpec node) {
        return List.of(uri);
    }

    @Override
    public long measureFileMemoryBytes() throws IOException {
        return Commands.measureAllocatedBytes(List.of(directory));
    }

    private List<String> createCommand(Class<?> mainClass, Path serverDirectory, String... arguments) {
        Map<String, String> settings = new HashMap<>(HdfsStore.SETTINGS);
        settings.put("fs.defaultFS", uri);
        settings.put("hadoop.tmp.dir", serverDirectory.toString());
        // Concurrent writers would otherwise exclude DataNodes as busy, and get one replica.
        settings.put("dfs.namenode.redundancy.considerLoad", "false");
        for (String listener : List.of("namenode.http-", "datanode.", "datanode.http.", "datanode.ipc.")) {
            settings.put("dfs." + listener + "address", "127.0.0.1:0");
        }
        List<String> command = Commands.createJavaCommand(
                mainClass,
                "-XX:+UseSerialGC",
                "-Xms128m",
                "-Xmn64m",
                "-XX:-UsePerfData",
                "-Djava.io.tmpdir=" + serverDirectory);
        settings.forEach((key, value) -> command.add("-D" + key + "=" + value));
        command.addAll(List.of(arguments));
        return command;
    }
}

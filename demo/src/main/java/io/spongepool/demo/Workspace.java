package io.spongepool.demo;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.hadoop.fs.FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Owns the demo's processes and files, and removes them when the JVM exits, also on SIGINT and SIGTERM. The cleanup
 * takes the same lock as creation, so it cannot miss a resource that is being created.
 */
final class Workspace {
    private final List<Process> processes = new ArrayList<>();
    private @Nullable Path root;
    private @Nullable LocalCluster cluster;
    private volatile boolean closed;

    Workspace() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "demo-cleanup"));
    }

    boolean isClosed() {
        return closed;
    }

    synchronized Path createDirectory(String name) throws IOException {
        checkOpen();
        if (root == null) {
            root = Files.createTempDirectory("spongepool-demo-");
        }
        return Files.createDirectories(root.resolve(name));
    }

    synchronized LocalCluster startCluster(UnaryOperator<ClusterBuilder> configurer) throws IOException {
        cluster = configurer
                .apply(LocalCluster.builder(createDirectory("cluster")).enableShortCircuit())
                .start();
        return cluster;
    }

    synchronized Process startProcess(ProcessBuilder builder) throws IOException {
        checkOpen();
        Process process = builder.start();
        processes.add(process);
        return process;
    }

    private void checkOpen() throws IOException {
        if (closed) {
            throw new IOException("the demo is shutting down");
        }
    }

    private void close() {
        closed = true;
        synchronized (this) {
            // For a process that has exited, onExit() may wait for a new process with the same id.
            processes.stream()
                    .filter(Process::isAlive)
                    .forEach(process -> process.destroyForcibly().onExit().join());
            try {
                if (cluster != null) {
                    cluster.close();
                }
                if (root != null && !FileUtil.fullyDelete(root.toFile())) {
                    throw new IOException("not all files could be deleted");
                }
                System.out.println("Stopped the cluster and removed its files");
            } catch (IOException e) {
                System.err.println("spongepool demo: cannot clean up " + root + ": " + e.getMessage());
            }
        }
    }
}

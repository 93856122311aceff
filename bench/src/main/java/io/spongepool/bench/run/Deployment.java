package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A running store on a testbed. */
public interface Deployment {
    /** Returns what a task on {@code node} needs to reach the store. */
    List<String> getAddresses(NodeSpec node);

    /** Returns the class path of a task, given the benchmark's own. */
    default String extendClassPath(String classPath) {
        return classPath;
    }

    /** Returns the bytes that the store's server on {@code node} has received from other workers. */
    default long countReceivedBytes(NodeSpec node) throws IOException {
        return 0;
    }

    /** Waits until the server on {@code node} has placed what it has acknowledged, and returns that time. */
    default Duration waitForPlacement(NodeSpec node) throws IOException, InterruptedException {
        return Duration.ZERO;
    }

    /** Returns the servers' directories on tmpfs, which count as their memory. */
    default List<Path> listMemoryDirectories() {
        return List.of();
    }
}

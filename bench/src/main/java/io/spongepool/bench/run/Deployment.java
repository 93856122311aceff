package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import java.nio.file.Path;
import java.util.List;

/** A running store on a testbed. */
public interface Deployment {
    /** Returns what a task on {@code node} needs to reach the store. */
    List<String> getAddresses(NodeSpec node);

    /** Returns the class path of a task, given the benchmark's own. */
    default String extendClassPath(String classPath) {
        return classPath;
    }

    /** Returns the servers' directories on tmpfs, which count as their memory. */
    default List<Path> listMemoryDirectories() {
        return List.of();
    }
}

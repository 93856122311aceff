package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.Scenario;
import io.spongepool.bench.scenario.Store;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.node.cluster.os.MemoryCgroup;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One memory cgroup for each node's processes that write local files. A node needs none: its disk I/O is direct. */
final class PageCacheLimits {
    /** What a task's JVM allocates outside its heap after it starts, mostly for the JIT compiler. */
    private static final long JVM_GROWTH_BYTES = 24 << 20;

    private final Testbed testbed;
    private final Store store;
    private final Map<NodeSpec, MemoryCgroup> cgroups = new HashMap<>();

    PageCacheLimits(Testbed testbed, Store store) {
        this.testbed = testbed;
        this.store = store;
    }

    /** Returns a command that executes its arguments in the cgroup of {@code node}, if the store needs one. */
    synchronized List<String> getCommandPrefix(NodeSpec node) throws IOException {
        boolean writesLocalFiles = store == Store.DISK
                || (store == Store.SPONGEPOOL && testbed.scenario.tasks().isEmpty());
        if (writesLocalFiles && !cgroups.containsKey(node)) {
            testbed.createMemoryCgroup("page cache size").ifPresent(cgroup -> cgroups.put(node, cgroup));
        }
        MemoryCgroup cgroup = cgroups.get(node);
        return cgroup == null ? List.of() : cgroup.getCommandPrefix();
    }

    /** Sets the limits on top of the current usage, so the tasks' JVMs must have started. */
    synchronized void applyLimits() throws IOException {
        Scenario scenario = testbed.scenario;
        for (Map.Entry<NodeSpec, MemoryCgroup> entry : cgroups.entrySet()) {
            NodeSpec node = entry.getKey();
            long taskCount = scenario.tasks().stream()
                    .filter(task -> task.nodeIndex() == node.index())
                    .count();
            long processBytes =
                    scenario.tasks().isEmpty() ? scenario.job().memoryBytes() : taskCount * JVM_GROWTH_BYTES;
            long cacheBytes = store == Store.DISK ? scenario.settings().resolveMemoryBytes(node) : 0;
            entry.getValue().limitGrowth(cacheBytes + processBytes);
        }
    }
}

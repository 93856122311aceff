package io.spongepool.bench.testbed;

import static java.util.Objects.requireNonNull;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.node.cluster.os.MemoryCgroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory cgroup of one worker, for its node, its tasks and their page cache. The limit is the idle memory and the
 * headroom on top of the JVMs' own memory, and follows that memory, because a JVM's size does not shrink with a
 * scenario's scale. Thread-safe.
 */
public final class WorkerMemory {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

    /** JVMs that grow by more than this take the rest from the idle memory. */
    private static final long MAX_GROWTH_BYTES = 128 << 20;

    private static final long LIMIT_STEP_BYTES = 2 << 20;

    private final NodeSpec node;
    private final MemoryCgroup cgroup;
    private final Cleanup cleanup;
    private @Nullable Process allocator;
    private long reservedBytes;
    private long initialHugePageBytes;
    private long limitBytes;

    WorkerMemory(NodeSpec node, MemoryCgroup cgroup, Cleanup cleanup) throws IOException {
        this.node = node;
        this.cgroup = cgroup;
        this.cleanup = cleanup;
        updateLimit();
        cleanup.startPeriodicTask(UPDATE_INTERVAL, () -> {
            try {
                updateLimit();
            } catch (IOException expected) {
                // The kernel refuses a lower limit while it cannot reclaim the excess; the next update retries.
            }
        });
    }

    /** Makes room for a process of {@code processBytes}, and returns a command that executes it in the cgroup. */
    public synchronized List<String> admitProcess(long processBytes) throws IOException {
        reservedBytes += processBytes;
        updateLimit();
        return cgroup.getCommandPrefix();
    }

    /** Returns the page cache, tmpfs included. */
    public long readCacheBytes() throws IOException {
        return cgroup.readStatistics().getOrDefault("total_cache", 0L);
    }

    /** Replaces the admitted sizes with the processes' current anonymous memory plus {@code futureBytes}. */
    public synchronized void resetLimit(long futureBytes) throws IOException {
        Map<String, Long> statistics = cgroup.readStatistics();
        reservedBytes = getAnonymousBytes(statistics) + futureBytes;
        initialHugePageBytes = statistics.getOrDefault("total_rss_huge", 0L);
        updateLimit();
    }

    /** Starts a process that touches all idle memory at once, and waits until it has. The limit is fixed meanwhile. */
    public void allocateIdleMemory() throws IOException {
        List<String> command = new ArrayList<>(cgroup.getCommandPrefix());
        // dd fills its buffer before the first write, and then blocks on the full pipe.
        command.addAll(List.of("dd", "if=/dev/zero", "bs=" + node.memoryBytes(), "count=1", "iflag=fullblock"));
        Process process;
        synchronized (this) {
            process = cleanup.startProcess(new ProcessBuilder(command));
            allocator = process;
        }
        if (process.getInputStream().read() < 0) {
            throw new IOException(
                    "A process on worker " + node.index() + " could not allocate " + node.memoryBytes() + " bytes");
        }
    }

    public synchronized void freeIdleMemory() throws InterruptedException {
        requireNonNull(allocator).destroyForcibly().waitFor();
        allocator = null;
    }

    public boolean hasOomKill() throws IOException {
        return cgroup.hasOomKill();
    }

    /** Unlike {@code total_rss}, this excludes pages after {@code MADV_FREE}, which are part of a node's pool. */
    private static long getAnonymousBytes(Map<String, Long> statistics) {
        return statistics.getOrDefault("total_active_anon", 0L)
                + statistics.getOrDefault("total_inactive_anon", 0L)
                - statistics.getOrDefault("total_shmem", 0L);
    }

    private synchronized void updateLimit() throws IOException {
        if (allocator != null) {
            return;
        }
        Map<String, Long> statistics = cgroup.readStatistics();
        // A node that lends anonymous memory puts it in huge pages, which must not raise the limit.
        long lentBytes =
                node.memoryBytes() == 0 ? 0 : statistics.getOrDefault("total_rss_huge", 0L) - initialHugePageBytes;
        long growthBytes = getAnonymousBytes(statistics) - lentBytes - reservedBytes;
        long newLimitBytes =
                node.getAvailableBytes() + reservedBytes + Math.max(0, Math.min(MAX_GROWTH_BYTES, growthBytes));
        if (Math.abs(newLimitBytes - limitBytes) >= LIMIT_STEP_BYTES) {
            cgroup.setLimit(newLimitBytes);
            limitBytes = newLimitBytes;
        }
    }
}

package io.spongepool.bench.testbed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A version 1 memory cgroup below the benchmark's own. */
public record MemoryGroup(Path directory) {
    private static final Path ROOT = Path.of("/sys/fs/cgroup/memory");

    public static boolean isSupported() {
        return Files.isWritable(ROOT);
    }

    public static MemoryGroup create(Cleanup cleanup) throws IOException {
        String own = Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
                .filter(line -> line.contains(":memory:"))
                .findFirst()
                .orElseThrow();
        MemoryGroup group = new MemoryGroup(
                Files.createTempDirectory(ROOT.resolve(own.substring(own.indexOf('/') + 1)), "spongepool-bench-"));
        cleanup.defer(() -> Files.delete(group.directory));
        return group;
    }

    /** Returns a command that executes its arguments in this group. */
    public List<String> getCommandPrefix() {
        return List.of(
                "sh",
                "-c",
                "echo $$ > \"$0\" && exec \"$@\"",
                directory.resolve("cgroup.procs").toString());
    }

    /** Limits the group to its current use plus {@code bytes}. */
    public void limitGrowth(long bytes) throws IOException {
        long usedBytes = Long.parseLong(
                Files.readAllLines(directory.resolve("memory.usage_in_bytes")).get(0));
        Files.writeString(directory.resolve("memory.limit_in_bytes"), String.valueOf(usedBytes + bytes));
    }
}

package io.spongepool.node.cluster.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A version 1 memory cgroup without swap, nested in this process's cgroup. */
public final class MemoryCgroup implements AutoCloseable {
    private static final Pattern MEMBERSHIP = Pattern.compile(":memory:(.*)");

    private final Path directory;

    private MemoryCgroup(Path directory) {
        this.directory = directory;
    }

    /** Returns a cgroup without a limit, or nothing if there is no version 1 controller that this user may write to. */
    public static Optional<MemoryCgroup> tryCreate() throws IOException {
        Matcher membership = MEMBERSHIP.matcher(Files.readString(Path.of("/proc/self/cgroup")));
        if (!membership.find()) {
            return Optional.empty();
        }
        Path parent = Path.of("/sys/fs/cgroup/memory", membership.group(1));
        if (!Files.isWritable(parent)) {
            return Optional.empty();
        }
        Path directory = Files.createTempDirectory(parent, "spongepool-");
        Files.writeString(directory.resolve("memory.swappiness"), "0");
        return Optional.of(new MemoryCgroup(directory));
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns a command that joins the cgroup and executes its arguments. */
    public List<String> getCommandPrefix() {
        return createCommandPrefix(directory);
    }

    public static List<String> createCommandPrefix(Path directory) {
        return List.of(
                "sh",
                "-c",
                "echo $$ > \"$0\" && exec \"$@\"",
                directory.resolve("cgroup.procs").toString());
    }

    /** Limits the cgroup to its current usage plus {@code bytes}. */
    public void limitGrowth(long bytes) throws IOException {
        long usedBytes = Long.parseLong(
                Files.readAllLines(directory.resolve("memory.usage_in_bytes")).get(0));
        setLimit(usedBytes + bytes);
    }

    public void setLimit(long bytes) throws IOException {
        Files.writeString(directory.resolve("memory.limit_in_bytes"), String.valueOf(bytes));
    }

    /** Returns the values of {@code memory.stat} by their names, such as {@code total_rss}. */
    public Map<String, Long> readStatistics() throws IOException {
        return Files.readAllLines(directory.resolve("memory.stat")).stream()
                .map(line -> line.split(" ", -1))
                .collect(Collectors.toMap(fields -> fields[0], fields -> Long.valueOf(fields[1])));
    }

    public boolean hasOomKill() throws IOException {
        return !Files.readAllLines(directory.resolve("memory.oom_control")).contains("oom_kill 0");
    }

    @Override
    public void close() throws IOException {
        // The threads of a killed process leave the cgroup some time after its exit is reported.
        Polling.waitUntil(directory + " can be deleted", Duration.ofMinutes(1), directory.toFile()::delete);
    }
}

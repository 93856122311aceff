package io.spongepool.systemtests.storage;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cgroup v1 memory limit without swap, nested in this process's cgroup. */
final class MemoryCgroup implements AutoCloseable {
    private final Path directory;

    /** Skips the test unless this user can create the cgroup. */
    MemoryCgroup(long limitBytes) throws IOException {
        Matcher membership = Pattern.compile(":memory:(.*)").matcher(Files.readString(Path.of("/proc/self/cgroup")));
        assumeTrue(membership.find(), "needs the memory controller of cgroup v1");
        Path parent = Path.of("/sys/fs/cgroup/memory", membership.group(1));
        assumeTrue(Files.isWritable(parent), "needs root");
        directory = Files.createTempDirectory(parent, "spongepool-test-");
        Files.writeString(directory.resolve("memory.limit_in_bytes"), Long.toString(limitBytes));
        Files.writeString(directory.resolve("memory.swappiness"), "0");
    }

    /** Returns a command that joins the cgroup and executes its arguments. */
    List<String> getCommandPrefix() {
        return List.of(
                "sh",
                "-c",
                "echo $$ > \"$0\" && exec \"$@\"",
                directory.resolve("cgroup.procs").toString());
    }

    boolean hasOomKill() throws IOException {
        return !Files.readAllLines(directory.resolve("memory.oom_control")).contains("oom_kill 0");
    }

    @Override
    public void close() {
        // The threads of a killed process leave the cgroup some time after its exit is reported.
        await().atMost(Duration.ofMinutes(1)).until(() -> directory.toFile().delete());
    }
}

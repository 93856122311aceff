package io.spongepool.node.cluster;

import io.spongepool.node.cluster.os.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A running node, whoever started it. */
record NodeProcess(ProcessHandle handle, Path configFile) {
    private static final String MAIN_CLASS = "io.spongepool.node.NodeMain";

    /** Identifies a node by its command line, so that a stale process id never gets another process signalled. */
    static Optional<NodeProcess> identify(ProcessHandle handle) {
        Path directory = Path.of("/proc", String.valueOf(handle.pid()));
        try {
            List<String> arguments =
                    List.of(new String(Files.readAllBytes(directory.resolve("cmdline")), StandardCharsets.UTF_8)
                            .split("\0", 0));
            int count = arguments.size();
            if (count < 3
                    || !arguments.get(0).endsWith("java")
                    || !arguments.get(count - 2).equals(MAIN_CLASS)) {
                return Optional.empty();
            }
            return Optional.of(new NodeProcess(
                    handle,
                    directory.resolve("cwd").resolve(arguments.get(count - 1)).toRealPath()));
        } catch (IOException | InvalidPathException e) {
            // The process has exited, belongs to another user, or has a path that this JVM's locale cannot encode.
            return Optional.empty();
        }
    }

    void sendSignal(String name) throws IOException {
        // The JDK sends only SIGTERM and SIGKILL.
        Process kill = new ProcessBuilder("sh", "-c", "kill -s " + name + " " + handle.pid()).start();
        if (kill.onExit().join().exitValue() != 0 && isRunning()) {
            throw new IOException("Cannot send SIG" + name + " to process " + handle.pid());
        }
    }

    boolean isRunning() {
        try {
            // An orphan stays a zombie where init does not reap. Its locks and ports are free once its last thread
            // ends.
            List<String> status = Files.readAllLines(Path.of("/proc", String.valueOf(handle.pid()), "status"));
            return handle.isAlive() && !status.containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException e) {
            return false;
        }
    }

    void waitForExit(Duration timeout) throws IOException {
        Polling.waitUntil("process " + handle.pid() + " of " + configFile + " exits", timeout, () -> !isRunning());
    }
}

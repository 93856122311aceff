package io.spongepool.bench.testbed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Undoes set-up steps in reverse order, when it is closed or the JVM is terminated. Thread-safe. */
public final class Cleanup implements AutoCloseable {
    private final Deque<AutoCloseable> steps = new ConcurrentLinkedDeque<>();

    public static Cleanup createRoot() {
        Cleanup cleanup = new Cleanup();
        Runtime.getRuntime().addShutdownHook(new Thread(cleanup::close));
        return cleanup;
    }

    public Cleanup createScope() {
        return add(new Cleanup());
    }

    public <T extends AutoCloseable> T add(T resource) {
        steps.push(resource);
        return resource;
    }

    public void defer(AutoCloseable step) {
        steps.push(step);
    }

    public Process startProcess(ProcessBuilder builder) throws IOException {
        Process process = builder.start();
        defer(() -> {
            List<ProcessHandle> descendants =
                    process.isAlive() ? process.descendants().toList() : List.of();
            process.destroyForcibly().waitFor();
            descendants.forEach(ProcessHandle::destroyForcibly);
        });
        return process;
    }

    public Path createDirectory(Path parent) throws IOException {
        Path directory = Files.createTempDirectory(parent, "spongepool-bench-");
        defer(() -> Commands.run("rm -rf --one-file-system", directory));
        return directory;
    }

    @Override
    public synchronized void close() {
        for (AutoCloseable step = steps.poll(); step != null; step = steps.poll()) {
            try {
                step.close();
            } catch (Exception e) {
                System.err.println("A cleanup step failed: " + e);
            }
        }
    }
}

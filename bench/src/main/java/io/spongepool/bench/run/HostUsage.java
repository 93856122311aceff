package io.spongepool.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The CPU time of this process's servers and the memory of the whole host, as the operating system reports them. */
final class HostUsage {
    private final RunRecorder recorder;
    private final Map<ProcessHandle, Duration> serverCpuTimes = new HashMap<>();
    private final long initialMemoryBytes;

    /** Starts measuring. {@code servers} are the processes of the store. */
    HostUsage(RunRecorder recorder, List<ProcessHandle> servers) throws IOException {
        this.recorder = recorder;
        this.initialMemoryBytes = readUsedMemoryBytes();
        servers.forEach(server ->
                serverCpuTimes.put(server, server.info().totalCpuDuration().orElse(Duration.ZERO)));
    }

    /** Returns, in bytes, a field of a file in the format of /proc/meminfo. */
    static long readKibibyteField(Path file, String name) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }

    synchronized void sampleUsage() throws IOException {
        recorder.recordMaximum("memory_growth_bytes", (double) (readUsedMemoryBytes() - initialMemoryBytes));
        serverCpuTimes.replaceAll((server, previous) -> {
            Duration current = server.info().totalCpuDuration().orElse(previous);
            recorder.totals.merge("server_cpu_seconds", current.minus(previous).toMillis() / 1e3, Double::sum);
            return current;
        });
    }

    private static long readUsedMemoryBytes() throws IOException {
        Path file = Path.of("/proc/meminfo");
        return readKibibyteField(file, "AnonPages:") + readKibibyteField(file, "Shmem:");
    }
}

package io.spongepool.systemtests.history;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records a node's metrics beside the memory, descriptors, tmpfs and disk space that the operating system reports. */
@Command(name = "NodeSampler", description = "Samples one node every second until SIGTERM. Start it before any task.")
public final class NodeSampler implements Callable<Integer> {
    private static final long INTERVAL_MILLIS = 1000;

    @Option(
            names = "--config",
            required = true,
            description =
                    "A configuration file that sets node.socket, node.pid-file, memory.directory and disk.directories.")
    Path configFile = Path.of("");

    @Option(names = "--node", required = true, description = "The node's index in the history.")
    int nodeIndex;

    @Option(names = "--history", required = true, description = "The output directory.")
    Path historyDirectory = Path.of("");

    private final DiskRoomMeter roomMeter = new DiskRoomMeter();

    /** The node's process in procfs, and when it was last seen running. */
    private @Nullable Path observedProcess;

    private long observationMillis;

    private NodeSampler() {}

    NodeSampler(Path configFile, int nodeIndex, Path historyDirectory) {
        this.configFile = configFile;
        this.nodeIndex = nodeIndex;
        this.historyDirectory = historyDirectory;
    }

    public static void main(String[] arguments) {
        ToolRunner.runTool(new NodeSampler(), arguments);
    }

    @Override
    public Integer call() throws IOException {
        recordSample();
        sampleUntilInterrupted();
        return 0;
    }

    void sampleUntilInterrupted() {
        // A paused node blocks the samples, but not these polls.
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        var unused = timer.scheduleWithFixedDelay(
                roomMeter::poll, 0, DiskRoomMeter.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        while (true) {
            try {
                Thread.sleep(INTERVAL_MILLIS);
                recordSample();
            } catch (IOException e) {
                // The node is down. The checker reports missing samples.
            } catch (InterruptedException e) {
                timer.shutdown();
                return;
            }
        }
    }

    synchronized Sample recordSample() throws IOException {
        recordExit();
        Properties config = parseProperties(Files.readString(configFile));
        Map<String, Long> values = new TreeMap<>();
        Path process = Path.of(
                "/proc",
                Files.readString(Path.of(getSetting(config, "node.pid-file"))).strip());
        long startMillis = System.currentTimeMillis();
        Properties status = parseProperties(Files.readString(process.resolve("status")));
        values.put(Sample.ANONYMOUS_BYTES, parseStatusField(status, "RssAnon") << 10);

        values.put(Sample.PEAK_RESIDENT_BYTES, parseStatusField(status, "VmHWM") << 10);
        values.put(Sample.RACK_HASH, (long)
                config.getProperty("rack.id", "").strip().hashCode());
        values.put(Sample.THREADS, parseStatusField(status, "Threads"));
        try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
            values.put(Sample.DESCRIPTORS, descriptors.count());
        } catch (UncheckedIOException e) {
            throw new IOException("Cannot list the descriptors of " + process, e);
        }
        List<Path> tmpfsDirectories = new ArrayList<>(listDirectories(config, "memory.directory"));
        LocalNode.findMirrorDirectory(Path.of(getSetting(config, "node.socket")))
                .ifPresent(tmpfsDirectories::add);
        values.put(Sample.TMPFS_BYTES, Commands.measureAllocatedBytes(tmpfsDirectories));
        List<Path> diskDirectories = listDirectories(config, "disk.directories");
        values.put(Sample.CACHED_BYTES, PageCacheMeter.measureCachedBytes(diskDirectories));
        values.putAll(LocalNode.fetchMetrics(Path.of(getSetting(config, "node.socket"))));
        // After the metrics, so that the period covers every refusal that they count.
        values.putAll(roomMeter.finishPeriod(config, diskDirectories));
        if (config.containsKey("tenants.memory-limits") && values.getOrDefault("SESSIONS", 0L) > 0) {
            values.put(
                    Sample.MEMORY_LIMIT_PERCENT, fetchMemoryLimitPercent(Path.of(getSetting(config, "node.socket"))));
        }
        // Only now, since the id in a dead node's pid file can belong to another process.
        // Only a reply shows that the process id in the file is not stale and reused.
        observedProcess = process;
        observationMillis = startMillis;
        Sample sample = new Sample(
                System.currentTimeMillis(), config.getProperty("machine.id", "machine-" + nodeIndex), values);
        try (HistoryWriter writer = new HistoryWriter(historyDirectory, "node-" + nodeIndex)) {
            writer.writeEvent(sample.toEvent(nodeIndex));
        }
        return sample;
    }

    private static long fetchMemoryLimitPercent(Path socket) throws IOException {
        try (AdminClient admin = AdminClient.open(socket)) {
            StatusReport.Cluster cluster =
                    StatusReport.fromJson(admin.getStatus()).cluster();
            return cluster == null
                    ? 0
                    : cluster.tenants().stream()
                            .mapToLong(tenant -> 100
                                    * tenant.memoryBytes()
                                    / requireNonNullElse(tenant.memoryLimitBytes(), Long.MAX_VALUE))
                            .reduce(0, Math::max);
        }
    }

    /** Records a NODE_EXIT if the process of the previous sample is gone. */
    private void recordExit() throws IOException {
        Path process = observedProcess;
        // The link exe disappears at the exit, even if the parent has not yet reaped the process.
        if (process == null || Files.exists(process.resolve("exe"))) {
            return;
        }
        observedProcess = null;
        String actor = "process-" + process.getFileName();
        try (HistoryWriter writer = new HistoryWriter(historyDirectory, "node-" + nodeIndex)) {
            writer.writeEvent(new Event(
                    observationMillis,
                    Event.Phase.BEGIN,
                    Operation.NODE_EXIT,
                    nodeIndex,
                    actor,
                    Event.Extent.NONE,
                    ""));
            writer.recordEvent(Event.Phase.OK, Operation.NODE_EXIT, nodeIndex, actor, Event.Extent.NONE, "");
        }
    }

    private String getSetting(Properties config, String key) {
        return requireNonNull(config.getProperty(key), () -> configFile + " does not set " + key)
                .strip();
    }

    private static long parseStatusField(Properties status, String name) throws IOException {
        String value = status.getProperty(name);
        if (value == null) {
            throw new IOException("The process has exited: its status has no field " + name);
        }
        return Long.parseLong(value.split("\\s", 2)[0]);
    }

    private List<Path> listDirectories(Properties config, String key) {
        return Stream.of(getSetting(config, key).split(",", -1))
                .filter(directory -> !directory.isBlank())
                .map(directory -> Path.of(directory.strip()))
                .toList();
    }

    private static Properties parseProperties(String text) throws IOException {
        Properties properties = new Properties();
        properties.load(new StringReader(text));
        return properties;
    }
}

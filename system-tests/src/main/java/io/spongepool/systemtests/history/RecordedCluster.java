package io.spongepool.systemtests.history;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.node.cluster.os.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A local cluster whose load, faults and samples are recorded in its subdirectory {@code history}. */
final class RecordedCluster implements AutoCloseable {
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 250;

    private final LocalCluster cluster;
    private final Path historyDirectory;
    private final HistoryWriter faultWriter;
    private final List<NodeSampler> samplers = new ArrayList<>();
    private final List<Thread> samplerThreads = new ArrayList<>();
    private final List<Sample> baselines = new ArrayList<>();
    private final List<LoadProcess> loads = new ArrayList<>();
    private final List<Process> growingProcesses = new ArrayList<>();
    private final Map<Integer, Predicate<Sample>> reclaimGoals = new HashMap<>();

    RecordedCluster(ClusterBuilder builder) throws IOException {
        cluster = builder.start();
        historyDirectory = cluster.getDirectory().resolve("history");
        try {
            faultWriter = new HistoryWriter(Files.createDirectory(historyDirectory), "faults");
            for (LocalNode node : cluster.getNodes()) {
                NodeSampler sampler = new NodeSampler(node.getConfigFile(), samplers.size(), historyDirectory);
                samplers.add(sampler);
                baselines.add(sampler.recordSample());
                samplerThreads.add(new Thread(sampler::sampleUntilInterrupted, "sampler-" + node));
            }
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
        samplerThreads.forEach(Thread::start);
    }

    static void waitUntil(String description, Duration timeout, Polling.Condition condition)
            throws IOException, InterruptedException {
        if (!pollCondition(timeout, condition)) {
            throw new IOException(
                    "The condition '" + description + "' was not met within " + timeout.toSeconds() + " s");
        }
    }

    LocalNode getNode(int nodeIndex) {
        return cluster.getNode(nodeIndex);
    }

    Sample recordSample(int nodeIndex) throws IOException {
        return samplers.get(nodeIndex).recordSample();
    }

    List<Integer> listRunningNodes() {
        return IntStream.range(0, samplers.size())
                .filter(index -> getNode(index).isRunning())
                .boxed()
                .toList();
    }

    /** Sums a metric over the running nodes, none of which may be paused. */
    long sumMetric(String name) throws IOException {
        long sum = 0;
        for (int nodeIndex : listRunningNodes()) {
            sum += getNode(nodeIndex).getMetric(name);
        }
        return sum;
    }

    /** Starts a {@link LoadGenerator} with additional {@code options}. */
    LoadProcess startLoad(int nodeIndex, String... options) throws IOException {
        return startLoad(List.of(), nodeIndex, options);
    }

    LoadProcess startLoad(List<String> javaOptions, int nodeIndex, String... options) throws IOException {
        return startLoad(List.of(), javaOptions, nodeIndex, options);
    }

    /** Starts a load as the leader of a Unix session, which is a job of its own in a mount. */
    LoadProcess startJob(int nodeIndex, String... options) throws IOException {
        return startLoad(List.of("setsid"), List.of(), nodeIndex, options);
    }

    private LoadProcess startLoad(
            List<String> commandPrefix, List<String> javaOptions, int nodeIndex, String... options) throws IOException {
        String name = "load-" + loads.size();
        Path logFile = historyDirectory.resolve(name + ".log");
        List<String> command = createToolCommand(LoadGenerator.class, javaOptions, nodeIndex);
        command.addAll(List.of("--socket=" + getNode(nodeIndex).getSocket(), "--name=" + name));
        command.addAll(List.of(options));
        command.addAll(0, commandPrefix);
        Process process = startProcess(command, logFile);
        LoadProcess load = new LoadProcess(process, name, nodeIndex, logFile, faultWriter);
        loads.add(load);
        return load;
    }

    /**
     * Ends {@code --defer-reads} in all loads. A lender with little free memory evicts each chunk that is read, so a set-up
     * that waits for lent memory must defer the reads until then.
     */
    void startReads() throws IOException {
        for (LoadProcess load : loads) {
            load.startReads();
        }
    }

    /** Starts a {@link GrowingProcess} with {@code options} through {@code commandPrefix}. */
    void startGrowth(List<String> commandPrefix, int nodeIndex, String... options) throws IOException {
        List<String> command = new ArrayList<>(commandPrefix);
        command.addAll(createToolCommand(GrowingProcess.class, List.of("-XX:MaxDirectMemorySize=1t"), nodeIndex));
        command.addAll(List.of(options));
        growingProcesses.add(
                startProcess(command, historyDirectory.resolve("growth-" + growingProcesses.size() + ".log")));
    }

    /** Waits for the growing processes. The checker reports one that is late. */
    void waitForGrowth() throws IOException, InterruptedException {
        for (Process process : growingProcesses) {
            if (process.waitFor(2 * ReclaimCheck.FINISH_LIMIT.toSeconds(), TimeUnit.SECONDS)
                    && process.exitValue() != 0) {
                throw new IOException("A growing process exited with code " + process.exitValue());
            }
        }
    }

    void beginFault(Operation operation, int nodeIndex) {
        recordFault(Event.Phase.BEGIN, operation, nodeIndex, 0);
    }

    void endFault(Operation operation, int nodeIndex) {
        recordFault(Event.Phase.OK, operation, nodeIndex, 0);
    }

    void killNode(int nodeIndex) throws IOException {
        beginFault(Operation.CRASH, nodeIndex);
        getNode(nodeIndex).kill();
    }

    void killNodeAndEraseChunks(int nodeIndex) throws IOException {
        beginFault(Operation.CRASH, nodeIndex);
        getNode(nodeIndex).killAndEraseChunks();
    }

    void startNode(int nodeIndex) throws IOException {
        getNode(nodeIndex).start();
        endFault(Operation.CRASH, nodeIndex);
    }

    void restartGracefully(int nodeIndex) throws IOException {
        getNode(nodeIndex).stop();
        beginFault(Operation.CRASH, nodeIndex);
        startNode(nodeIndex);
    }

    void pauseNodes(Duration duration, int... nodeIndexes) throws IOException, InterruptedException {
        for (int nodeIndex : nodeIndexes) {
            beginFault(Operation.PAUSE, nodeIndex);
            getNode(nodeIndex).pause();
        }
        Thread.sleep(duration.toMillis());
        for (int nodeIndex : nodeIndexes) {
            getNode(nodeIndex).resume();
            endFault(Operation.PAUSE, nodeIndex);
        }
    }

    void startReclaim(int nodeIndex, long keepBytes) throws IOException {
        Sample initial = recordSample(nodeIndex);
        reclaimGoals.put(
                nodeIndex,
                sample -> ReclaimCheck.listExcess(baselines.get(nodeIndex), initial, keepBytes, sample)
                        .isEmpty());
        recordFault(Event.Phase.BEGIN, Operation.RECLAIM, nodeIndex, keepBytes);
        getNode(nodeIndex).reclaim(keepBytes);
    }

    /** Waits until the memory is back or the deadline has passed, which the checker reports. */
    void waitForReclaims() throws IOException, InterruptedException {
        for (Map.Entry<Integer, Predicate<Sample>> goal : reclaimGoals.entrySet()) {
            pollCondition(ReclaimCheck.FINISH_LIMIT, () -> goal.getValue().test(recordSample(goal.getKey())));
        }
    }

    /** Calls {@link #waitForReclaims}, and lends again. */
    void finishReclaims() throws IOException, InterruptedException {
        waitForReclaims();
        for (int nodeIndex : reclaimGoals.keySet()) {
            endFault(Operation.RECLAIM, nodeIndex);
            getNode(nodeIndex).lend(Long.MAX_VALUE);
        }
        reclaimGoals.clear();
    }

    /** Returns the time until the last degraded stripe was repaired. */
    Duration waitForRepair() throws IOException, InterruptedException {
        // An owner can take a renewal interval and a probe timeout to detect a loss.
        Duration detectionTime = Duration.ofSeconds(8);
        Instant start = Instant.now();
        Duration repairTime = Duration.ZERO;
        while (pollCondition(detectionTime, () -> sumMetric("DEGRADED_STRIPES") > 0)) {
            waitUntil(
                    "no stripe is degraded",
                    REPAIR_TIMEOUT.minus(repairTime),
                    () -> sumMetric("DEGRADED_STRIPES") == 0);
            repairTime = Duration.between(start, Instant.now());
        }
        return repairTime;
    }

    /** Makes all tasks read their files and exit. */
    void finishLoads() throws InterruptedException {
        loads.forEach(LoadProcess::requestFinish);
        for (LoadProcess load : loads) {
            if (!load.waitForExit()) {
                return;
            }
        }
    }

    /** Finishes the tasks, samples the cleanup, and checks the history. */
    Report checkHistory() throws IOException, InterruptedException {
        finishLoads();
        Instant deadline = Instant.now().plus(CleanupCheck.LIMIT);
        for (int nodeIndex : listRunningNodes()) {
            pollCondition(
                    Duration.between(Instant.now(), deadline),
                    () -> CleanupCheck.listExcess(baselines.get(nodeIndex), recordSample(nodeIndex))
                            .isEmpty());
        }
        return HistoryChecker.checkHistory(History.readDirectories(List.of(historyDirectory)));
    }

    @Override
    public void close() throws IOException {
        try (cluster;
                faultWriter) {
            samplerThreads.forEach(Thread::interrupt);
            loads.forEach(LoadProcess::killProcess);
            growingProcesses.forEach(Process::destroyForcibly);
        }
        try {
            for (Thread thread : samplerThreads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private List<String> createToolCommand(Class<?> mainClass, List<String> javaOptions, int nodeIndex) {
        List<String> command = Commands.createJavaCommand(
                mainClass, "-Xms16m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData");
        command.addAll(1, javaOptions);
        command.addAll(List.of("--node=" + nodeIndex, "--history=" + historyDirectory));
        return command;
    }

    private static Process startProcess(List<String> command, Path logFile) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    private void recordFault(Event.Phase phase, Operation operation, int nodeIndex, long length) {
        faultWriter.recordEvent(
                phase,
                operation,
                nodeIndex,
                baselines.get(nodeIndex).machineId(),
                new Event.Extent(0, 0, length, 0),
                "");
    }

    /** Returns false if the condition was still not met after the timeout. */
    private static boolean pollCondition(Duration timeout, Polling.Condition condition)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        boolean expired = false;
        while (!condition.isMet()) {
            if (expired) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            expired = System.nanoTime() - startNanos > timeout.toNanos();
        }
        return true;
    }
}

package io.spongepool.bench.run;

import io.spongepool.bench.scenario.FaultSpec;
import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.Scenario;
import io.spongepool.bench.scenario.Store;
import io.spongepool.bench.scenario.TaskSpec;
import io.spongepool.bench.testbed.Commands;
import io.spongepool.bench.testbed.MemoryGroup;
import io.spongepool.bench.testbed.Testbed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run: a scenario variant against one store, on a new testbed. */
public final class BenchRun {
    static final Path TMPFS = Path.of("/dev/shm");

    /** What a task's JVM allocates outside its heap after it starts, mostly for the JIT compiler. */
    private static final long JVM_GROWTH_BYTES = 24 << 20;

    /** Lets the compile queues drain after the warm-up. */
    private static final long SETTLE_MILLIS = 3000;

    private final Testbed testbed;
    private final Scenario scenario;
    private final Store store;
    private final EngineJob engineJob;
    private final RunRecorder recorder = new RunRecorder();
    private final Map<NodeSpec, MemoryGroup> memoryGroups = new HashMap<>();

    /** The activities that start together; each receives the start time in epoch milliseconds. */
    private final List<Commands.Step<Long>> activities = new CopyOnWriteArrayList<>();

    private @Nullable ClusterMonitor monitor;
    private @Nullable ReclaimMeter reclaimMeter;

    public BenchRun(Testbed testbed, Store store, EngineJob engineJob) {
        this.testbed = testbed;
        this.scenario = testbed.scenario;
        this.store = store;
        this.engineJob = engineJob;
    }

    public RunResult run() throws IOException, InterruptedException {
        engineJob.prepare(scenario.job());
        Deployment deployment = deployStore();
        List<ProcessHandle> servers = ProcessHandle.current().descendants().toList();
        // Memory counts from here, since a store may keep pages from the warm-up for reuse.
        HostUsage usage = new HostUsage(recorder, servers, deployment.listMemoryDirectories());
        if (!servers.isEmpty()) {
            warmUp(deployment);
        }
        List<DiskJob> diskJobs = new CopyOnWriteArrayList<>();
        Commands.runConcurrently(
                testbed.nodes.stream().filter(NodeSpec::diskJob).toList(),
                node -> diskJobs.add(new DiskJob(testbed.getDisks(node).get(0), testbed.cleanup)));
        prepareActivities(deployment);
        waitForOtherHosts();

        // The first sample is the zero point of the counters, so it follows the warm-up of all hosts.
        if (monitor != null) {
            monitor.sampleNodes();
        }
        usage.resetCpuTimes();
        diskJobs.forEach(DiskJob::startMeasurement);
        long initialNetworkBytes = countNetworkBytes();
        runActivities(usage);
        usage.sampleUsage();
        diskJobs.forEach(job -> recorder.recordMaximum("disk_job_slowdown", job.getSlowdown()));
        recorder.totals.put("network_bytes", (double) (countNetworkBytes() - initialNetworkBytes));
        if (monitor != null) {
            monitor.finish();
        }
        if (reclaimMeter != null) {
            reclaimMeter.recordOwnTaskSlowdowns();
        }
        return recorder.createResult(testbed, store);
    }

    private Deployment deployStore() throws IOException, InterruptedException {
        if ((store == Store.HDFS || store == Store.VALKEY)
                && (testbed.getNetwork().isPresent() || testbed.share.isDistributed())) {
            testbed.unenforcedLimits.add("link rate of " + store + " (its servers run on loopback)");
        }
        return switch (store) {
            case SPONGEPOOL -> new SpongepoolDeployment(testbed);
            case HDFS -> new HdfsDeployment(testbed);
            case VALKEY -> new ValkeyDeployment(testbed);
            case DISK ->
                node -> testbed.getDisks(node).stream().map(Path::toString).toList();
            case RAM_DISK -> {
                List<String> directories =
                        List.of(testbed.cleanup.createDirectory(TMPFS).toString());
                yield node -> directories;
            }
        };
    }

    private void warmUp(Deployment deployment) throws IOException, InterruptedException {
        if (scenario.warmUp().isZero()) {
            return;
        }
        RunRecorder warmUpRecorder = new RunRecorder();
        CountDownLatch open = new CountDownLatch(0);
        Commands.runConcurrently(
                testbed.nodes.stream()
                        .filter(node -> node.group().equals("owners"))
                        .toList(),
                node -> {
                    TaskSpec task = TaskSpec.createWarmUp(
                            node.index(), SpongepoolDeployment.getNodeMemoryBytes(scenario, node), scenario.warmUp());
                    new TaskProcess(task, List.of(), store, deployment.getAddresses(node), testbed.cleanup)
                            .run(System.currentTimeMillis(), open, open, warmUpRecorder);
                });
        recorder.errors.addAll(warmUpRecorder.errors);
        warmUpRecorder.tasks.stream()
                .filter(task -> task.mismatches() > 0 || !task.error().isEmpty())
                .forEach(recorder.tasks::add);
        Thread.sleep(SETTLE_MILLIS);
    }

    private void prepareActivities(Deployment deployment) throws IOException, InterruptedException {
        List<TaskSpec> tasks = scenario.tasks().stream()
                .filter(task -> testbed.share.isLocal(task.nodeIndex()))
                .toList();
        CountDownLatch writers = new CountDownLatch(tasks.size());
        CountDownLatch faults =
                new CountDownLatch(store == Store.SPONGEPOOL ? scenario.faults().size() : 0);
        Commands.runConcurrently(tasks, task -> {
            NodeSpec node = scenario.nodes().get(task.nodeIndex());
            TaskProcess process = new TaskProcess(
                    task, getCommandPrefix(node), store, deployment.getAddresses(node), testbed.cleanup);
            activities.add(startMillis -> process.run(startMillis, writers, faults, recorder));
        });
        if (scenario.tasks().isEmpty()) {
            prepareEngineJob(deployment);
        }
        for (Map.Entry<NodeSpec, MemoryGroup> entry : memoryGroups.entrySet()) {
            long taskCount = tasks.stream()
                    .filter(task -> task.nodeIndex() == entry.getKey().index())
                    .count();
            long cacheBytes =
                    store == Store.DISK ? SpongepoolDeployment.getNodeMemoryBytes(scenario, entry.getKey()) : 0;
            entry.getValue()
                    .limitGrowth(cacheBytes
                            + (tasks.isEmpty() ? scenario.job().memoryBytes() : taskCount * JVM_GROWTH_BYTES));
        }
        if (deployment instanceof SpongepoolDeployment spongepool) {
            monitor = new ClusterMonitor(testbed, spongepool, recorder);
            reclaimMeter = new ReclaimMeter(testbed, spongepool, recorder);
            prepareFaults(new FaultInjector(testbed, spongepool, monitor, reclaimMeter), writers, faults);
        }
    }

    private void prepareFaults(FaultInjector injector, CountDownLatch writers, CountDownLatch faults) {
        for (FaultSpec fault : scenario.faults()) {
            activities.add(startMillis -> {
                try {
                    if (fault.atMillis() == FaultSpec.AFTER_WRITES) {
                        writers.await();
                    } else {
                        Thread.sleep(fault.atMillis());
                    }
                    injector.inject(fault);
                } finally {
                    faults.countDown();
                }
            });
        }
    }

    private void prepareEngineJob(Deployment deployment) throws IOException {
        NodeSpec node = testbed.nodes.stream()
                .filter(spec -> spec.group().equals("owners"))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("job.command needs a node group named owners"));
        List<String> prefix = getCommandPrefix(node);
        String address = deployment.getAddresses(node).get(0);
        boolean spongepool = store == Store.SPONGEPOOL;
        Map<String, String> environment = Map.of(
                "SPILL_STORE",
                store.toString(),
                "SPONGEPOOL_SOCKET",
                spongepool ? address : "",
                "LOCAL_DIRECTORY",
                spongepool ? testbed.getDisks(node).get(0).toString() : address,
                "SCRATCH_DIRECTORY",
                testbed.cleanup.createDirectory(testbed.directory).toString());
        activities.add(startMillis -> recorder.tasks.add(engineJob.run(scenario.job(), prefix, environment)));
    }

    /** Only processes that write local files need a cgroup: a node's settings bound its memory, and its disk I/O is direct. */
    private synchronized List<String> getCommandPrefix(NodeSpec node) throws IOException {
        if ((store == Store.DISK
                        || (store == Store.SPONGEPOOL && scenario.tasks().isEmpty()))
                && !memoryGroups.containsKey(node)) {
            testbed.createMemoryGroup("page cache size").ifPresent(group -> memoryGroups.put(node, group));
        }
        MemoryGroup group = memoryGroups.get(node);
        return group == null ? List.of() : group.getCommandPrefix();
    }

    private void waitForOtherHosts() throws InterruptedException {
        if (!testbed.share.isDistributed()) {
            return;
        }
        long delayMillis =
                Duration.between(Instant.now(), testbed.share.startTime()).toMillis();
        if (delayMillis < 0) {
            recorder.errors.add(
                    "Host " + testbed.share.index() + " was ready " + -delayMillis + " ms after --start-at");
        }
        Thread.sleep(Math.max(0, delayMillis));
        activities.add(startMillis -> Thread.sleep(testbed.share.holdDuration().toMillis()));
    }

    private void runActivities(HostUsage usage) throws IOException, InterruptedException {
        CountDownLatch running = new CountDownLatch(activities.size());
        long startMillis = System.currentTimeMillis();
        long startNanos = System.nanoTime();
        activities.add(unused -> {
            for (int seconds = 1; !running.await(1, TimeUnit.SECONDS); seconds++) {
                usage.sampleUsage();
                if (monitor != null) {
                    monitor.sampleNodes();
                }
                if (seconds % 10 == 0) {
                    System.err.printf(
                            "  %d s: %d task attempts finished%n",
                            (System.currentTimeMillis() - startMillis) / 1000, recorder.tasks.size());
                }
            }
            recorder.recordSecondsSince("wall_seconds", startNanos);
        });
        Commands.runConcurrently(activities, activity -> {
            try {
                activity.run(startMillis);
            } finally {
                running.countDown();
            }
        });
    }

    private long countNetworkBytes() throws IOException {
        return testbed.getNetwork().isPresent() ? testbed.getNetwork().get().countSentBytes() : 0;
    }
}

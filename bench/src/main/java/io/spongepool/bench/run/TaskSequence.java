package io.spongepool.bench.run;

import com.sun.management.OperatingSystemMXBean;
import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.TaskSpec;
import io.spongepool.bench.task.TaskResult;
import io.spongepool.bench.testbed.Concurrency;
import io.spongepool.bench.testbed.EmulatedDisk;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Runs the tasks of a sweep one at a time, so that the servers' CPU time and traffic belong to one task. */
final class TaskSequence {
    private final Testbed testbed;
    private final Deployment deployment;
    private final HostUsage usage;
    private final RunRecorder recorder;
    private final Map<Integer, Concurrency.Step<Long>> steps = new ConcurrentSkipListMap<>();

    TaskSequence(Testbed testbed, Deployment deployment, HostUsage usage, RunRecorder recorder) {
        this.testbed = testbed;
        this.deployment = deployment;
        this.usage = usage;
        this.recorder = recorder;
    }

    /** Thread-safe; the tasks run in the scenario's order. */
    void addTask(TaskSpec task, Concurrency.Step<Long> step) {
        steps.put(testbed.scenario.tasks().indexOf(task), step);
    }

    void runTasks() throws IOException, InterruptedException {
        for (Map.Entry<Integer, Concurrency.Step<Long>> entry : steps.entrySet()) {
            TaskSpec task = testbed.scenario.tasks().get(entry.getKey());
            NodeSpec node = testbed.scenario.nodes().get(task.nodeIndex());
            String group = TaskSpec.getGroup(task.name());
            touchFreeMemory(task.sizeBytes());
            int resultCount = recorder.tasks.size();
            double initialCpuSeconds = usage.sampleCpuSeconds();
            long initialFetchedBytes = countFetchedBytes(node);
            entry.getValue().run(System.currentTimeMillis());
            recorder.addToTotal("server_cpu_seconds." + group, usage.sampleCpuSeconds() - initialCpuSeconds);
            recorder.addToTotal("fetched_bytes." + group, (double) (countFetchedBytes(node) - initialFetchedBytes));
            for (TaskResult result : recorder.tasks.subList(resultCount, recorder.tasks.size())) {
                System.err.printf("  %s: %.3f s%n", result.name(), result.spillSeconds());
            }
        }
    }

    /** A hypervisor may take back free pages within seconds, and the first task to touch them again is several times slower. */
    private static void touchFreeMemory(long spillBytes) throws IOException {
        long freeBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getFreeMemorySize();
        long mebibytes = (Math.min(freeBytes / 2, spillBytes + spillBytes / 4) + TaskProcess.INITIAL_BYTES) >> 20;
        // A JVM touches its heap on all cores, in huge pages.
        Commands.runCommand(
                Commands.getJdkTool("java"),
                "-Xms" + mebibytes + "m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages",
                "-version");
    }

    /** Returns the bytes that the worker has read from its disks and received from other workers. */
    private long countFetchedBytes(NodeSpec node) throws IOException {
        long bytes = deployment.countReceivedBytes(node);
        for (EmulatedDisk disk : testbed.getEmulatedDisks(node)) {
            bytes += disk.readCounters().readBytes();
        }
        return bytes;
    }
}

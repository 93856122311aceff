package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.Concurrency;
import io.spongepool.bench.testbed.Testbed;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The other jobs on all disks of a testbed, and what a run costs them. */
final class DiskJobs {
    private final Map<NodeSpec, DiskJob> jobs = new ConcurrentHashMap<>();
    private long startNanos;

    /** Starts the jobs, and blocks while they measure their rates on the idle disks. */
    DiskJobs(Testbed testbed) throws IOException, InterruptedException {
        Concurrency.runConcurrently(
                testbed.nodes.stream()
                        .filter(node -> node.diskJobReaderCount() > 0)
                        .toList(),
                node -> jobs.put(
                        node, new DiskJob(testbed.getDisks(node).get(0), node.diskJobReaderCount(), testbed.cleanup)));
    }

    void startMeasurement() {
        jobs.values().forEach(DiskJob::startMeasurement);
        startNanos = System.nanoTime();
    }

    void recordSlowdowns(RunRecorder recorder) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        jobs.values().forEach(job -> recorder.recordMaximum("disk_job_slowdown", job.getSlowdown()));
        jobs.entrySet().stream()
                .collect(Collectors.groupingBy(
                        entry -> entry.getKey().group(),
                        Collectors.averagingDouble(entry -> entry.getValue().getSlowdown())))
                .forEach((group, slowdown) -> {
                    recorder.recordMaximum("disk_job_slowdown." + group, slowdown);
                    // Unlike the slowdown, this is comparable between runs of different lengths.
                    recorder.recordMaximum("disk_job_delay_seconds." + group, slowdown * seconds);
                });
    }
}

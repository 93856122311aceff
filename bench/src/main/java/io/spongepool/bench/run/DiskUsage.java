package io.spongepool.bench.run;

import static java.util.Objects.requireNonNull;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.bench.testbed.Concurrency;
import io.spongepool.bench.testbed.DiskCounters;
import io.spongepool.bench.testbed.EmulatedDisk;
import io.spongepool.bench.testbed.Testbed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the other jobs on a testbed's disks, and measures what the store does to the disks and costs those jobs. */
final class DiskUsage {
    private record Start(DiskCounters counters, long nanos) {}

    private final Testbed testbed;
    private final Cleanup jobProcesses;
    private boolean ended;
    private final Map<EmulatedDisk, DiskJob> jobs = new ConcurrentHashMap<>();
    private final List<WriterJob> writerJobs = new ArrayList<>();
    private final Map<EmulatedDisk, DiskCounters> initialCounters = new HashMap<>();

    /** For each running job, the start of the interval in which its lost time counts. */
    private final Map<EmulatedDisk, Start> jobStarts = new ConcurrentHashMap<>();

    /** Removes the traces of the warm-up from the disks, and starts the jobs that do not wait for a fault. */
    DiskUsage(Testbed testbed) throws IOException, InterruptedException {
        this.testbed = testbed;
        this.jobProcesses = testbed.cleanup.createScope();
        Concurrency.runConcurrently(testbed.listEmulatedDisks(), EmulatedDisk::flushAndTrim);
        Concurrency.runConcurrently(testbed.nodes, node -> {
            if (node.diskJobReaderCount() > 0 && !testbed.getEmulatedDisks(node).isEmpty()) {
                EmulatedDisk disk = testbed.getEmulatedDisks(node).get(0);
                jobs.put(
                        disk, new DiskJob(disk, node, node.scanRate() > 0 ? testbed.admitProcess(node, 0) : List.of()));
            }
        });
        for (NodeSpec node : testbed.nodes) {
            if (node.hasWriterJob() && !testbed.getEmulatedDisks(node).isEmpty()) {
                writerJobs.add(new WriterJob(testbed.getEmulatedDisks(node).get(0), testbed.scenario.writebackDelay()));
            }
        }
        if (!testbed.scenario.delaysDiskJobs()) {
            startJobs();
        }
    }

    /** Starts the jobs that are not running yet. */
    synchronized void startJobs() throws IOException {
        for (Map.Entry<EmulatedDisk, DiskJob> entry : jobs.entrySet()) {
            if (!jobStarts.containsKey(entry.getKey())) {
                jobStarts.put(entry.getKey(), new Start(readStoreCounters(entry.getKey()), System.nanoTime()));
                entry.getValue().startReaders(jobProcesses);
            }
        }
    }

    void startMeasurement() throws IOException {
        for (EmulatedDisk disk : testbed.listEmulatedDisks()) {
            Start start = new Start(readStoreCounters(disk), System.nanoTime());
            initialCounters.put(disk, start.counters());
            jobStarts.replace(disk, start);
        }
        writerJobs.forEach(WriterJob::startRounds);
    }

    /** Records the results, stops the jobs and removes the disks' delays. Later calls do nothing. */
    synchronized void endMeasurement(RunRecorder recorder) throws IOException {
        if (ended) {
            return;
        }
        ended = true;
        writerJobs.forEach(WriterJob::requestStop);
        recordResults(recorder);
        writerJobs.forEach(job -> job.recordResults(recorder));
        jobProcesses.close();
        for (EmulatedDisk disk : testbed.listEmulatedDisks()) {
            disk.scaleServiceTime(0);
        }
    }

    private void recordResults(RunRecorder recorder) throws IOException {
        for (NodeSpec node : testbed.nodes) {
            for (EmulatedDisk disk : testbed.getEmulatedDisks(node)) {
                DiskCounters counters = readStoreCounters(disk);
                recordTraffic(recorder, node, counters.subtract(requireNonNull(initialCounters.get(disk))));
                Start start = jobStarts.get(disk);
                if (start != null) {
                    recordJobCost(recorder, node, counters.subtract(start.counters()), start.nanos());
                }
            }
        }
    }

    private static void recordTraffic(RunRecorder recorder, NodeSpec node, DiskCounters counters) {
        for (String suffix : new String[] {"", "." + node.group()}) {
            recorder.addToTotal("disk_read_bytes" + suffix, (double) Math.max(0, counters.readBytes()));
            recorder.addToTotal("disk_written_bytes" + suffix, (double) counters.writtenBytes());
            recorder.addToTotal("disk_seeks" + suffix, (double) Math.max(0, counters.seekCount()));
            recorder.addToTotal("disk_busy_seconds" + suffix, (double) Math.max(0, counters.busyNanos()) / 1e9);
        }
        recorder.recordMaximum("disk_busy_seconds_max", (double) counters.busyNanos() / 1e9);
        recorder.recordMaximum("disk_late_seconds_max", (double) counters.lateNanos() / 1e9);
    }

    /** A job that wants the whole disk loses all of the disk's time that its own bytes would not have needed. */
    private void recordJobCost(RunRecorder recorder, NodeSpec node, DiskCounters counters, long startNanos) {
        double lostSeconds = (double) Math.max(0, counters.busyNanos()) / 1e9;
        double slowdown = lostSeconds * 1e9 / (double) (System.nanoTime() - startNanos);
        int groupSize =
                NodeSpec.selectGroup(testbed.scenario.nodes(), node.group()).size();
        recorder.addToTotal("disk_job_lost_seconds", lostSeconds);
        recorder.recordMaximum("disk_job_lost_seconds_max", lostSeconds);
        recorder.recordMaximum("disk_job_slowdown", slowdown);
        recorder.addToTotal("disk_job_slowdown." + node.group(), slowdown / groupSize);
        recorder.addToTotal("disk_job_delay_seconds." + node.group(), lostSeconds / groupSize);
    }

    /** Returns the counters less the other job's part. The seeks that the store causes that job count as the store's. */
    private DiskCounters readStoreCounters(EmulatedDisk disk) throws IOException {
        DiskJob job = jobs.get(disk);
        return job == null ? disk.readCounters() : disk.readCounters().subtract(job.estimateSoloCounters());
    }
}

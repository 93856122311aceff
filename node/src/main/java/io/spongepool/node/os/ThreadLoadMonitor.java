package io.spongepool.node.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures how far the CPU limits several threads. Thread-safe. */
public final class ThreadLoadMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final double MIN_SATURATED_SHARE = 0.8;
    private static final Path MACHINE_STATISTICS_FILE = Path.of("/proc/stat");

    /** That file is slow to generate on a machine with many cores. */
    private static final long MACHINE_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final class MonitoredThread {
        final Path statisticsFile;
        long runningNanos;
        long queuedNanos;

        MonitoredThread(Path statisticsFile) {
            this.statisticsFile = statisticsFile;
        }
    }

    private final List<MonitoredThread> threads = new ArrayList<>();
    private long sampleNanos = System.nanoTime();
    private double cpuBoundShare;
    private final CpuShare threadShare = new CpuShare();
    private final CpuShare machineShare = new CpuShare();
    private long machineSampleNanos = sampleNanos;
    private @Nullable MachineCpuTimes machineTimes;

    /** Does nothing where procfs lacks the thread. */
    public synchronized void addCurrentThread() {
        try {
            threads.add(new MonitoredThread(
                    Path.of("/proc/thread-self").toRealPath().resolve("schedstat")));
        } catch (IOException e) {
            // The thread then never counts as limited.
        }
    }

    /** Returns the highest share of any thread in the latest sample, and takes a new sample if that is old. */
    public synchronized double getCpuBoundShare() {
        sampleThreads();
        return cpuBoundShare;
    }

    /** Returns the share of their runnable time that other threads have lately left the threads, or the hypervisor if less. */
    public synchronized double getCpuShare() {
        sampleThreads();
        sampleMachine();
        return Math.min(threadShare.get(), machineShare.get());
    }

    private void sampleThreads() {
        long elapsedNanos = System.nanoTime() - sampleNanos;
        if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        sampleNanos += elapsedNanos;
        cpuBoundShare = 0;
        long totalRunningNanos = 0;
        long totalQueuedNanos = 0;
        for (MonitoredThread thread : threads) {
            long previousRunningNanos = thread.runningNanos;
            long previousQueuedNanos = thread.queuedNanos;
            readTimes(thread);
            long runningNanos = thread.runningNanos - previousRunningNanos;
            long queuedNanos = thread.queuedNanos - previousQueuedNanos;
            boolean saturated = (double) (runningNanos + queuedNanos) >= MIN_SATURATED_SHARE * (double) elapsedNanos;
            cpuBoundShare = Math.max(cpuBoundShare, saturated ? 1 : (double) queuedNanos / (double) elapsedNanos);
            totalRunningNanos += runningNanos;
            totalQueuedNanos += queuedNanos;
        }
        threadShare.addSample(elapsedNanos, totalRunningNanos, totalQueuedNanos);
    }

    private static void readTimes(MonitoredThread thread) {
        try {
            String[] fields = Files.readString(thread.statisticsFile).split(" ", 3);
            thread.runningNanos = Long.parseLong(fields[0]);
            thread.queuedNanos = Long.parseLong(fields[1]);
        } catch (IOException e) {
            // The process may have no free descriptor, or the kernel no scheduler statistics.
        }
    }

    private void sampleMachine() {
        long elapsedNanos = System.nanoTime() - machineSampleNanos;
        if (elapsedNanos < MACHINE_SAMPLE_INTERVAL_NANOS) {
            return;
        }
        machineSampleNanos += elapsedNanos;
        try {
            MachineCpuTimes times = MachineCpuTimes.read(MACHINE_STATISTICS_FILE);
            if (machineTimes != null) {
                machineShare.addSample(
                        elapsedNanos,
                        times.busyNanos() - machineTimes.busyNanos(),
                        times.stolenNanos() - machineTimes.stolenNanos());
            }
            machineTimes = times;
        } catch (IOException e) {
            // The share keeps its value. A mount option can hide that file.
        }
    }
}

package io.spongepool.bench.run;

import io.spongepool.bench.scenario.DiskSpec;
import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.bench.testbed.DiskCounters;
import io.spongepool.bench.testbed.EmulatedDisk;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Another job on a disk: direct reads of 1 MiB, one at a time from each of its readers. A scan paces those, and reads as
 * many bytes of a sparse file through the worker's page cache. That has the effect of scanning a file that is larger
 * than the memory, and needs no space.
 */
final class DiskJob {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int BLOCK_COUNT = 32;

    private static final long SPARSE_FILE_BYTES = 1L << 40;

    private final EmulatedDisk disk;
    private final Path file;
    private final int readerCount;
    private final long scanRate;
    private final List<String> workerPrefix;
    private final AtomicLong readBytes = new AtomicLong();

    /** Writes the job's file, in no disk time. {@code workerPrefix} runs a command in the worker's cgroup. */
    DiskJob(EmulatedDisk disk, NodeSpec node, List<String> workerPrefix) throws IOException {
        this.disk = disk;
        this.file = disk.getDirectory().resolve("other-job");
        this.readerCount = node.diskJobReaderCount();
        this.scanRate = node.scanRate();
        this.workerPrefix = workerPrefix;
        disk.scaleServiceTime(0);
        Commands.runCommand(
                "dd", "if=/dev/zero", "oflag=direct", "bs=" + BLOCK_BYTES * BLOCK_COUNT, "count=1", "of=" + file);
        disk.scaleServiceTime(1);
    }

    void startReaders(Cleanup cleanup) throws IOException {
        for (int index = 0; index < readerCount; index++) {
            Process process = cleanup.startProcess(new ProcessBuilder(
                    "sh",
                    "-c",
                    "while dd if=\"$0\" iflag=direct status=none bs=" + BLOCK_BYTES + "; do :; done",
                    file.toString()));
            InputStream scan = scanRate > 0 ? startScan(cleanup, index) : InputStream.nullInputStream();
            Thread counter = new Thread(() -> countOutput(process.getInputStream(), scan), "disk-job");
            counter.setDaemon(true);
            counter.start();
        }
    }

    /** Returns the requests and the disk time that the bytes read so far would have taken on an idle disk. */
    DiskCounters estimateSoloCounters() {
        DiskSpec spec = disk.getSpec();
        long bytes = readBytes.get();
        long seekCount = bytes / BLOCK_BYTES / (readerCount == 1 ? BLOCK_COUNT : 1);
        long transferNanos = (long) (1e9 * (double) bytes / (double) spec.bytesPerSecond());
        return new DiskCounters(bytes, 0, seekCount, transferNanos + seekCount * spec.seekNanos(), 0);
    }

    private InputStream startScan(Cleanup cleanup, int readerIndex) throws IOException {
        String sparseFile = file + "-sparse-" + readerIndex;
        Commands.runCommand("truncate", "--size=" + SPARSE_FILE_BYTES, sparseFile);
        List<String> command = new ArrayList<>(workerPrefix);
        command.addAll(List.of("cat", sparseFile));
        return cleanup.startProcess(new ProcessBuilder(command)).getInputStream();
    }

    private void countOutput(InputStream output, InputStream scan) {
        byte[] buffer = new byte[BLOCK_BYTES];
        long dueNanos = System.nanoTime();
        try {
            for (int count = 0; count >= 0; count = output.read(buffer)) {
                readBytes.addAndGet(count);
                if (scanRate > 0) {
                    scan.readNBytes(buffer, 0, count);
                    // A scan that the disk has delayed catches up by at most a second.
                    dueNanos = Math.max(dueNanos, System.nanoTime() - 1_000_000_000)
                            + 1_000_000_000L * count * readerCount / scanRate;
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
            }
        } catch (IOException expected) {
            // The cleanup closes the pipe.
        }
    }
}

package io.spongepool.bench.run;

import io.spongepool.bench.scenario.DiskSpec;
import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.bench.testbed.DiskCounters;
import io.spongepool.bench.testbed.EmulatedDisk;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Another job that wants all of a disk's time: direct reads of 1 MiB, one at a time from each of its readers. */
final class DiskJob {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int BLOCK_COUNT = 32;

    private final EmulatedDisk disk;
    private final Path file;
    private final int readerCount;
    private final AtomicLong readBytes = new AtomicLong();

    /** Writes the job's file, in no disk time. */
    DiskJob(EmulatedDisk disk, int readerCount) throws IOException {
        this.disk = disk;
        this.file = disk.getDirectory().resolve("other-job");
        this.readerCount = readerCount;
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
            Thread counter = new Thread(() -> countOutput(process.getInputStream()), "disk-job");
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

    private void countOutput(InputStream output) {
        byte[] buffer = new byte[BLOCK_BYTES];
        try {
            for (int count = 0; count >= 0; count = output.read(buffer)) {
                readBytes.addAndGet(count);
            }
        } catch (IOException expected) {
            // The cleanup closes the pipe.
        }
    }
}

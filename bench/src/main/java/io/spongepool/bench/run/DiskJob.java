package io.spongepool.bench.run;

import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Another job on a node's disk: direct reads of 1 MiB, one at a time from each of its readers. */
final class DiskJob {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int BLOCK_COUNT = 64;
    private static final long BURST_MILLIS = 1000;
    private static final long SOLO_MILLIS = 3000;

    private final AtomicLong readBytes = new AtomicLong();
    private final double soloRate;
    private long startNanos;

    /** Starts the job and measures its rate on the idle disk. */
    DiskJob(Path disk, int readerCount, Cleanup cleanup) throws IOException, InterruptedException {
        Path file = disk.resolve("other-job");
        Commands.runCommand(
                "dd",
                "if=/dev/urandom",
                "oflag=direct",
                "iflag=fullblock",
                "bs=" + BLOCK_BYTES,
                "count=" + BLOCK_COUNT,
                "of=" + file);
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
        // The throttle lets an initial burst pass.
        Thread.sleep(BURST_MILLIS);
        startMeasurement();
        Thread.sleep(SOLO_MILLIS);
        soloRate = getRate();
    }

    void startMeasurement() {
        readBytes.set(0);
        startNanos = System.nanoTime();
    }

    /** Returns the fraction of its rate on the idle disk that the job has lost since the measurement started. */
    double getSlowdown() {
        return 1 - getRate() / soloRate;
    }

    private double getRate() {
        return (double) readBytes.get() / (System.nanoTime() - startNanos);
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

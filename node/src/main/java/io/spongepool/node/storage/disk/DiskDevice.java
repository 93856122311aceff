package io.spongepool.node.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The write rate and contention of one disk, which several file systems may share. Thread-safe. */
final class DiskDevice {
    private static final int SECTOR_BYTES = 512;
    private static final long UNLIMITED_BYTES = 1L << 50;
    private static final Pattern WHITESPACE = Pattern.compile("\\s+");

    // Field indexes in the kernel's Documentation/block/stat.rst.
    private static final int READ_SECTORS_INDEX = 2;
    private static final int WRITE_SECTORS_INDEX = 6;
    private static final int BUSY_MILLIS_INDEX = 9;

    final WriteRateEstimator writeRate = new WriteRateEstimator();
    final AtomicBoolean sampling = new AtomicBoolean();

    final AtomicLong writtenBytes = new AtomicLong();
    private final AtomicLong startedBytes = new AtomicLong();
    private final AtomicLong completedBytes = new AtomicLong();
    private final ContentionDetector contentionDetector = new ContentionDetector();
    private final @Nullable Path statisticsFile;
    private final @Nullable Path dirtyLimitFile;
    private volatile long maxUnwrittenBytes = UNLIMITED_BYTES;
    private long lastWrittenBytes = Long.MAX_VALUE;
    private long lastOwnWrittenBytes;
    private volatile boolean contended;

    /** The files are in sysfs, and null for a file system without a block device. */
    DiskDevice(@Nullable Path statisticsFile, @Nullable Path dirtyLimitFile) {
        this.statisticsFile = statisticsFile;
        this.dirtyLimitFile = dirtyLimitFile;
    }

    /** Returns the dirty bytes above which the kernel throttles writes to this device. */
    long getMaxUnwrittenBytes() {
        return maxUnwrittenBytes;
    }

    void recordReadStart(long bytes) {
        writeRate.recordRead(bytes);
        recordTransferStart(bytes);
    }

    boolean isContended() {
        return contended;
    }

    void recordTransferStart(long bytes) {
        startedBytes.addAndGet(bytes);
    }

    void recordTransferEnd(long bytes) {
        completedBytes.addAndGet(bytes);
    }

    void sampleDirtyLimit() throws IOException {
        // Linux 6.2 added this file. Throttling starts midway between the limit and its half.
        if (dirtyLimitFile != null && Files.exists(dirtyLimitFile)) {
            maxUnwrittenBytes =
                    Long.parseLong(Files.readAllLines(dirtyLimitFile).get(0)) / 4 * 3;
        }
    }

    synchronized void sampleContention(long deviceBytesPerSecond, long unwrittenBytes) {
        if (statisticsFile == null) {
            return;
        }
        long ownCompletedBytes = completedBytes.get();
        long[] fields;
        try {
            fields = WHITESPACE
                    .splitAsStream(Files.readString(statisticsFile).strip())
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException e) {
            // The device was removed.
            contended = false;
            return;
        }
        // The kernel writes the node's dirty pages too, which is not another job's I/O.
        long deviceWrittenBytes = fields[WRITE_SECTORS_INDEX] * SECTOR_BYTES;
        long ownWrittenBytes = writtenBytes.get();
        long unexplainedBytes = deviceWrittenBytes
                - Math.min(deviceWrittenBytes, lastWrittenBytes)
                - (ownWrittenBytes - lastOwnWrittenBytes);
        long kernelWrittenBytes = Math.max(0, Math.min(unwrittenBytes, unexplainedBytes));
        lastWrittenBytes = deviceWrittenBytes;
        lastOwnWrittenBytes = ownWrittenBytes;
        recordTransferStart(kernelWrittenBytes);
        recordTransferEnd(kernelWrittenBytes);
        contended = contentionDetector.addSample(
                new ContentionDetector.Sample(
                        System.nanoTime(),
                        (fields[READ_SECTORS_INDEX] + fields[WRITE_SECTORS_INDEX]) * SECTOR_BYTES,
                        fields[BUSY_MILLIS_INDEX],
                        startedBytes.get(),
                        ownCompletedBytes + kernelWrittenBytes),
                deviceBytesPerSecond);
    }
}

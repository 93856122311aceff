package io.spongepool.node.storage.disk;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/** The space, write rate and contention of one file system, which several directories may share. Thread-safe. */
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

    /** The capacities of the slots on this device, those being written included. */
    final AtomicLong slotBytes = new AtomicLong();

    final AtomicLong writtenBytes = new AtomicLong();
    private final AtomicLong startedBytes = new AtomicLong();
    private final AtomicLong completedBytes = new AtomicLong();
    private final Set<DiskDirectory> directories = ConcurrentHashMap.newKeySet();
    private final ContentionDetector contentionDetector = new ContentionDetector();
    private final long reserveBytes;
    private final int maxUsagePercent;
    private final Path statisticsFile;
    private final Path dirtyLimitFile;
    private volatile long lendableCapacityBytes;
    private volatile long maxUnwrittenBytes = UNLIMITED_BYTES;
    private long lastWrittenBytes = Long.MAX_VALUE;
    private long lastOwnWrittenBytes;
    private volatile long capacityBytes;
    private volatile boolean contended;

    /** {@code deviceNumber} is the {@code st_dev} of the file system. */
    DiskDevice(long deviceNumber, long reserveBytes, int maxUsagePercent) {
        this.maxUsagePercent = maxUsagePercent;
        this.reserveBytes = reserveBytes;
        long major = (deviceNumber >>> 8) & 0xfff;
        long minor = (deviceNumber & 0xff) | ((deviceNumber >>> 12) & 0xfff00);
        Path device = Path.of("/sys/dev/block", major + ":" + minor);
        // Jobs on other partitions compete for the same disk.
        Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
        statisticsFile = disk.resolve("stat");
        dirtyLimitFile = disk.resolve("bdi/max_bytes");
    }

    long getAvailableBytes() {
        return Math.max(0, capacityBytes - slotBytes.get());
    }

    long getLendableBytes() {
        return Math.max(0, lendableCapacityBytes - slotBytes.get());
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

    /** Measures the free space through {@code directory}, whose files count as the node's from now on. */
    synchronized void sampleSpace(DiskDirectory directory, FileStore fileStore) throws IOException {
        directories.add(directory);
        // Files grow and shrink during the call, and the smaller sum never overstates the capacity.
        long occupiedBytes = sumOccupiedBytes();
        long usableBytes = fileStore.getUsableSpace();
        long freeBytes = usableBytes + Math.min(occupiedBytes, sumOccupiedBytes());
        capacityBytes = freeBytes - reserveBytes;
        lendableCapacityBytes =
                freeBytes - Math.max(reserveBytes, fileStore.getTotalSpace() / 100 * (100 - maxUsagePercent));
        // Linux 6.2 added this file. Throttling starts midway between the limit and its half.
        if (Files.exists(dirtyLimitFile)) {
            maxUnwrittenBytes =
                    Long.parseLong(Files.readAllLines(dirtyLimitFile).get(0)) / 4 * 3;
        }
    }

    void removeDirectory(DiskDirectory directory) {
        directories.remove(directory);
    }

    synchronized void sampleContention(long deviceBytesPerSecond, long unwrittenBytes) {
        long ownCompletedBytes = completedBytes.get();
        long[] fields;
        try {
            fields = WHITESPACE
                    .splitAsStream(Files.readString(statisticsFile).strip())
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException e) {
            // overlayfs, btrfs and ZFS have no block device of their own.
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

    private long sumOccupiedBytes() {
        return directories.stream().mapToLong(DiskDirectory::getOccupiedBytes).sum();
    }
}

package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A disk directory with its health and its own threads, so that a slow or failed disk does not delay the others. */
final class DiskVolume {

    private static final Logger LOG = LoggerFactory.getLogger(DiskVolume.class);
    private static final int READ_DEPTH = 8;
    private static final int COPY_THREAD_COUNT =
            Math.min(8, Runtime.getRuntime().availableProcessors() + 1);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FULL_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration FAILED_RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration SEGMENT_IDLE_TIME = Duration.ofSeconds(10);

    /** Lets the frees of one file merge into an unlink. Holes wait for the next check. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(50);

    enum State {
        HEALTHY,
        FULL,
        FAILED
    }

    final DiskDirectory directory;
    final ExecutorService readers = ThreadPools.createPool("disk-read", READ_DEPTH);
    final ExecutorService cachedReaders = ThreadPools.createPool("cache-read", COPY_THREAD_COUNT);
    final ExecutorService writers = ThreadPools.createPool("cache-write", COPY_THREAD_COUNT);
    private final ExecutorService maintenance = ThreadPools.createPool("disk-maintenance", 1);
    // Each kind of I/O has its own watchdog, since the others can go on while it hangs.
    final IoWatchdog readWatchdog;
    final IoWatchdog cachedReadWatchdog;
    final IoWatchdog writeWatchdog;
    private final IoWatchdog writeBackWatchdog;
    final WriteBack writeBack;
    final ReadAhead readAhead = new ReadAhead(this, cachedReaders);

    private final DirectoryLock lock = new DirectoryLock();
    private final DiskSettings settings;
    private final Map<Long, DiskDevice> devicesByNumber;
    private final AtomicBoolean releaseScheduled = new AtomicBoolean();
    private final Object releaseLock = new Object();
    private volatile DiskDevice device = new DiskDevice(0, 0, 100);
    private volatile State state = State.HEALTHY;
    private volatile long retryNanos;
    private @Nullable FileStore fileStore;
    private long slotBytes;

    DiskVolume(
            DiskDirectory directory,
            DiskSettings settings,
            Map<Long, DiskDevice> devicesByNumber,
            UnwrittenBytes unwrittenBytes,
            Duration ioTimeout) {
        this.readWatchdog = createWatchdog("read", ioTimeout);
        this.writeWatchdog = createWatchdog("write", ioTimeout);
        this.cachedReadWatchdog = createWatchdog("read", ioTimeout);
        this.writeBackWatchdog = createWatchdog("write", ioTimeout);
        this.writeBack = new WriteBack(this, unwrittenBytes, settings.writeBackDelay(), writeBackWatchdog);
        this.directory = directory;
        this.settings = settings;
        this.devicesByNumber = devicesByNumber;
        try {
            attachDirectory();
        } catch (IOException e) {
            recordFailure(e);
        }
    }

    /** Sums {@code value} over one healthy volume of each device. */
    static long sumOverHealthyDevices(List<DiskVolume> volumes, ToLongFunction<DiskVolume> value) {
        List<DiskDevice> devices = new ArrayList<>(volumes.size());
        long sum = 0;
        for (DiskVolume volume : volumes) {
            if (volume.getState() == State.HEALTHY && !devices.contains(volume.device)) {
                devices.add(volume.device);
                sum += value.applyAsLong(volume);
            }
        }
        return sum;
    }

    /** Copies buffers to allocated ranges in the page cache. It blocks. */
    void writeRange(DiskSegment segment, int offset, int length, List<ByteBuffer> buffers) throws IOException {
        try {
            directory.writeRange(
                    segment, offset, buffers.stream().map(ByteBuffer::duplicate).toList());
        } catch (IOException e) {
            if (!ErrnoException.isOutOfSpace(e)) {
                throw e;
            }
            // Freed slots count as available before their space has returned to the file system.
            releaseFreedSpace(true);
            directory.writeRange(segment, offset, buffers);
        } finally {
            directory.addOccupiedBytes(segment, length);
        }
    }

    DiskDevice getDevice() {
        return device;
    }

    State getState() {
        return isStalled() ? State.FAILED : state;
    }

    private boolean isStalled() {
        return readWatchdog.isStalled()
                || cachedReadWatchdog.isStalled()
                || writeWatchdog.isStalled()
                || writeBackWatchdog.isStalled();
    }

    private IoWatchdog createWatchdog(String operationName, Duration timeout) {
        return new IoWatchdog(
                timeout,
                () -> recordFailure(
                        new IOException("No " + operationName + " has completed for " + timeout.toSeconds() + " s")));
    }

    synchronized void addSlotBytes(long delta) {
        slotBytes += delta;
        device.slotBytes.addAndGet(delta);
    }

    /** Returns the rate of the device. A configured rate is divided equally among the devices. */
    long getWriteBytesPerSecond() {
        return settings.writeBytesPerSecond() > 0
                ? Math.max(1, settings.writeBytesPerSecond() / Math.max(1, devicesByNumber.size()))
                : device.writeRate.getBytesPerSecond();
    }

    /** Excludes the directory from new writes until a later test write succeeds. */
    void recordFailure(IOException failure) {
        State newState = ErrnoException.isOutOfSpace(failure) ? State.FULL : State.FAILED;
        retryNanos = System.nanoTime() + (newState == State.FULL ? FULL_RETRY_DELAY : FAILED_RETRY_DELAY).toNanos();
        if (state != newState) {
            state = newState;
            LOG.warn("Skipping disk directory {} until it is writable: {}", directory.path, failure.toString());
        }
    }

    /** Starts the periodic checks, the first of which frees what was not restored. */
    void startMaintenance() {
        maintenance.execute(this::runChecks);
    }

    void freeRange(DiskAddress range) {
        directory.freeRange(range);
        if (releaseScheduled.compareAndSet(false, true)) {
            ThreadPools.scheduleTask(maintenance, RELEASE_DELAY, () -> {
                releaseScheduled.set(false);
                releaseFreedSpace(false);
            });
        }
    }

    private void releaseFreedSpace(boolean punchHoles) {
        synchronized (releaseLock) {
            directory.releaseFreedSpace(punchHoles);
        }
    }

    void close() {
        readAhead.close();
        List.of(maintenance, writers, readers, cachedReaders).forEach(ThreadPools::stopPool);
        writeBack.close();
        lock.close();
    }

    private void attachDirectory() throws IOException {
        lock.ensureLocked(directory.path);
        synchronized (releaseLock) {
            directory.scanSegments();
        }
        fileStore = Files.getFileStore(directory.path);
        // A repaired directory can be on another device.
        DiskDevice newDevice = devicesByNumber.computeIfAbsent(
                (Long) Files.getAttribute(directory.path, "unix:dev"),
                number -> new DiskDevice(number, settings.reserveBytes(), settings.maxUsagePercent()));
        synchronized (this) {
            device.removeDirectory(directory);
            newDevice.slotBytes.addAndGet(slotBytes);
            device.slotBytes.addAndGet(-slotBytes);
            device = newDevice;
        }
        newDevice.sampleSpace(directory, fileStore);
    }

    private void runChecks() {
        directory.sealIdleSegments(SEGMENT_IDLE_TIME);
        readAhead.expireWindows();
        writeBack.startIfNeeded();
        releaseFreedSpace(true);
        try {
            if (state != State.HEALTHY && !isStalled() && System.nanoTime() - retryNanos >= 0) {
                attachDirectory();
                WriteRateProbe.checkWritable(directory);
                if (state == State.FAILED) {
                    // A write that was blocked during the failure distorts the estimate.
                    device.writeRate.discardSamples();
                }
                state = State.HEALTHY;
                LOG.info("Disk directory {} is writable again", directory.path);
            }
            if (state == State.HEALTHY) {
                sampleDevice(device);
            }
        } catch (IOException e) {
            recordFailure(e);
        }
        ThreadPools.scheduleTask(maintenance, CHECK_INTERVAL, this::runChecks);
    }

    private void sampleDevice(DiskDevice target) throws IOException {
        // One directory at a time samples a shared device, and the probe's file never counts as used space.
        if (target.sampling.compareAndSet(false, true)) {
            try {
                target.sampleSpace(directory, requireNonNull(fileStore));
                target.sampleContention(getWriteBytesPerSecond(), writeBack.getUnwrittenBytes());
                if (settings.writeBytesPerSecond() == 0
                        && settings.maxBytes() > 0
                        && target.writeRate.needsProbe(System.nanoTime())) {
                    IoWatchdog.Operation probe = writeBackWatchdog.startOperation(() -> {});
                    try {
                        WriteRateProbe.measureDevice(target, directory, maintenance::isShutdown);
                    } finally {
                        probe.complete();
                    }
                    target.sampleContention(getWriteBytesPerSecond(), writeBack.getUnwrittenBytes());
                }
            } finally {
                target.sampling.set(false);
            }
        }
    }
}

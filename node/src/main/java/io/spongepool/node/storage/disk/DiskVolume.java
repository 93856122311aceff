package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.os.NativeFile;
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
    static final int MAX_WRITE_DEPTH = 4;

    private static final Logger LOG = LoggerFactory.getLogger(DiskVolume.class);
    private static final int READ_DEPTH = 8;
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FULL_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration FAILED_RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration SEGMENT_IDLE_TIME = Duration.ofSeconds(1);

    /** Lets the frees of one file merge into a few large holes or an unlink. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(50);

    enum State {
        HEALTHY,
        FULL,
        FAILED
    }

    final DiskDirectory directory;
    final ExecutorService readers = ThreadPools.createPool("disk-read", READ_DEPTH);
    final ExecutorService writers = ThreadPools.createPool("disk-write", MAX_WRITE_DEPTH);
    private final ExecutorService maintenance = ThreadPools.createPool("disk-maintenance", 1);
    final IoWatchdog readWatchdog;

    /** Separate from reads, which still complete on a frozen file system or behind a blocked journal. */
    final IoWatchdog writeWatchdog;

    private final DirectoryLock lock = new DirectoryLock();
    private final DiskSettings settings;
    private final Map<Long, DiskDevice> devicesByNumber;
    private final AtomicBoolean releaseScheduled = new AtomicBoolean();
    private final Object releaseLock = new Object();
    private volatile DiskDevice device = new DiskDevice(0, 0);
    private volatile State state = State.HEALTHY;
    private volatile long retryNanos;
    private @Nullable FileStore fileStore;
    private long slotBytes;

    DiskVolume(
            DiskDirectory directory, DiskSettings settings, Map<Long, DiskDevice> devicesByNumber, Duration ioTimeout) {
        this.readWatchdog = createWatchdog("read", ioTimeout);
        this.writeWatchdog = createWatchdog("write", ioTimeout);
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

    /** Writes aligned buffers consecutively and blocks until they are stored. */
    DiskAddress appendBuffers(List<ByteBuffer> buffers, long spareBytes) throws IOException {
        try {
            return appendAndMeasure(buffers.stream().map(ByteBuffer::duplicate).toList(), spareBytes);
        } catch (IOException e) {
            if (!ErrnoException.isOutOfSpace(e)) {
                throw e;
            }
            // Freed slots count as available before their space has returned to the file system.
            releaseFreedSpace();
            return appendAndMeasure(buffers, 0);
        }
    }

    /** Fills the aligned buffer {@code target} from the aligned {@code offset}. It blocks. */
    void readRange(DiskSegment segment, int offset, ByteBuffer target) throws IOException {
        DiskDevice source = device;
        int length = target.remaining();
        source.writeRate.recordRead(length);
        source.recordTransferStart(length);
        try (NativeFile file = directory.openFile(segment.path)) {
            file.readFully(target, offset);
        } finally {
            source.recordTransferEnd(length);
        }
    }

    DiskDevice getDevice() {
        return device;
    }

    State getState() {
        return isStalled() ? State.FAILED : state;
    }

    private boolean isStalled() {
        return readWatchdog.isStalled() || writeWatchdog.isStalled();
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
                releaseFreedSpace();
            });
        }
    }

    private void releaseFreedSpace() {
        synchronized (releaseLock) {
            directory.releaseFreedSpace();
        }
    }

    void close() {
        List.of(maintenance, writers, readers).forEach(ThreadPools::stopPool);
        lock.close();
    }

    private DiskAddress appendAndMeasure(List<ByteBuffer> buffers, long spareBytes) throws IOException {
        DiskDevice target = device;
        int length = buffers.stream().mapToInt(ByteBuffer::remaining).sum();
        int writtenBytes = 0;
        target.recordTransferStart(length);
        target.writeRate.recordWriteStart(System.nanoTime());
        try {
            DiskAddress range = directory.appendBuffers(buffers, length, spareBytes);
            writtenBytes = length;
            return range;
        } finally {
            target.writtenBytes.addAndGet(writtenBytes);
            target.writeRate.recordWriteEnd(writtenBytes, System.nanoTime());
            target.recordTransferEnd(length);
        }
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
                number -> new DiskDevice(number, settings.reserveBytes()));
        synchronized (this) {
            device.removeDirectory(directory);
            newDevice.slotBytes.addAndGet(slotBytes);
            device.slotBytes.addAndGet(-slotBytes);
            device = newDevice;
        }
        newDevice.sampleSpace(directory, fileStore);
    }

    private void runChecks() {
        directory.sealIdleSegment(SEGMENT_IDLE_TIME);
        releaseFreedSpace();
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
                target.sampleContention(getWriteBytesPerSecond());
                if (settings.writeBytesPerSecond() == 0
                        && settings.maxBytes() > 0
                        && target.writeRate.needsProbe(System.nanoTime())) {
                    IoWatchdog.Operation probe = writeWatchdog.startOperation(() -> {});
                    try {
                        WriteRateProbe.measureDevice(target, directory, maintenance::isShutdown);
                    } finally {
                        probe.complete();
                    }
                    target.sampleContention(getWriteBytesPerSecond());
                }
            } finally {
                target.sampling.set(false);
            }
        }
    }
}

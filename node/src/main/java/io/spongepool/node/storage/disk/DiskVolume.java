package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.os.Mount;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A disk directory with its health and its own threads, so that a slow or failed disk does not delay the others. */
final class DiskVolume {

    private static final int READ_DEPTH = 8;
    private static final int COPY_THREAD_COUNT =
            Math.min(8, Runtime.getRuntime().availableProcessors() + 1);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** A directory without other writes gets a test write after this many checks. */
    private static final int CHECKS_PER_TEST_WRITE = 15;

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
    private final ExecutorService releaser = ThreadPools.createPool("disk-release", 1);
    // Each kind of I/O has its own watchdog, since the others can go on while it hangs.
    final IoWatchdog readWatchdog;
    final IoWatchdog cachedReadWatchdog;
    final IoWatchdog writeWatchdog;
    private final IoWatchdog writeBackWatchdog;
    final WriteBack writeBack;
    final ReadAhead readAhead = new ReadAhead(this, cachedReaders);

    /** Complete once the existing segments are known, and once the directory is locked. They never fail. */
    final CompletableFuture<Void> scanned = new CompletableFuture<>();

    final CompletableFuture<Optional<IOException>> attached = new CompletableFuture<>();

    private final DirectoryLock lock;
    private final SharedDisks disks;
    private final DiskSettings settings;
    private final VolumeHealth health;
    private final AtomicBoolean releaseScheduled = new AtomicBoolean();
    private final Object releaseLock = new Object();
    private volatile DiskDevice device = new DiskDevice(null, null);
    private volatile DiskSpace space;
    private volatile @Nullable Path realPath;
    private final AtomicInteger checksSinceWrite = new AtomicInteger();
    private @Nullable FileStore fileStore;
    private long slotBytes;
    private volatile boolean writeThrough;

    /** Attaches the directory in the background, since the disk may hang. */
    DiskVolume(DiskDirectory directory, SharedDisks disks, UnwrittenBytes unwrittenBytes, Duration ioTimeout) {
        this.disks = disks;
        this.settings = disks.settings;
        this.readWatchdog = createWatchdog("read", ioTimeout);
        this.writeWatchdog = createWatchdog("write", ioTimeout);
        this.cachedReadWatchdog = createWatchdog("read", ioTimeout);
        this.writeBackWatchdog = createWatchdog("write", ioTimeout);
        this.writeBack = new WriteBack(this, unwrittenBytes, settings.writeBackDelay(), writeBackWatchdog);
        this.directory = directory;
        lock = new DirectoryLock(directory.path);
        health = new VolumeHealth(directory.path);
        space = new DiskSpace(settings);
        maintenance.execute(this::attachInitially);
    }

    /** Sums {@code value} over one healthy volume of each device. */
    static long sumOverHealthyDevices(List<DiskVolume> volumes, ToLongFunction<DiskVolume> value) {
        return sumOverHealthy(volumes, DiskVolume::getDevice, value);
    }

    /** Sums {@code value} over one healthy volume of each {@code group}. */
    static long sumOverHealthy(
            List<DiskVolume> volumes, Function<DiskVolume, Object> group, ToLongFunction<DiskVolume> value) {
        List<Object> groups = new ArrayList<>(volumes.size());
        long sum = 0;
        for (DiskVolume volume : volumes) {
            if (volume.getState() == State.HEALTHY && !groups.contains(group.apply(volume))) {
                groups.add(group.apply(volume));
                sum += value.applyAsLong(volume);
            }
        }
        return sum;
    }

    /** Copies buffers to allocated ranges in the page cache. It blocks. */
    void writeRange(DiskSegment segment, int offset, int length, List<ByteBuffer> buffers) throws IOException {
        disks.beginWrite(length);
        checksSinceWrite.set(0);
        try {
            if (!segment.created) {
                // After an unmount, the file would be created on the file system below.
                checkIdentity();
            }
            directory.writeRange(
                    segment, offset, buffers.stream().map(ByteBuffer::duplicate).toList());
            if (writeThrough) {
                try (NativeFile file = NativeFile.openReadOnly(segment.path)) {
                    file.writeBackRange(offset, length);
                } catch (IOException e) {
                    throw new IOException(e.getMessage(), e);
                }
            }
        } catch (IOException e) {
            if (!ErrnoException.isOutOfSpace(e)) {
                throw e;
            }
            // Freed slots count as available before their space has returned to the file system.
            releaseFreedSpace(true);
            directory.writeRange(segment, offset, buffers);
        } finally {
            directory.addOccupiedBytes(segment, length);
            disks.endWrite(length);
        }
    }

    DiskDevice getDevice() {
        return device;
    }

    DiskSpace getSpace() {
        return space;
    }

    /** Returns null if the disk has not answered yet. */
    @Nullable
    Path getRealPath() {
        return realPath;
    }

    State getState() {
        return isStalled() ? State.FAILED : health.getState();
    }

    String getFailureReason() {
        return health.getReason();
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
        space.slotBytes.addAndGet(delta);
    }

    /** Returns the rate of the device. A configured rate is divided equally among the devices. */
    long getWriteBytesPerSecond() {
        return settings.writeBytesPerSecond() > 0
                ? Math.max(1, settings.writeBytesPerSecond() / Math.max(1, disks.countDevices()))
                : device.writeRate.getBytesPerSecond();
    }

    /** Excludes the directory from new writes until a later test write succeeds. */
    void recordFailure(IOException failure) {
        health.recordFailure(failure);
    }

    /** A test write may reuse a block that a full thin volume has already, so later writes wait for the device. */
    void recordWriteBackFailure(IOException failure) {
        writeThrough = true;
        recordFailure(new IOException(failure.getMessage(), failure));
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

    /** Returns all freed space to the file system. */
    CompletableFuture<Void> startRelease() {
        return CompletableFuture.runAsync(() -> releaseFreedSpace(true), releaser);
    }

    private void releaseFreedSpace(boolean punchHoles) {
        // Without the lock, the files may be another node's or the path may lead to another file system.
        if (directory.hasFreedRanges() && lock.isIntact()) {
            synchronized (releaseLock) {
                directory.releaseFreedSpace(punchHoles);
            }
        }
    }

    void close() {
        readAhead.close();
        List.of(maintenance, releaser, writers, readers, cachedReaders).forEach(ThreadPools::stopPool);
        writeBack.close();
        lock.close();
    }

    private void attachInitially() {
        try {
            realPath = Directories.resolveRealPath(directory.path);
            // The chunks of a disk that is read-only, frozen or full are still readable.
            scanIfPresent();
            scanned.complete(null);
            attachDirectory();
            attached.complete(Optional.empty());
        } catch (IOException e) {
            scanned.complete(null);
            attached.complete(Optional.of(e));
        }
    }

    private void scanIfPresent() throws IOException {
        synchronized (releaseLock) {
            if (Files.isDirectory(directory.path)) {
                directory.scanSegments();
            }
        }
    }

    private void attachDirectory() throws IOException {
        Mount mount = disks.mountGuard.checkMounted(directory.path);
        lock.ensureLocked();
        scanIfPresent();
        fileStore = Files.getFileStore(directory.path);
        // A repaired directory can be on another device.
        device = disks.getDevice(mount);
        DiskSpace newSpace = disks.getSpace(mount);
        synchronized (this) {
            space.removeDirectory(directory);
            newSpace.slotBytes.addAndGet(slotBytes);
            space.slotBytes.addAndGet(-slotBytes);
            space = newSpace;
        }
        newSpace.sampleSpace(directory, fileStore);
        device.sampleDirtyLimit();
    }

    private void checkIdentity() throws IOException {
        if (!lock.isIntact()) {
            throw new IOException("The directory was removed, unmounted or replaced");
        }
    }

    private void runChecks() {
        directory.sealIdleSegments(SEGMENT_IDLE_TIME);
        readAhead.expireWindows();
        writeBack.startIfNeeded();
        releaseFreedSpace(true);
        try {
            if (!isStalled() && health.isRetryDue()) {
                recoverDirectory();
            }
            if (health.getState() == State.HEALTHY) {
                checkIdentity();
                lock.checkWritable();
                if (checksSinceWrite.incrementAndGet() >= CHECKS_PER_TEST_WRITE) {
                    writeTestBlock();
                }
                sampleDevice(device);
            }
        } catch (IOException e) {
            recordFailure(e);
        }
        if (health.getState() == State.FAILED) {
            lock.close();
        }
        ThreadPools.scheduleTask(maintenance, CHECK_INTERVAL, this::runChecks);
    }

    private void recoverDirectory() throws IOException {
        attachDirectory();
        writeTestBlock();
        if (health.getState() == State.FAILED) {
            // The files of the active segments may be gone.
            directory.sealIdleSegments(Duration.ZERO);
            // A write that was blocked during the failure distorts the estimate.
            device.writeRate.discardSamples();
        }
        health.recordRecovery();
    }

    private void writeTestBlock() throws IOException {
        checksSinceWrite.set(0);
        IoWatchdog.Operation operation = writeBackWatchdog.startOperation(() -> {});
        try {
            WriteRateProbe.checkWritable(directory);
        } finally {
            operation.complete();
        }
    }

    private void sampleDevice(DiskDevice target) throws IOException {
        // One directory at a time samples a shared device, and the probe's file never counts as used space.
        if (target.sampling.compareAndSet(false, true)) {
            try {
                space.sampleSpace(directory, requireNonNull(fileStore));
                target.sampleDirtyLimit();
                target.sampleContention(getWriteBytesPerSecond(), writeBack.getUnwrittenBytes());
                if (settings.writeBytesPerSecond() == 0
                        && settings.maxBytes() > 0
                        && target.writeRate.needsProbe(System.nanoTime())) {
                    IoWatchdog.Operation probe = writeBackWatchdog.startOperation(() -> {});
                    try {
                        WriteRateProbe.measureDevice(
                                target,
                                directory,
                                Math.min(space.getAvailableBytes() / 4, disks.getUnoccupiedBytes()),
                                maintenance::isShutdown);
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

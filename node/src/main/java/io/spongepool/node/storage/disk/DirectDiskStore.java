package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.DiskStore;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.PinTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Chunks in append-only segment files of several directories, with direct I/O. See journal/disk-store.md. */
public final class DirectDiskStore implements DiskStore, AutoCloseable {
    /** Equals the default timeout of a SCSI or NVMe command in Linux. */
    private static final Duration IO_TIMEOUT = Duration.ofSeconds(30);

    private final Map<Long, DiskSegment> segmentsById = new ConcurrentHashMap<>();
    private final Map<DiskDirectory, DiskVolume> volumesByDirectory = new LinkedHashMap<>();
    private final PinTable pins = new PinTable(this::deallocateSlot);
    final List<DiskVolume> volumes;
    final DiskWriteQueue writeQueue;
    private final ByteBufAllocator allocator;
    private final Executor core;

    DirectDiskStore(DiskSettings settings, Duration ioTimeout, ByteBufAllocator allocator, Executor core) {
        this.allocator = allocator;
        this.core = core;
        Map<Long, DiskDevice> devicesByNumber = new ConcurrentHashMap<>();
        for (Path path : settings.directories()) {
            DiskDirectory directory = new DiskDirectory(path, segmentsById);
            volumesByDirectory.put(directory, new DiskVolume(directory, settings, devicesByNumber, ioTimeout));
        }
        volumes = List.copyOf(volumesByDirectory.values());
        writeQueue = new DiskWriteQueue(volumes, settings.maxBytes(), allocator, core);
    }

    /**
     * Opens the store. An unusable directory is skipped until it recovers.
     *
     * @throws IOException if two of the directories are the same
     */
    public static DirectDiskStore open(DiskSettings settings, ByteBufAllocator allocator, Executor core)
            throws IOException {
        Set<Path> realPaths = new HashSet<>();
        for (Path path : settings.directories()) {
            if (!realPaths.add(Files.exists(path) ? path.toRealPath() : path)) {
                throw new IOException("Disk directory " + path + " is listed more than once");
            }
        }
        return new DirectDiskStore(settings, IO_TIMEOUT, allocator, core);
    }

    @Override
    public void write(Payload data, boolean urgent, Callback<Long> callback) {
        Objects.checkIndex(data.length(), CoreSettings.MAX_CHUNK_BYTES + 1);
        writeQueue.submitWrite(data, urgent, callback);
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        DiskAddress slot = DiskAddress.decode(address);
        Objects.checkFromIndexSize(offset, length, slot.length());
        DiskSegment segment = getSegment(slot);
        DiskVolume volume = getVolume(segment);
        Runnable onTimeout = () -> core.execute(() -> callback.onFailure(
                createReadFailure(Failure.Kind.TIMEOUT, "reads in " + volume.directory.path + " have timed out")));
        if (volume.readWatchdog.isStalled()) {
            onTimeout.run();
            return;
        }
        IoWatchdog.Operation operation = volume.readWatchdog.startOperation(onTimeout);
        // Without the pin, a concurrent free would make the read return zeros.
        pins.pinSlot(address);
        volume.readers.execute(() -> {
            if (!operation.isPending()) {
                // The read timed out in the queue, and its callback has the failure.
                pins.unpinSlot(address);
                operation.complete();
                return;
            }
            int paddingBytes = offset % NativeFile.BLOCK_BYTES;
            ByteBuf buffer =
                    AlignedBuffers.allocateBuffer(allocator, AlignedBuffers.roundUpToBlock(paddingBytes + length));
            Runnable completion;
            try {
                volume.readRange(segment, slot.offset() + offset - paddingBytes, buffer.nioBuffer());
                completion = () -> callback.onSuccess(new BufferPayload(buffer.slice(paddingBytes, length)));
            } catch (IOException e) {
                completion = () -> {
                    buffer.release();
                    callback.onFailure(createReadFailure(Failure.Kind.UNAVAILABLE, String.valueOf(e.getMessage())));
                };
            }
            pins.unpinSlot(address);
            if (operation.complete()) {
                core.execute(completion);
            } else {
                buffer.release();
            }
        });
    }

    private static Failure createReadFailure(Failure.Kind kind, String reason) {
        return new Failure(kind, "Cannot read a chunk from disk: " + reason);
    }

    @Override
    public void free(long address, int capacity) {
        DiskVolume volume = getVolume(getSegment(DiskAddress.decode(address)));
        pins.freeSlot(address, capacity);
        writeQueue.addSlotBytes(volume, -capacity);
    }

    @Override
    public boolean restore(long address, int capacity) {
        DiskAddress slot = DiskAddress.decode(address);
        DiskSegment segment = segmentsById.get(slot.segmentId());
        if (segment == null || !segment.directory.restoreRange(segment, slot.offset(), slot.length())) {
            return false;
        }
        writeQueue.addSlotBytes(getVolume(segment), capacity);
        return true;
    }

    @Override
    public void finishRestore() {
        volumes.forEach(DiskVolume::startMaintenance);
    }

    @Override
    public long getAvailableBytes() {
        return writeQueue.getAvailableBytes();
    }

    @Override
    public long getWriteBytesPerSecond() {
        return Math.max(1, DiskVolume.sumOverHealthyDevices(volumes, DiskVolume::getWriteBytesPerSecond));
    }

    /** Returns whether other jobs use at least half of the healthy devices. */
    @Override
    public boolean isContended() {
        long contendedCount = DiskVolume.sumOverHealthyDevices(
                volumes, volume -> volume.getDevice().isContended() ? 1 : 0);
        return contendedCount > 0 && 2 * contendedCount >= DiskVolume.sumOverHealthyDevices(volumes, volume -> 1);
    }

    /** Returns the directories that are skipped because of an error other than lack of space. Thread-safe. */
    public List<Path> listFailedDirectories() {
        return volumes.stream()
                .filter(volume -> volume.getState() == DiskVolume.State.FAILED)
                .map(volume -> volume.directory.path)
                .toList();
    }

    @Override
    public int countFailedDirectories() {
        return listFailedDirectories().size();
    }

    /** Keeps the files, for the next process to restore. */
    @Override
    public void close() {
        volumes.forEach(DiskVolume::close);
    }

    private void deallocateSlot(long address, int unusedCapacity) {
        DiskAddress slot = DiskAddress.decode(address);
        getVolume(getSegment(slot)).freeRange(slot);
    }

    private DiskSegment getSegment(DiskAddress slot) {
        DiskSegment segment = segmentsById.get(slot.segmentId());
        if (segment == null) {
            throw new IllegalStateException(slot + " is not allocated");
        }
        return segment;
    }

    private DiskVolume getVolume(DiskSegment segment) {
        return requireNonNull(volumesByDirectory.get(segment.directory));
    }
}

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
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chunks in append-only segment files of several directories, and in their page cache. See journal/pool-memory.md. */
public final class CachedDiskStore implements DiskStore, AutoCloseable {
    /** Equals the default timeout of a SCSI or NVMe command in Linux. */
    private static final Duration IO_TIMEOUT = Duration.ofSeconds(30);

    private final Map<Long, DiskSegment> segmentsById = new ConcurrentHashMap<>();
    private final Map<DiskDirectory, DiskVolume> volumesByDirectory = new LinkedHashMap<>();
    private final Map<DiskVolume, ReadBatch> cachedBatches = new ConcurrentHashMap<>();
    private final PinTable pins = new PinTable(this::deallocateSlot);
    final List<DiskVolume> volumes;
    private final UnwrittenBytes unwrittenBytes;
    private final DiskWriter writer;
    private final Executor residencyChecker = ThreadPools.createPool("cache-check", 1);
    private final ByteBufAllocator allocator;
    private final Executor core;

    /** Waits for the directories in parallel. One that is unusable or hangs is skipped until it recovers. */
    CachedDiskStore(
            DiskSettings settings, MountGuard mountGuard, Duration ioTimeout, ByteBufAllocator allocator, Executor core)
            throws IOException {
        this.allocator = allocator;
        this.core = core;
        unwrittenBytes = new UnwrittenBytes(core);
        SharedDisks disks = new SharedDisks(settings, mountGuard);
        for (Path path : settings.directories()) {
            DiskDirectory directory = new DiskDirectory(path, segmentsById);
            volumesByDirectory.put(directory, new DiskVolume(directory, disks, unwrittenBytes, ioTimeout));
        }
        volumes = List.copyOf(volumesByDirectory.values());
        volumes.forEach(disks::addVolume);
        writer = new DiskWriter(volumes, settings.maxBytes(), allocator, core);
        try {
            VolumeStartup.waitForVolumes(volumes, ioTimeout);
        } catch (IOException e) {
            volumes.forEach(DiskVolume::close);
            throw e;
        }
    }

    /** Opens the store, or throws if a directory is listed twice or another node uses it. */
    public static CachedDiskStore open(
            DiskSettings settings, MountGuard mountGuard, ByteBufAllocator allocator, Executor core)
            throws IOException {
        return new CachedDiskStore(settings, mountGuard, IO_TIMEOUT, allocator, core);
    }

    @Override
    public void setListener(Listener listener) {
        unwrittenBytes.setListener(listener);
    }

    @Override
    public void write(Payload data, long streamId, Callback<Long> callback) {
        Objects.checkIndex(data.length(), CoreSettings.MAX_CHUNK_BYTES + 1);
        writer.submitWrite(data, streamId, callback);
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        startRead(address, offset, length, false, callback);
    }

    @Override
    public void readCached(long address, int offset, int length, Callback<Payload> callback) {
        startRead(address, offset, length, true, callback);
    }

    private void startRead(long address, int offset, int length, boolean cached, Callback<Payload> callback) {
        DiskAddress slot = DiskAddress.decode(address);
        Objects.checkFromIndexSize(offset, length, slot.length());
        DiskSegment segment = getSegment(slot);
        DiskVolume volume = getVolume(segment);
        IoWatchdog watchdog = cached ? volume.cachedReadWatchdog : volume.readWatchdog;
        Runnable onTimeout = () -> core.execute(() -> callback.onFailure(
                createReadFailure(Failure.Kind.TIMEOUT, "reads in " + volume.directory.path + " have timed out")));
        if (watchdog.isStalled()) {
            onTimeout.run();
            return;
        }
        IoWatchdog.Operation operation = watchdog.startOperation(onTimeout);
        // Without the pin, a concurrent free would make the read return zeros.
        pins.pinSlot(address);
        ReadBatch.Read read = new ReadBatch.Read() {
            private @Nullable ByteBuf buffer;
            private @Nullable Runnable completion;

            @Override
            public void transferBytes(ReadBatch batch) {
                // Otherwise the read has timed out in the queue, and its callback has the failure.
                if (operation.isPending()) {
                    buffer = allocator.directBuffer(length, length).writerIndex(length);
                    completion = readSlot(batch, segment, slot, offset, cached, buffer, callback);
                }
            }

            @Override
            public @Nullable Runnable finishRead() {
                pins.unpinSlot(address);
                if (operation.complete()) {
                    return completion;
                }
                if (buffer != null) {
                    buffer.release();
                }
                return null;
            }
        };
        ReadBatch current = cached ? cachedBatches.get(volume) : null;
        if (current != null && current.tryAddRead(read, length)) {
            return;
        }
        ReadBatch batch = new ReadBatch(core);
        batch.tryAddRead(read, length);
        if (cached) {
            cachedBatches.put(volume, batch);
            // The reads of the current core task join the batch before it starts.
            core.execute(() -> volume.cachedReaders.execute(batch));
        } else if (!volume.readAhead.trySchedule(segment, slot.offset() + offset, length, offset == 0, batch)) {
            DiskDevice device = volume.getDevice();
            device.recordReadStart(length);
            volume.readers.execute(() -> {
                batch.run();
                device.recordTransferEnd(length);
            });
        }
    }

    /** Fills {@code buffer}, and returns the task that passes it, or the failure, to {@code callback}. */
    private static Runnable readSlot(
            ReadBatch batch,
            DiskSegment segment,
            DiskAddress slot,
            int offset,
            boolean cached,
            ByteBuf buffer,
            Callback<Payload> callback) {
        try {
            NativeFile file = batch.openSegment(segment);
            if (!cached) {
                file.disableReadAhead();
            }
            file.readFully(buffer.nioBuffer(), slot.offset() + offset);
            // A chunk on disk is read once, and its pages would displace chunks in memory.
            if (!cached && !segment.writeBackFailed && offset + buffer.readableBytes() > slot.length() - BLOCK_BYTES) {
                file.dropRange(slot.offset(), slot.length());
            }
            return () -> callback.onSuccess(new BufferPayload(buffer));
        } catch (IOException e) {
            return () -> {
                buffer.release();
                callback.onFailure(createReadFailure(Failure.Kind.UNAVAILABLE, String.valueOf(e.getMessage())));
            };
        }
    }

    @Override
    public void evict(long address, boolean urgent, Runnable onComplete) {
        DiskAddress slot = DiskAddress.decode(address);
        DiskSegment segment = getSegment(slot);
        getVolume(segment).writeBack.evictSlot(segment, slot, urgent, () -> core.execute(onComplete));
    }

    @Override
    public void findEvictedSlots(List<Long> addresses, Consumer<List<Long>> callback) {
        Map<DiskSegment, List<DiskAddress>> slotsBySegment = new HashMap<>();
        for (long address : addresses) {
            DiskAddress slot = DiskAddress.decode(address);
            slotsBySegment
                    .computeIfAbsent(getSegment(slot), unused -> new ArrayList<>())
                    .add(slot);
        }
        residencyChecker.execute(() -> {
            List<Long> evictedAddresses = new ArrayList<>();
            slotsBySegment.forEach((segment, slots) -> evictedAddresses.addAll(listEvictedSlots(segment, slots)));
            core.execute(() -> callback.accept(evictedAddresses));
        });
    }

    @Override
    public boolean isInFailedDirectory(long address) {
        return listFailedDirectories().contains(getSegment(DiskAddress.decode(address)).directory.path);
    }

    @Override
    public boolean isCached(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        return listEvictedSlots(getSegment(slot), List.of(slot)).isEmpty();
    }

    /** The kernel drops the pages of a slot in the order in which they were written, so the first one decides. */
    private static List<Long> listEvictedSlots(DiskSegment segment, List<DiskAddress> slots) {
        boolean[] cached;
        try (NativeFile file = NativeFile.openReadOnly(segment.path)) {
            cached = file.findCachedPages(
                    slots.stream().mapToInt(DiskAddress::offset).toArray(), DiskAddress.MAX_SEGMENT_BYTES);
        } catch (IOException e) {
            cached = new boolean[slots.size()];
        }
        List<Long> addresses = new ArrayList<>();
        for (int index = 0; index < slots.size(); index++) {
            if (!cached[index]) {
                addresses.add(slots.get(index).encode());
            }
        }
        return addresses;
    }

    @Override
    public void setCacheLimits(long writeBackThresholdBytes, long readAheadBytes) {
        unwrittenBytes.setThreshold(writeBackThresholdBytes);
        for (DiskVolume volume : volumes) {
            volume.readAhead.setBudget(readAheadBytes / volumes.size());
            volume.writeBack.startIfNeeded();
        }
    }

    @Override
    public long getUnwrittenBytes() {
        return unwrittenBytes.getTotalBytes();
    }

    @Override
    public long getMaxUnwrittenBytes() {
        return DiskVolume.sumOverHealthyDevices(
                volumes, volume -> volume.getDevice().getMaxUnwrittenBytes());
    }

    /** Returns whether any slot is allocated. Thread-safe. */
    public boolean hasSlots() {
        return !segmentsById.isEmpty();
    }

    private static Failure createReadFailure(Failure.Kind kind, String reason) {
        return new Failure(kind, "Cannot read a chunk from disk: " + reason);
    }

    @Override
    public void free(long address, int capacity) {
        DiskAddress slot = DiskAddress.decode(address);
        DiskSegment segment = getSegment(slot);
        DiskVolume volume = getVolume(segment);
        volume.writeBack.removeSlot(segment, slot);
        pins.freeSlot(address, capacity);
        writer.addSlotBytes(volume, -capacity);
    }

    @Override
    public boolean restore(long address, int capacity) {
        DiskAddress slot = DiskAddress.decode(address);
        DiskSegment segment = segmentsById.get(slot.segmentId());
        if (segment == null || !segment.directory.restoreRange(segment, slot.offset(), slot.length())) {
            return false;
        }
        writer.addSlotBytes(getVolume(segment), capacity);
        return true;
    }

    @Override
    public void finishRestore() {
        volumes.forEach(DiskVolume::startMaintenance);
    }

    @Override
    public long getAvailableBytes() {
        return writer.getAvailableBytes(DiskSpace::getAvailableBytes);
    }

    @Override
    public long getLendableBytes() {
        return writer.getAvailableBytes(DiskSpace::getLendableBytes);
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

    /** Returns the cause for each directory that is skipped after an error other than lack of space. Thread-safe. */
    public Map<Path, String> getFailureReasons() {
        Map<Path, String> reasons = new LinkedHashMap<>();
        for (DiskVolume volume : volumes) {
            if (volume.getState() == DiskVolume.State.FAILED) {
                reasons.put(volume.directory.path, volume.getFailureReason());
            }
        }
        return reasons;
    }

    /** Thread-safe. */
    public List<Path> listFailedDirectories() {
        return List.copyOf(getFailureReasons().keySet());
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

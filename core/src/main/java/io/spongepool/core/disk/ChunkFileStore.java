package io.spongepool.core.disk;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles;
import io.spongepool.core.port.ChunkFiles.Range;
import io.spongepool.core.port.DiscardableStore;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.EventLog;
import io.spongepool.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Slots in append-only chunk files of several directories, and in their page cache. See journal/design/pool-memory.md. */
public final class ChunkFileStore implements DiskStore {
    private static final long TICK_NANOS = 250 * Durations.MILLISECOND;

    /** The tick of an empty store, the interval of the slower periodic work, and the most that a pause counts. */
    private static final long PASS_NANOS = Durations.SECOND;

    private static final long MAX_ACTIVATED_BYTES_PER_PASS = 1L << 30;

    /** Other jobs' buffered writes show only when they reach the disk, so a writer counts for several delays. */
    private static final int WRITER_EXPIRY_DELAY_COUNT = 10;

    private final DiskContext context;
    private final WritableDevices writableDevices;
    private final Set<Long> evictingAddresses = new HashSet<>();
    private final Set<Long> nonUrgentEvictionAddresses = new HashSet<>();
    private long lastTickNanos;
    private long lastPassNanos = Durations.NEVER;
    private long tickSequence;
    private boolean idle;

    private volatile boolean hasSlots;

    public ChunkFileStore(
            List<? extends ChunkFiles> directories,
            DiskSettings settings,
            Scheduler scheduler,
            RandomGenerator random,
            EventLog eventLog) {
        context = new DiskContext(settings, scheduler, random, eventLog);
        writableDevices = new WritableDevices(context);
        directories.forEach(files -> context.volumes.add(new Volume(context, files)));
        hasSlots = !context.chunkFilesById.isEmpty();
    }

    /** Returns the cause for each directory that is skipped after an error other than lack of space. Thread-safe. */
    public Map<String, String> getFailureReasons() {
        return context.getFailureReasons();
    }

    /** Returns the directories whose page cache may be trusted with bytes that are not on the device yet. */
    public List<String> listTrustedDirectories() {
        return listTrustedVolumes().stream()
                .map(volume -> volume.files.getName())
                .toList();
    }

    /** Returns those of the directories with {@code names} in which tasks should create their files. */
    public List<String> selectTaskDirectories(Set<String> names) {
        List<Volume> candidates = context.volumes.stream()
                .filter(volume -> names.contains(volume.files.getName()))
                .toList();
        return TaskVolumes.selectVolumes(candidates).stream()
                .map(volume -> volume.files.getName())
                .toList();
    }

    /** Records that a file which the store does not own could not be written to the device of a directory. */
    public void reportWriteBackFailure(String directoryName, String message) {
        context.volumes.stream()
                .filter(volume -> volume.files.getName().equals(directoryName))
                .forEach(volume -> volume.recordWriteBackFailure(new Failure(Failure.Kind.UNAVAILABLE, message)));
    }

    /** Thread-safe. */
    public boolean hasSlots() {
        return hasSlots;
    }

    /** Gives the store memory in which to keep pooled slots if the kernel evicts them from the page cache. */
    public void setDiscardableStore(DiscardableStore store) {
        context.discardableCache.setStore(store);
    }

    @Override
    public void setListener(Listener listener) {
        context.setListener(listener);
    }

    @Override
    public void write(Payload data, long streamId, Callback<Long> callback) {
        submitWrite(data, streamId, SlotWriter.Mode.BUFFERED, callback);
    }

    @Override
    public void writeDirectly(Payload data, long streamId, Callback<Long> callback) {
        submitWrite(data, streamId, SlotWriter.Mode.DIRECT, callback);
    }

    @Override
    public void writeUrgently(Payload data, long streamId, Callback<Long> callback) {
        submitWrite(data, streamId, SlotWriter.Mode.URGENT, callback);
    }

    @Override
    public List<UnwrittenTail> listUnwrittenTails() {
        List<UnwrittenTail> tails = new ArrayList<>();
        context.chunkFilesById
                .values()
                .forEach(chunkFile -> chunkFile.findUnwrittenTail().ifPresent(tails::add));
        Collections.reverse(tails);
        return tails;
    }

    @Override
    public void deferHoles(long address) {
        ChunkFile chunkFile = context.getChunkFile(DiskAddress.decode(address));
        context.writer.sealChunkFile(chunkFile);
        chunkFile.volume.releaser.deferHoles(chunkFile);
    }

    /** One turn is in the device while the next accumulates. Such a queue would delay other jobs' syncs. */
    @Override
    public long getDirectWindowBytes() {
        return isContended() && sumOverHealthyDevices(device -> device.monitor.hasForeignSyncs() ? 1 : 0) == 0
                ? writableDevices.sumOverDevices(device -> 2L * device.getTurnBytes())
                : 0;
    }

    private void submitWrite(Payload data, long streamId, SlotWriter.Mode mode, Callback<Long> callback) {
        Objects.checkIndex(data.length(), CoreSettings.MAX_CHUNK_BYTES + 1);
        if (idle) {
            hasSlots = true;
            scheduleTick(false);
        }
        context.writer.submitWrite(data, streamId, mode, callback);
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        context.reader.readSlot(address, offset, length, true, callback);
    }

    @Override
    public void readCached(long address, int offset, int length, Callback<Payload> callback) {
        context.reader.readSlot(address, offset, length, false, callback);
    }

    @Override
    public void readFromDevice(long address, int length, Callback<Optional<Payload>> callback) {
        context.reader.readFromDevice(address, length, callback);
    }

    @Override
    public void announceReads(List<Long> addresses, long readerId, long rank) {
        context.preloader.startAnnouncement();
        for (long address : addresses) {
            DiskAddress slot = DiskAddress.decode(address);
            context.preloader.addSlot(context.getChunkFile(slot), slot.toRange(), readerId, rank);
        }
    }

    @Override
    public boolean isAnnounced(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        return context.preloader.isAnnounced(context.getChunkFile(slot), slot.toRange());
    }

    @Override
    public boolean isPreloaded(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        return context.preloader.isLoaded(context.getChunkFile(slot), slot.toRange());
    }

    @Override
    public void cancelOptionalRead(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        context.preloader.cancelOptionalSlot(context.getChunkFile(slot), slot.toRange());
    }

    @Override
    public void waitForAnnouncedLoad(long address, Runnable waiter) {
        DiskAddress slot = DiskAddress.decode(address);
        context.preloader.waitForLoad(context.getChunkFile(slot), slot.toRange(), waiter);
    }

    @Override
    public long getCommittedCacheBytes() {
        return context.readCacheBudget.getCommittedBytes();
    }

    @Override
    public long getDiscardableBytes() {
        return context.discardableCache.getBytes();
    }

    @Override
    public long getPreloadLimitBytes() {
        return context.preloader.getLimitBytes();
    }

    @Override
    public boolean isKeptInCache(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.getChunkFile(slot);
        return chunkFile.pooledRanges.overlaps(slot.toRange())
                || context.readAhead.isRetained(chunkFile, slot.toRange());
    }

    @Override
    public void evict(long address, boolean urgent, Runnable onComplete) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.getChunkFile(slot);
        Range range = slot.toRange();
        if (!urgent) {
            nonUrgentEvictionAddresses.add(address);
        }
        evictingAddresses.add(address);
        context.discardableCache.removeSlot(address);
        chunkFile.volume.writeBack.waitForSlot(chunkFile, range, urgent, written -> {
            evictingAddresses.remove(address);
            boolean urgentDrop = !nonUrgentEvictionAddresses.remove(address);
            markEvicted(chunkFile, range);
            // An unconfirmed page stays, and is dropped by a repeat once the device has confirmed it.
            if (chunkFile.liveRanges.contains(range)) {
                context.dropper.evictRange(chunkFile, range, urgentDrop, onComplete);
            } else {
                onComplete.run();
            }
        });
    }

    @Override
    public void expediteEviction(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.getChunkFile(slot);
        nonUrgentEvictionAddresses.remove(address);
        chunkFile.volume.writeBack.expediteSlot(chunkFile, slot.toRange());
    }

    @Override
    public void findEvictedSlots(List<Long> addresses, Consumer<List<Long>> callback) {
        Map<ChunkFile, List<DiskAddress>> slotsByChunkFile = new LinkedHashMap<>();
        for (long address : addresses) {
            DiskAddress slot = DiskAddress.decode(address);
            slotsByChunkFile
                    .computeIfAbsent(context.getChunkFile(slot), unused -> new ArrayList<>())
                    .add(slot);
        }
        List<Long> evictedAddresses = new ArrayList<>();
        Set<ChunkFile> pendingChunkFiles = new HashSet<>(slotsByChunkFile.keySet());
        Consumer<ChunkFile> finishChunkFile = chunkFile -> {
            if (pendingChunkFiles.remove(chunkFile) && pendingChunkFiles.isEmpty()) {
                callback.accept(evictedAddresses);
            }
        };
        if (addresses.isEmpty()) {
            context.scheduler.schedule(0, () -> callback.accept(evictedAddresses));
        }
        slotsByChunkFile.forEach((chunkFile, slots) -> ResidencyCheck.findEvictedSlots(
                chunkFile,
                slots.stream().map(DiskAddress::toRange).toList(),
                Callback.of(
                        evicted -> {
                            for (int index = 0; index < slots.size(); index++) {
                                if (!updatePooledSlot(
                                        chunkFile, slots.get(index).toRange(), !evicted.get(index))) {
                                    evictedAddresses.add(slots.get(index).encode());
                                }
                            }
                            finishChunkFile.accept(chunkFile);
                        },
                        failure -> finishChunkFile.accept(chunkFile))));
    }

    /** Returns whether the slot is still in memory. */
    private boolean updatePooledSlot(ChunkFile chunkFile, Range slot, boolean pagesResident) {
        long address = chunkFile.getAddress(slot);
        // The slot may have started to leave the pool during the check.
        boolean pooled = chunkFile.pooledRanges.contains(slot)
                && !context.reader.isFreed(address)
                && !evictingAddresses.contains(address);
        if (pooled ? context.discardableCache.updateSlot(chunkFile, slot, pagesResident) : pagesResident) {
            return true;
        }
        markEvicted(chunkFile, slot);
        context.preloader.onEviction(chunkFile, slot);
        if (!context.preloader.isAnnounced(chunkFile, slot)) {
            // Its other pages may still be cached, and no reclaim would drop them later.
            context.dropper.evictRange(chunkFile, slot, false, () -> {});
        }
        return false;
    }

    @Override
    public boolean isCached(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.getChunkFile(slot);
        boolean cached = chunkFile.located && chunkFile.volume.files.isResident(chunkFile.id, slot.offset());
        if (cached) {
            chunkFile.pooledRanges.add(slot.toRange());
        }
        return cached;
    }

    @Override
    public boolean isInFailedDirectory(long address) {
        ChunkFile chunkFile = context.getChunkFile(DiskAddress.decode(address));
        return !chunkFile.located || chunkFile.volume.getState() == Volume.State.FAILED;
    }

    @Override
    public void setCacheLimits(long writeBackThresholdBytes, long readAheadBytes, long spareBytes) {
        context.writeBackThresholdBytes = writeBackThresholdBytes;
        context.readCacheBudget.setLimits(readAheadBytes, spareBytes);
        if (context.getUnwrittenBytes() > writeBackThresholdBytes) {
            context.dispatchAllDevices();
        }
    }

    @Override
    public void setReadAheadLimit(long bytes) {
        context.readCacheBudget.setHardLimit(bytes);
    }

    @Override
    public long getReadAheadBytes() {
        return context.readAhead.getCachedBytes() + context.preloader.getBytes();
    }

    /** Sets the bytes of the disk mirror that count against the size cap. */
    public void setMirrorBytes(long bytes) {
        context.writer.setMirrorBytes(bytes);
    }

    /** Makes refusals wait for a sample that shows the deletion of {@code bytes} in the node's other files. */
    public void expectFreedBytes(long bytes) {
        context.spacesById.values().forEach(space -> space.recordDelete(bytes));
    }

    /** Returns the part of the size cap that no file occupies, or minus the excess. */
    public long getBytesBelowCap() {
        return context.writer.getUnoccupiedBytes();
    }

    @Override
    public void setExternalBytes(long bytes) {
        context.writer.setExternalBytes(bytes);
        context.spacesById.values().forEach(space -> space.setExternalBytes(bytes));
        context.devicesById.values().forEach(device -> device.monitor.setTaskBytes(bytes));
    }

    @Override
    public void free(long address, int capacity) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.getChunkFile(slot);
        if (!chunkFile.liveRanges.contains(slot.toRange()) || context.reader.isFreed(address)) {
            throw new IllegalStateException(slot + " is already free");
        }
        chunkFile.addSlotBytes(-slot.length());
        chunkFile.volume.writeBack.removeSlot(chunkFile, slot.toRange());
        context.reader.freeWhenUnpinned(address);
    }

    @Override
    public void freeLentSlot(long address, int capacity) {
        context.getChunkFile(DiskAddress.decode(address)).lent = true;
        free(address, capacity);
    }

    /** The slots of a missing file are kept, and reported as unreliable. */
    @Override
    public boolean restore(long address, int capacity) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.locator.restoreChunkFile(slot.chunkFileId());
        if (chunkFile == null || !chunkFile.freedRanges.contains(slot.toRange())) {
            return false;
        }
        chunkFile.restoreSlot(slot.toRange());
        return true;
    }

    @Override
    public void finishRestore() {
        context.locator.finishRestore();
        context.volumes.forEach(Volume::finishRestore);
        lastTickNanos = context.getNanos();
        if (!context.volumes.isEmpty()) {
            runTick();
        }
    }

    @Override
    public long getFreedPoolBytes() {
        return context.freedPoolBytes;
    }

    @Override
    public long getPaddingBytes(boolean lent) {
        long bytes = 0;
        for (Volume volume : context.volumes) {
            bytes += volume.releaser.getPaddingBytes(lent);
        }
        return bytes;
    }

    @Override
    public long getFreedLentBytes() {
        return context.freedLentBytes;
    }

    @Override
    public long getUnwrittenBytes() {
        return context.getUnwrittenBytes();
    }

    @Override
    public long getUndroppedBytes() {
        return context.dropper.getUndroppedBytes();
    }

    @Override
    public long getDroppableBytes() {
        return context.dropper.getDroppableBytes();
    }

    @Override
    public long getMaxUnwrittenBytes() {
        // The kernel starts to throttle midway between the limit and its half.
        return writableDevices.sumOverDevices(device -> Math.min(device.getDirtyLimitBytes(), 1L << 50) / 4 * 3);
    }

    @Override
    public long getAvailableBytes() {
        return computeRoomBytes(FileSystemSpace::getAvailableBytes);
    }

    @Override
    public long getFileSystemBytes() {
        return TaskVolumes.selectVolumes(listTrustedVolumes()).stream()
                .map(volume -> volume.space)
                .distinct()
                .mapToLong(FileSystemSpace::getAvailableBytes)
                .sum();
    }

    @Override
    public long getLendableBytes() {
        return computeRoomBytes(FileSystemSpace::getLendableBytes);
    }

    @Override
    public long getMaxAvailableBytes() {
        return computeRoomBytes(FileSystemSpace::getMaxAvailableBytes);
    }

    @Override
    public long getMaxLendableBytes() {
        return computeRoomBytes(FileSystemSpace::getMaxLendableBytes);
    }

    @Override
    public long getWriteBytesPerSecond() {
        return Math.max(1, writableDevices.sumOverDevices(DeviceScheduler::getWriteBytesPerSecond));
    }

    @Override
    public long getWritableBytesIn(long nanos) {
        return writableDevices.getBytesIn(nanos);
    }

    @Override
    public int countFailedDirectories() {
        return context.getFailureReasons().size();
    }

    /** Returns whether other jobs use at least half of the healthy devices. */
    @Override
    public boolean isContended() {
        long contendedCount = sumOverHealthyDevices(device -> device.monitor.isContended() ? 1 : 0);
        return contendedCount > 0 && 2 * contendedCount >= sumOverHealthyDevices(device -> 1);
    }

    @Override
    public boolean hasOtherWriters() {
        long startNanos = context.getNanos()
                - WRITER_EXPIRY_DELAY_COUNT * context.settings.writeBackDelay().toNanos();
        return sumOverHealthyDevices(device -> device.monitor.getLastForeignWriteNanos() > startNanos ? 1 : 0) > 0;
    }

    private void markEvicted(ChunkFile chunkFile, Range slot) {
        context.discardableCache.removeSlot(chunkFile.getAddress(slot));
        chunkFile.pooledRanges.remove(slot);
        chunkFile.inactiveRanges.remove(slot);
    }

    private void runTick() {
        long nowNanos = context.getNanos();
        long elapsedNanos = Math.min(nowNanos - lastTickNanos, PASS_NANOS);
        lastTickNanos = nowNanos;
        context.volumes.forEach(volume -> volume.onTick(elapsedNanos));
        context.writer.onTick();
        commitUncertainSpaces(FileSystemSpace::getAvailableBytes, FileSystemSpace::getMaxAvailableBytes);
        commitUncertainSpaces(FileSystemSpace::getLendableBytes, FileSystemSpace::getMaxLendableBytes);
        context.readAhead.onTick();
        context.preloader.onTick();
        context.dispatchAllDevices();
        if (nowNanos - lastPassNanos >= PASS_NANOS) {
            lastPassNanos = nowNanos;
            context.volumes.forEach(volume -> volume.releaser.runPass());
            context.dropper.repeatDrops();
            activatePooledRanges();
        }
        hasSlots = !context.chunkFilesById.isEmpty();
        scheduleTick(context.chunkFilesById.isEmpty());
    }

    private void scheduleTick(boolean newIdle) {
        idle = newIdle;
        long sequence = ++tickSequence;
        context.scheduler.schedule(idle ? PASS_NANOS : TICK_NANOS, () -> {
            if (sequence == tickSequence) {
                runTick();
            }
        });
    }

    /** Pages that were only written are the first that another job's scan pushes out. */
    private void activatePooledRanges() {
        if (sumOverHealthyDevices(device -> device.monitor.isContended() ? 1 : 0) == 0) {
            return;
        }
        long bytes = 0;
        for (ChunkFile chunkFile : context.chunkFilesById.values()) {
            if (bytes < MAX_ACTIVATED_BYTES_PER_PASS && chunkFile.volume.isHealthy()) {
                bytes += chunkFile.inactiveRanges.getByteCount();
                chunkFile
                        .inactiveRanges
                        .takeRanges()
                        .forEach(range -> chunkFile.volume.files.activate(chunkFile.id, range));
            }
        }
    }

    private void commitUncertainSpaces(
            ToLongFunction<FileSystemSpace> minBytes, ToLongFunction<FileSystemSpace> maxBytes) {
        if (context.spacesById.values().stream()
                .noneMatch(space -> Volume.isAnyHealthy(space.volumes)
                        && minBytes.applyAsLong(space) >= CoreSettings.MAX_CHUNK_BYTES)) {
            context.spacesById.values().stream()
                    .filter(space -> maxBytes.applyAsLong(space) > minBytes.applyAsLong(space))
                    .forEach(FileSystemSpace::requestCommit);
        }
    }

    private List<Volume> listTrustedVolumes() {
        return context.volumes.stream()
                .filter(volume -> volume.isHealthy() && !volume.isWriteThrough())
                .toList();
    }

    private long computeRoomBytes(ToLongFunction<FileSystemSpace> spaceBytes) {
        long bytes = Math.min(sumOverHealthySpaces(spaceBytes), context.writer.getUnallocatedBytes());
        return Math.max(0, bytes - context.writer.getDeferredBytes());
    }

    private long sumOverHealthyDevices(ToLongFunction<DeviceScheduler> value) {
        long sum = 0;
        for (DeviceScheduler device : context.devicesById.values()) {
            sum += Volume.isAnyHealthy(device.volumes) ? value.applyAsLong(device) : 0;
        }
        return sum;
    }

    /** A slot cannot span file systems, so the room for the last slot counts on only one of them. */
    private long sumOverHealthySpaces(ToLongFunction<FileSystemSpace> spaceBytes) {
        long sum = 0;
        long maxRemainderBytes = 0;
        for (FileSystemSpace space : context.spacesById.values()) {
            long bytes = Volume.isAnyHealthy(space.volumes) ? spaceBytes.applyAsLong(space) : 0;
            long remainderBytes = Math.min(bytes, context.writer.getMaxSlotBytes());
            sum += bytes - remainderBytes;
            maxRemainderBytes = Math.max(maxRemainderBytes, remainderBytes);
        }
        return sum + maxRemainderBytes;
    }
}

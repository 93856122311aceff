package io.spongepool.node.storage.disk;

import java.io.IOException;
import java.nio.file.FileStore;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The space of one file system, which several directories may share. Thread-safe. */
final class DiskSpace {
    /** The capacities of the slots on this file system, those being written included. */
    final AtomicLong slotBytes = new AtomicLong();

    private final Set<DiskDirectory> directories = ConcurrentHashMap.newKeySet();
    private final DiskSettings settings;
    private volatile long capacityBytes;
    private volatile long lendableCapacityBytes;

    DiskSpace(DiskSettings settings) {
        this.settings = settings;
    }

    long getAvailableBytes() {
        return Math.max(0, capacityBytes - slotBytes.get());
    }

    long getLendableBytes() {
        return Math.max(0, lendableCapacityBytes - slotBytes.get());
    }

    /** Measures the free space through {@code directory}, whose files count as the node's from now on. */
    synchronized void sampleSpace(DiskDirectory directory, FileStore fileStore) throws IOException {
        directories.add(directory);
        // Files grow and shrink during the call, and the smaller sum never overstates the capacity.
        long occupiedBytes = sumOccupiedBytes();
        long usableBytes = fileStore.getUsableSpace();
        long freeBytes = usableBytes + Math.min(occupiedBytes, sumOccupiedBytes());
        // As in df, the blocks that are reserved for root are not part of the size.
        long sizeBytes = fileStore.getTotalSpace() - fileStore.getUnallocatedSpace() + usableBytes;
        long unlentBytes = sizeBytes / 100 * (100 - settings.maxUsagePercent());
        capacityBytes = freeBytes - settings.reserveBytes();
        lendableCapacityBytes = freeBytes - Math.max(settings.reserveBytes(), unlentBytes);
    }

    void removeDirectory(DiskDirectory directory) {
        directories.remove(directory);
    }

    private long sumOccupiedBytes() {
        return directories.stream().mapToLong(DiskDirectory::getOccupiedBytes).sum();
    }
}

package io.spongepool.node.storage.disk;

import io.spongepool.node.os.BlockDevices;
import io.spongepool.node.os.Mount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** What the volumes of a store share: file systems, devices and the size cap. Thread-safe. */
final class SharedDisks {
    /** Bounds the wait for another volume, which may hang. */
    private static final int RELEASE_TIMEOUT_SECONDS = 1;

    final DiskSettings settings;
    final MountGuard mountGuard;

    private final List<DiskVolume> volumes = new CopyOnWriteArrayList<>();
    private final Map<String, DiskSpace> spacesById = new ConcurrentHashMap<>();
    private final Map<String, DiskDevice> devicesById = new ConcurrentHashMap<>();
    private final AtomicLong writingBytes = new AtomicLong();

    SharedDisks(DiskSettings settings, MountGuard mountGuard) {
        this.settings = settings;
        this.mountGuard = mountGuard;
    }

    void addVolume(DiskVolume volume) {
        volumes.add(volume);
    }

    DiskSpace getSpace(Mount mount) {
        return spacesById.computeIfAbsent(mount.getSpaceId(), unused -> new DiskSpace(settings));
    }

    DiskDevice getDevice(Mount mount) throws IOException {
        Optional<Path> device = BlockDevices.findDevice(mount);
        if (device.isEmpty()) {
            return devicesById.computeIfAbsent(mount.getSpaceId(), unused -> new DiskDevice(null, null));
        }
        Path disk = BlockDevices.findUnderlyingDisk(device.get());
        Path topDevice = BlockDevices.resolvePartition(device.get());
        return devicesById.computeIfAbsent(
                disk.toString(), unused -> new DiskDevice(disk.resolve("stat"), topDevice.resolve("bdi/max_bytes")));
    }

    int countDevices() {
        return devicesById.size();
    }

    /** Returns the part of the size cap that the files do not occupy. It is negative while they would exceed it. */
    long getUnoccupiedBytes() {
        long occupiedBytes = writingBytes.get();
        for (DiskVolume volume : volumes) {
            occupiedBytes += volume.directory.getOccupiedBytes();
        }
        return settings.maxBytes() - occupiedBytes;
    }

    /** Freed slots count as available at once, so a write near the cap must first return their space. It blocks. */
    void beginWrite(int length) {
        writingBytes.addAndGet(length);
        if (getUnoccupiedBytes() < 0) {
            CompletableFuture.allOf(volumes.stream()
                            .filter(volume ->
                                    volume.getState() != DiskVolume.State.FAILED && volume.directory.hasFreedRanges())
                            .map(DiskVolume::startRelease)
                            .toArray(CompletableFuture<?>[]::new))
                    .completeOnTimeout(null, RELEASE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        }
    }

    void endWrite(int length) {
        writingBytes.addAndGet(-length);
    }
}

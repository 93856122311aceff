package io.spongepool.node.storage.disk;

import io.spongepool.node.storage.DirectoryInUseException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Bounds the time for which hung disks delay the start, so that a restart stays within the 30 s that tasks wait. */
final class VolumeStartup {
    private VolumeStartup() {}

    static void waitForVolumes(List<DiskVolume> volumes, Duration ioTimeout) throws IOException {
        // The chunks of a directory that is scanned later are lost, whereas one that is locked later only idles.
        waitForAll(volumes, volume -> volume.scanned, ioTimeout.dividedBy(2));
        waitForAll(
                volumes.stream().filter(volume -> volume.scanned.isDone()).toList(),
                volume -> volume.attached,
                ioTimeout.dividedBy(6));
        Set<Path> realPaths = new HashSet<>();
        for (DiskVolume volume : volumes) {
            Path realPath = volume.getRealPath();
            if (realPath != null && !realPaths.add(realPath)) {
                throw new IOException("Disk directory " + volume.directory.path + " is listed more than once");
            }
        }
        for (DiskVolume volume : volumes) {
            Optional<IOException> failure =
                    volume.attached.getNow(Optional.of(new IOException("The disk did not answer at start-up")));
            if (failure.isPresent() && failure.get() instanceof DirectoryInUseException) {
                throw failure.get();
            }
            failure.ifPresent(volume::recordFailure);
        }
    }

    private static void waitForAll(
            List<DiskVolume> volumes, Function<DiskVolume, CompletableFuture<?>> step, Duration timeout) {
        CompletableFuture.allOf(volumes.stream().map(step).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}

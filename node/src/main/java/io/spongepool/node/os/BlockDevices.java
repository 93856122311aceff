package io.spongepool.node.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds block devices in sysfs. */
public final class BlockDevices {
    private BlockDevices() {}

    /** Returns the sysfs directory of the mount's device. overlayfs, tmpfs and ZFS have none. */
    public static Optional<Path> findDevice(Mount mount) throws IOException {
        Path device = Path.of("/sys/dev/block", mount.deviceNumber());
        Path source = Mount.decodePath(mount.source());
        if (!Files.exists(device) && mount.source().startsWith("/dev/") && Files.exists(source)) {
            // btrfs has an anonymous device number.
            device = Path.of(
                    "/sys/class/block", String.valueOf(source.toRealPath().getFileName()));
        }
        return Files.exists(device) ? Optional.of(device.toRealPath()) : Optional.empty();
    }

    public static Path resolvePartition(Path device) throws IOException {
        return Files.exists(device.resolve("partition")) ? device.resolve("..").toRealPath() : device;
    }

    /**
     * Descends through partitions, logical volumes and encryption to the disk on which their siblings compete. It stops
     * above several disks, because mirrors and parity there would count this node's writes twice.
     */
    public static Path findUnderlyingDisk(Path device) throws IOException {
        Path whole = resolvePartition(device);
        Path slaves = whole.resolve("slaves");
        if (!Files.isDirectory(slaves)) {
            return whole;
        }
        List<Path> lowerDevices;
        try (Stream<Path> entries = Files.list(slaves)) {
            lowerDevices = entries.toList();
        }
        return lowerDevices.size() == 1 ? findUnderlyingDisk(lowerDevices.get(0).toRealPath()) : whole;
    }
}

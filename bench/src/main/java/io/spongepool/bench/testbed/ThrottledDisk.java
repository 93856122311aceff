package io.spongepool.bench.testbed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file system on its own loop device, with kernel-enforced read and write rates. */
final class ThrottledDisk {
    /** A rule in a child cgroup would miss buffered writeback. */
    private static final Path ROOT_GROUP = Path.of("/sys/fs/cgroup/blkio");

    /** 128 KiB. The 2.5 MiB that a loop device can default to thrash a scaled page cache during a merge. */
    private static final int READ_AHEAD_SECTORS = 256;

    private ThrottledDisk() {}

    static boolean isSupported() {
        return Files.isWritable(ROOT_GROUP.resolve("blkio.throttle.write_bps_device"))
                && Files.isWritable(Path.of("/dev/loop-control"))
                && TestbedCommands.tryScript("command -v mkfs.ext4 && unshare --mount true");
    }

    /** Synchronized, since concurrent calls compete for the same free device. */
    private static synchronized String attachLoopDevice(Path image) throws IOException {
        return TestbedCommands.runCommand("losetup --find --show --direct-io=on", image);
    }

    static void mountDisk(Path directory, long sizeBytes, long bytesPerSecond, Cleanup cleanup) throws IOException {
        Path image = Path.of(directory + ".img");
        TestbedCommands.runCommand("truncate --size", sizeBytes / 4096 * 4096, image);
        String device = attachLoopDevice(image);
        cleanup.defer(() -> TestbedCommands.runCommand("losetup --detach", device));
        Files.delete(image);
        TestbedCommands.runCommand("blockdev --setra", READ_AHEAD_SECTORS, device);
        TestbedCommands.runCommand("mkfs.ext4 -q -m 0 -O ^has_journal -E nodiscard,lazy_itable_init=1", device);
        TestbedCommands.runCommand("mount -o noatime,noinit_itable", device, directory);
        cleanup.defer(() -> TestbedCommands.runCommand("umount --lazy", directory));
        String number = Files.readAllLines(Path.of("/sys/block")
                        .resolve(Path.of(device).getFileName())
                        .resolve("dev"))
                .get(0);
        for (String direction : List.of("read", "write")) {
            Path rule = ROOT_GROUP.resolve("blkio.throttle." + direction + "_bps_device");
            Files.writeString(rule, number + " " + bytesPerSecond);
            cleanup.defer(() -> Files.writeString(rule, number + " 0"));
        }
    }
}

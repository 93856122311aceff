package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTest {
    private static final List<String> MOUNT_INFO = List.of(
            "40 22 0:35 /a /data/disk\\0401 rw shared:9 - btrfs /dev/sdb rw,subvol=/a",
            "22 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw",
            "41 22 0:35 /b /data/2 rw - btrfs /dev/sdb rw,subvol=/b",
            "42 22 0:40 / /tank/a rw - zfs tank/a rw",
            "43 22 0:41 / /tank/b rw - zfs tank/b rw",
            "44 22 8:32 / /mnt rw - xfs /dev/sdc rw",
            "45 44 8:48 / /mnt rw - xfs /dev/sdd rw");

    @Test
    void findsTheVisibleMount() {
        assertThat(findMount("/data/20/spill").source()).isEqualTo("/dev/sda1");
        assertThat(findMount("/data/disk 1/spill").mountPoint()).hasToString("/data/disk 1");
        assertThat(findMount("/mnt").source()).isEqualTo("/dev/sdd");
    }

    @Test
    void subvolumesAndDatasetsShareTheirSpace() {
        assertThat(findMount("/data/disk 1").getSpaceId())
                .isEqualTo(findMount("/data/2").getSpaceId());
        assertThat(findMount("/tank/a").getSpaceId())
                .isEqualTo(findMount("/tank/b").getSpaceId())
                .isNotEqualTo(findMount("/data/2").getSpaceId());
    }

    @Test
    void findsTheMountPointThatFstabExpects() {
        List<String> fstab = List.of(
                "# /dev/sdx /data/1/spill ext4 defaults",
                "",
                "LABEL=data1\t/data/1/  xfs  noatime,nofail 0 2",
                "/dev/sda1 / ext4 defaults 0 1",
                "/dev/sda2 none swap sw 0 0",
                "/dev/sdc /data/2 ext4 noauto 0 0");
        assertThat(ConfiguredMounts.parseFstab(fstab)).containsExactly(Path.of("/data/1"), Path.of("/"));
    }

    /** The byte 0xe9 alone is valid neither in ASCII nor in UTF-8. */
    @Test
    void keepsBytesOfMountPointThatLocaleCannotEncode() {
        Mount mount = Mount.parseLine("46 22 0:42 / /donn\u00e9es rw - tmpfs donn\u00e9es rw");

        assertThat(mount.mountPoint().toUri().getRawPath()).isEqualTo("/donn%E9es");
    }

    @Test
    void readsMountPointWithCarriageReturn(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("mountinfo"), "46 22 0:42 / /a\rb rw - tmpfs share rw\n");

        assertThat(Mount.readLines(file).stream().map(Mount::parseLine).map(Mount::mountPoint))
                .containsExactly(Path.of("/a\rb"));
    }

    @Test
    void descendsToTheDiskBelowLogicalVolumesButNotBelowAnArray(@TempDir Path sysfs) throws IOException {
        Path disk = Files.createDirectories(sysfs.toRealPath().resolve("sda"));
        Path partition = Files.createDirectories(disk.resolve("sda2"));
        Files.createFile(partition.resolve("partition"));
        Path volume = createStackedDevice(sysfs, "dm-1", createStackedDevice(sysfs, "dm-0", partition));
        Path array = createStackedDevice(sysfs, "md0", partition, Files.createDirectory(sysfs.resolve("sdb")));

        assertThat(BlockDevices.findUnderlyingDisk(volume)).isEqualTo(disk);
        assertThat(BlockDevices.findUnderlyingDisk(createStackedDevice(sysfs, "dm-2", array)))
                .isEqualTo(array);
    }

    private static Path createStackedDevice(Path sysfs, String name, Path... lowerDevices) throws IOException {
        Path slaves = Files.createDirectories(sysfs.resolve(name).resolve("slaves"));
        for (Path lowerDevice : lowerDevices) {
            Files.createSymbolicLink(slaves.resolve(lowerDevice.getFileName()), lowerDevice);
        }
        return sysfs.resolve(name).toRealPath();
    }

    private static Mount findMount(String path) {
        return Mount.findMount(
                Path.of(path), MOUNT_INFO.stream().map(Mount::parseLine).toList());
    }
}

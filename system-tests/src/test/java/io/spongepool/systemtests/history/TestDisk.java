package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file system on a loop device, which can be made to return real ENOSPC and EIO errors, or to hang. */
final class TestDisk implements AutoCloseable {
    /** A rule in the root cgroup also covers the kernel's write-back threads. */
    private static final Path THROTTLE_FILE = Path.of("/sys/fs/cgroup/blkio/blkio.throttle.write_bps_device");

    private final Path mountPoint;
    private final Path imageFile;
    private final String device;

    private boolean throttled;

    TestDisk(Path mountPoint) throws IOException {
        this(mountPoint, "ext4", "1G");
    }

    /** {@code size} has the syntax of truncate. */
    TestDisk(Path mountPoint, String type, String size) throws IOException {
        Prerequisites.assumeScriptSucceeds("mkfs." + type + " -V; unshare --mount losetup --find");
        this.mountPoint = Files.createDirectories(mountPoint);
        imageFile = Path.of(mountPoint + ".img");
        Commands.runCommand("truncate", "-s", size, imageFile);
        if (type.equals("ext4")) {
            Commands.runCommand("mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_journal_init=1", imageFile);
            Commands.runCommand("mount", "-o", "loop,noinit_itable", imageFile, mountPoint);
        } else {
            Commands.runCommand("mkfs." + type, "-q", imageFile);
            Commands.runCommand("mount", "-o", "loop", imageFile, mountPoint);
        }
        device = Commands.runCommand("findmnt", "-no", "SOURCE", mountPoint).strip();
    }

    Path getDirectory() {
        return mountPoint.resolve("spill");
    }

    long getWrittenBytes() throws IOException {
        return 512 * readStatField(6);
    }

    long getFlushCount() throws IOException {
        return readStatField(15);
    }

    /** {@code index} counts the fields of the kernel's Documentation/block/stat.rst from 0. */
    private long readStatField(int index) throws IOException {
        String[] fields = Files.readString(Path.of("/sys/block", device.substring("/dev/".length()), "stat"))
                .strip()
                .split(" +", -1);
        assumeTrue(index < fields.length, "Needs Linux 5.5");
        return Long.parseLong(fields[index]);
    }

    /** Takes all free space, as another job might. */
    void fillFreeSpace() throws IOException {
        assertThatThrownBy(() -> Commands.runCommand("fallocate", "-l", "1T", mountPoint.resolve("filler")))
                .hasMessageContaining("No space left");
    }

    void releaseFilledSpace() throws IOException {
        Files.delete(mountPoint.resolve("filler"));
    }

    /** Blocks every write to the file system in the kernel, until {@link #resumeWrites}. */
    void blockWrites() throws IOException {
        Commands.runCommand("fsfreeze", "--freeze", mountPoint);
    }

    void resumeWrites() throws IOException {
        Commands.runCommand("fsfreeze", "--unfreeze", mountPoint);
    }

    /** Limits the writes that reach the device, and not those to the page cache. The rate 0 removes the limit. */
    void setWriteRate(long bytesPerSecond) throws IOException {
        assumeTrue(Files.isWritable(THROTTLE_FILE), "Needs the blkio controller of cgroup v1");
        if (!throttled) {
            // Otherwise the image's page cache would hold a second, unthrottled copy of each write.
            Commands.runCommand("losetup", "--direct-io=on", device);
        }
        String deviceNumber = Files.readString(Path.of("/sys/block", device.substring("/dev/".length()), "dev"));
        Files.writeString(THROTTLE_FILE, deviceNumber.strip() + " " + bytesPerSecond);
        throttled = bytesPerSecond > 0;
    }

    /** Writes back the files, and removes them from the page cache. */
    void dropCachedPages() throws IOException {
        Commands.runCommand("sync", "--file-system", mountPoint);
        evictCleanPages(listFiles());
    }

    /** Fails the device, lets it refuse the dirty pages, and removes the files from the page cache. */
    void failDeviceAndDropPages() throws IOException {
        // A failed device cannot list a directory.
        List<String> files = listFiles();
        failDevice();
        assertThatThrownBy(() -> Commands.runCommand("sync", "--file-system", mountPoint))
                .hasMessageContaining("error syncing");
        evictCleanPages(files);
    }

    private List<String> listFiles() throws IOException {
        return Commands.runCommand("find", mountPoint, "-type", "f").lines().toList();
    }

    /** Skips a file that has been deleted meanwhile. */
    private static void evictCleanPages(List<String> files) throws IOException {
        for (String file : files) {
            Commands.runCommand("sh", "-c", "dd if=\"$0\" iflag=nocache count=0 status=none || [ ! -e \"$0\" ]", file);
        }
    }

    /** Shrinks the device to zero sectors, so that every request to it fails. */
    void failDevice() throws IOException {
        Commands.runCommand("truncate", "-s0", imageFile);
        Commands.runCommand("losetup", "--set-capacity", device);
    }

    @Override
    public void close() throws IOException {
        if (throttled) {
            setWriteRate(0);
        }
        if (Files.exists(imageFile)) {
            Commands.runCommand("umount", "--lazy", mountPoint);
            Files.delete(imageFile);
        }
    }
}

package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An ext4 file system on a loop device, which can be made to return real ENOSPC and EIO errors, or to hang. */
final class TestDisk implements AutoCloseable {
    private final Path mountPoint;
    private final Path imageFile;
    private final String device;

    TestDisk(Path mountPoint) throws IOException {
        Prerequisites.assumeScriptSucceeds("mkfs.ext4 -V; unshare --mount losetup --find");
        this.mountPoint = Files.createDirectories(mountPoint);
        imageFile = Path.of(mountPoint + ".img");
        Commands.runCommand("mkfs.ext4", "-q", "-m0", "-b4096", imageFile, "1G");
        Commands.runCommand("mount", "-o", "loop", imageFile, mountPoint);
        device = Commands.runCommand("findmnt", "-no", "SOURCE", mountPoint).strip();
    }

    Path getDirectory() {
        return mountPoint.resolve("spill");
    }

    /** Takes all free space, as another job might. */
    void fillFreeSpace() throws IOException {
        assertThatThrownBy(() -> Commands.runCommand("fallocate", "-l", "2G", mountPoint.resolve("filler")))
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

    /** Shrinks the device to zero sectors, so that every request to it fails. */
    void failDevice() throws IOException {
        Commands.runCommand("truncate", "-s0", imageFile);
        Commands.runCommand("losetup", "--set-capacity", device);
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(imageFile)) {
            Commands.runCommand("umount", "--lazy", mountPoint);
            Files.delete(imageFile);
        }
    }
}

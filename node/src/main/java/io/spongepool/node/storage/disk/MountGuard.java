package io.spongepool.node.storage.disk;

import io.spongepool.node.os.Mount;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps spills off the file system below the mount point of a disk that is not mounted. Thread-safe. */
public final class MountGuard {
    private final Map<Path, Path> mountPointsByDirectory = new ConcurrentHashMap<>();
    private final String remedy;

    /** {@code remedy} tells how to forget {@code knownMountPoints}, which are those of the previous process. */
    public MountGuard(Map<Path, Path> knownMountPoints, String remedy) {
        mountPointsByDirectory.putAll(knownMountPoints);
        this.remedy = remedy;
    }

    /** Returns the mount point on which each directory was last seen, without the root file system. */
    public Map<Path, Path> getMountPoints() {
        return Map.copyOf(mountPointsByDirectory);
    }

    /** Returns the mount of {@code directory}, which need not exist. Throws if a deeper one is expected. */
    Mount checkMounted(Path directory) throws IOException {
        Path realPath = Directories.resolveRealPath(directory);
        Mount mount = Mount.findMount(realPath);
        checkMountPoint(realPath, mount, Mount.findConfiguredMountPoint(realPath), "mount it, or correct /etc/fstab");
        checkMountPoint(
                realPath, mount, Optional.ofNullable(mountPointsByDirectory.get(directory)), "mount it, or " + remedy);
        if (mount.mountPoint().getNameCount() > 0) {
            mountPointsByDirectory.put(directory, mount.mountPoint());
        }
        return mount;
    }

    private static void checkMountPoint(Path realPath, Mount actual, Optional<Path> expected, String advice)
            throws IOException {
        if (expected.isPresent()
                && realPath.startsWith(expected.get())
                && !actual.mountPoint().startsWith(expected.get())) {
            throw new IOException(expected.get() + " is not mounted; " + advice);
        }
    }
}

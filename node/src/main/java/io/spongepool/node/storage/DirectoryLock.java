package io.spongepool.node.storage;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exclusive use of one directory. The kernel releases the lock when the process ends. Thread-safe. */
public final class DirectoryLock implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLock.class);
    public static final String FILE_NAME = "node.lock";

    private record LockedFile(NativeFile file, Object fileKey) {}

    private final Path directory;
    private final Path path;
    private volatile @Nullable LockedFile lockedFile;

    public DirectoryLock(Path directory) {
        this.directory = directory;
        path = directory.resolve(FILE_NAME);
    }

    /** Returns whether any node has used {@code directory}. */
    public static boolean hasLockFile(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    /** Returns the process id of the last node of this user that has locked {@code directory}, or an empty string. */
    public static String readLastProcessId(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return FileModes.isOwnFile(file)
                ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                : "";
    }

    /** Returns whether a running node has locked {@code directory}. Throws unless its lock file is writable. */
    public static boolean isLocked(Path directory) throws IOException {
        try (NativeFile file = NativeFile.open(directory.resolve(FILE_NAME))) {
            return !file.tryLock();
        }
    }

    /**
     * Creates and locks the directory, unless {@link #isIntact} is true.
     *
     * @throws DirectoryInUseException if another node has locked it
     */
    public synchronized void ensureLocked() throws IOException {
        if (isIntact()) {
            return;
        }
        close();
        Directories.createPrivateDirectory(directory);
        NativeFile file = NativeFile.openOrCreate(path);
        try {
            if (!file.tryLock()) {
                throw new DirectoryInUseException(
                        directory,
                        Files.readString(path, StandardCharsets.ISO_8859_1).strip());
            }
            lockedFile = new LockedFile(file, Directories.readFileKey(path));
        } catch (IOException e) {
            file.close();
            throw e;
        }
        try {
            Files.writeString(path, ProcessHandle.current().pid() + "\n");
        } catch (IOException e) {
            // The id only serves an error message, so a full file system must not prevent the lock.
            LOG.debug("Cannot write the process id to {}", path, e);
        }
    }

    public boolean isHeld() {
        return lockedFile != null;
    }

    /** Returns whether the locked file is still in the directory. After a removal or an unmount it is not. */
    public boolean isIntact() {
        LockedFile locked = lockedFile;
        return locked != null && Directories.hasFileKey(path, locked.fileKey());
    }

    /** Throws if the file system has become read-only or has shut down. It causes no I/O. */
    public void checkWritable() throws IOException {
        NativeFile.open(path).close();
    }

    /** Closes the file, which would prevent an unmount. */
    @Override
    public synchronized void close() {
        LockedFile locked = lockedFile;
        lockedFile = null;
        if (locked != null) {
            locked.file().close();
        }
    }
}

package io.spongepool.node.storage.memory;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.ProcessUsers;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.DirectoryLock;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Ensures that only the node's user can change the memory directory, and that the node takes no shared directory. */
public final class MemoryDirectoryAccess {
    private static final int STICKY = 01000;
    private static final int GROUP_OTHER_WRITE = 022;
    private static final int GROUP_OTHER_READ = 044;
    private static final List<String> SYSTEM_DIRECTORIES =
            List.of("/dev/shm", "/run", "/run/shm", "/run/lock", "/tmp", "/var/tmp");

    private MemoryDirectoryAccess() {}

    /** Creates {@code directory}, or checks the existing one. It needs no native library, which may be unpacked there. */
    public static void claimDirectory(Path directory) throws IOException {
        try {
            ensureDirectory(directory);
            int mode = FileModes.getMode(directory);
            if ((mode & GROUP_OTHER_WRITE) != 0) {
                if (!isReservedForNode(directory, mode) || hasEntryOfOtherUser(directory)) {
                    throw new IOException("other users may write " + directory + " (mode " + Integer.toOctalString(mode)
                            + "); name a directory for the node alone, such as " + directory.resolve("spongepool"));
                }
                Files.setAttribute(directory, "unix:mode", FileModes.TRAVERSABLE_DIRECTORY);
                if (hasEntryOfOtherUser(directory)) {
                    Files.setAttribute(directory, "unix:mode", mode);
                    throw new IOException("another user has just created a file in " + directory);
                }
            }
        } catch (IOException e) {
            throw new IOException("memory.directory: " + e.getMessage(), e);
        }
    }

    /** Creates {@code directory} if it is missing. Throws if another user has created it. */
    public static void ensureDirectory(Path directory) throws IOException {
        Directories.checkCreators(directory);
        Directories.createPrivateDirectory(directory);
        // Another user may have created a part of the path meanwhile.
        Directories.checkCreators(directory);
        checkOwner(directory);
    }

    public static void checkOwner(Path directory) throws IOException {
        int ownerId = FileModes.getOwnerId(directory.toRealPath());
        if (ownerId != ProcessUsers.OWN_USER_ID) {
            throw new IOException(directory + " belongs to user " + Integer.toUnsignedString(ownerId)
                    + ", but the node runs as user " + Integer.toUnsignedString(ProcessUsers.OWN_USER_ID)
                    + "; remove it, or choose another directory");
        }
    }

    /** Lets other users enter {@code directory} but not write it. If they may list it, that stays. */
    public static void restoreMode(Path directory) throws IOException {
        checkOwner(directory);
        FileModes.setMode(
                directory, FileModes.TRAVERSABLE_DIRECTORY | (FileModes.getMode(directory) & GROUP_OTHER_READ));
    }

    /** A new tmpfs has mode 1777, also if it was mounted for the node alone. */
    private static boolean isReservedForNode(Path directory, int mode) throws IOException {
        Object fileKey = Directories.readFileKey(directory);
        if (SYSTEM_DIRECTORIES.stream().anyMatch(name -> Directories.hasFileKey(Path.of(name), fileKey))) {
            return false;
        }
        boolean mountPoint = !Files.getAttribute(directory, "unix:dev")
                .equals(Files.getAttribute(directory.resolve(".."), "unix:dev"));
        if (DirectoryLock.hasLockFile(directory)) {
            return mountPoint || (mode & STICKY) == 0;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return mountPoint && entries.findAny().isEmpty();
        }
    }

    private static boolean hasEntryOfOtherUser(Path directory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                if (FileModes.getOwnerId(entry) != ProcessUsers.OWN_USER_ID) {
                    return true;
                }
            }
        }
        return false;
    }
}

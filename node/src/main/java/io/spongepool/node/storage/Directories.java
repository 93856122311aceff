package io.spongepool.node.storage;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.ProcessUsers;
import io.spongepool.node.os.SymbolicLinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Operations on the directories that hold a node's data. */
public final class Directories {
    private static final int OTHER_WRITE = 02;

    /** Unlike the umask, this also limits a default ACL of the parent. */
    private static final FileAttribute<?> PRIVATE_MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private Directories() {}

    /** Creates {@code directory} for this user only, unless it exists. All may traverse the parents that it creates. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = requireNonNull(directory.toAbsolutePath().getParent());
            if (!Files.isDirectory(parent)) {
                createPrivateDirectory(parent);
                Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwxr-xr-x"));
            }
            // Unlike createDirectory, this tolerates another thread that creates it too.
            Files.createDirectories(directory, PRIVATE_MODE);
        }
    }

    /** Creates {@code directory} as private, but not its parent. Returns whether it is one of this user, and no link. */
    public static boolean tryCreateOwnDirectory(Path directory) {
        try {
            if (!Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
                Files.createDirectory(directory, PRIVATE_MODE);
            }
            return FileModes.isOwnDirectory(directory);
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * Throws if a part of {@code path} is in a directory that all may write, such as /dev/shm, and belongs to a user
     * other than this process's and root. That user can replace everything below it.
     */
    public static void checkCreators(Path path) throws IOException {
        for (Path variant : List.of(path.toAbsolutePath(), resolveRealPath(path.toAbsolutePath()))) {
            for (Path entry = variant; entry.getParent() != null; entry = entry.getParent()) {
                if (Files.exists(entry, LinkOption.NOFOLLOW_LINKS)) {
                    checkCreator(entry, entry.getParent());
                }
            }
        }
    }

    private static void checkCreator(Path entry, Path parent) throws IOException {
        int ownerId = FileModes.getOwnerId(entry);
        if (ownerId != 0 && ownerId != ProcessUsers.OWN_USER_ID && (FileModes.getMode(parent) & OTHER_WRITE) != 0) {
            throw new IOException(entry + " belongs to user " + Integer.toUnsignedString(ownerId)
                    + ", and any user may create files in " + parent
                    + "; choose another directory, or remove that one if it is unused");
        }
    }

    /** Returns the file store of {@code directory}. It still answers after the removal of a directory that is no mount point. */
    public static FileStore findLastingFileStore(Path directory) throws IOException {
        FileStore store = Files.getFileStore(directory);
        FileStore parentStore = Files.getFileStore(directory.resolve("..").toRealPath());
        return parentStore.equals(store) ? parentStore : store;
    }

    public static Path findExistingAncestor(Path path) {
        Path parent = path.getParent();
        return Files.exists(path) || parent == null ? path : findExistingAncestor(parent);
    }

    /** Resolves the symbolic links in {@code path}, also those whose targets do not exist. */
    public static Path resolveRealPath(Path path) throws IOException {
        return SymbolicLinks.resolveLinks(path);
    }

    /** Returns the device and inode of the file to which {@code path} leads. */
    public static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    public static boolean hasFileKey(Path path, Object fileKey) {
        try {
            return readFileKey(path).equals(fileKey);
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the numbers of the files in {@code directory} whose names are {@code prefix} and a decimal number. */
    public static List<Long> listFileNumbers(Path directory, String prefix) throws IOException {
        Pattern pattern = Pattern.compile(Pattern.quote(prefix) + "(0|[1-9][0-9]{0,17})");
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> pattern.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(matcher -> Long.valueOf(matcher.group(1)))
                    .toList();
        } catch (UncheckedIOException e) {
            throw new IOException("Cannot list " + directory, e);
        }
    }
}

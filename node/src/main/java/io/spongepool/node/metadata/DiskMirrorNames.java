package io.spongepool.node.metadata;

import io.spongepool.node.os.BootId;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.memory.MirrorDirectory;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the directories of {@link DiskMirror}s. A name has a hash of the boot id and the memory directory, because a mirror is
 * valid for neither another boot nor another node, and the monotonic clock, which orders the mirrors of one boot.
 */
public final class DiskMirrorNames {
    private static final String PREFIX = "disk-mirror-";
    private static final String INCOMPLETE_SUFFIX = ".incomplete";
    private static final Pattern NAME =
            Pattern.compile("(" + PREFIX + "[0-9a-f]{32}-)([0-9]{1,18})(" + Pattern.quote(INCOMPLETE_SUFFIX) + ")?");

    private final String ownPrefix;

    public DiskMirrorNames(Path memoryDirectory) throws IOException {
        ownPrefix = PREFIX + BootId.hashWithPath(memoryDirectory) + "-";
    }

    /** Lists this node's published mirrors of this boot. */
    public List<Path> listMirrors(Path parent) throws IOException {
        List<Path> mirrors = new ArrayList<>();
        for (long micros : Directories.listFileNumbers(parent, ownPrefix)) {
            Path path = parent.resolve(ownPrefix + micros);
            if (FileModes.isOwnDirectory(path)) {
                mirrors.add(path);
            }
        }
        return mirrors;
    }

    public static long getCreationMicros(Path mirror) {
        String name = String.valueOf(mirror.getFileName());
        return Long.parseLong(name.substring(name.lastIndexOf('-') + 1));
    }

    static long getCurrentMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    }

    Path createName(Path parent) {
        return parent.resolve(ownPrefix + getCurrentMicros());
    }

    static Path getIncompletePath(Path publishedPath) {
        return Path.of(publishedPath + INCOMPLETE_SUFFIX);
    }

    /** Deletes the mirrors in {@code parent}, except this boot's from {@code firstKeptMicros} on. */
    void deleteMirrors(Path parent, long firstKeptMicros) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, PREFIX + "*")) {
            for (Path entry : entries) {
                Matcher name = NAME.matcher(entry.getFileName().toString());
                if (name.matches()
                        && (!name.group(1).equals(ownPrefix) || Long.parseLong(name.group(2)) < firstKeptMicros)
                        && FileModes.isOwnDirectory(entry)) {
                    // No start may restore a mirror that has lost some of its files.
                    deleteDirectory(
                            name.group(3) == null
                                    ? Files.move(entry, getIncompletePath(entry), StandardCopyOption.ATOMIC_MOVE)
                                    : entry);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException("Cannot list " + parent, e);
        }
    }

    static void createDirectory(Path path) throws IOException {
        if (!Directories.tryCreateOwnDirectory(path)) {
            throw new IOException("cannot create " + path);
        }
    }

    static void deleteDirectory(Path path) throws IOException {
        for (Path copy : StagingRestorer.listCopies(path)) {
            Files.deleteIfExists(copy);
        }
        MirrorDirectory.deleteFiles(path, Set.of());
        Files.deleteIfExists(path);
    }
}

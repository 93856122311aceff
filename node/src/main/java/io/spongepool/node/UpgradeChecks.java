package io.spongepool.node;

import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.metadata.LogSummary;
import io.spongepool.node.os.Mount;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.DiskQueries;
import io.spongepool.node.storage.disk.DiskDirectories;
import io.spongepool.node.storage.disk.MountGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Infers a change of paths where the previous process has left no {@link PathRecord}, like that of release 0.2.0. */
final class UpgradeChecks {
    /** The operator creates this file in the memory directory to confirm that no setting has changed, or a disk is dead. */
    private static final String CONFIRMATION_FILE_NAME = "confirm-paths";

    private static final int MAX_SEARCH_DEPTH = 6;

    /** A starting node locks its working disk directories within this time after its memory directory. */
    private static final long MAX_LOCK_DELAY_MILLIS = 3000;

    private final Path memoryDirectory;
    private final Path socket;
    private final List<Path> diskDirectories;

    UpgradeChecks(NodeConfig config) {
        memoryDirectory = config.get(Settings.MEMORY_DIRECTORY);
        socket = config.get(Settings.NODE_SOCKET);
        diskDirectories = config.get(Settings.DISK_DIRECTORIES);
    }

    /** Throws if the configured paths lack something that the process of {@code log} must have left there. */
    void checkPaths(LogSummary log, long previousLockMillis) throws IOException {
        Path confirmationFile = memoryDirectory.resolve(CONFIRMATION_FILE_NAME);
        if (Files.deleteIfExists(confirmationFile) || log.isIdle()) {
            return;
        }
        String advice =
                ". If the setting has changed, start the node with the previous value. Otherwise, or if a disk has "
                        + "failed, create the file " + confirmationFile + " and start it again";
        if (log.getSessionCount() > 0 && Files.notExists(socket.resolveSibling(""))) {
            throw new ConfigException(Settings.NODE_SOCKET + ": the directory of " + socket
                    + " does not exist, although " + log.getSessionCount()
                    + " sessions of running tasks have used the node's socket" + advice);
        }
        int missingCount = countMissingSegments();
        if (missingCount > 0 && !hasRelockedDirectory(previousLockMillis)) {
            throw new ConfigException(Settings.DISK_DIRECTORIES + ": no directory has " + missingCount
                    + " of the chunk files that running tasks or other nodes use" + advice);
        }
    }

    /** Lists the directories on any tmpfs whose lock file has the process id of a disk directory's lock file. */
    List<Path> listPreviousMemoryDirectories() throws IOException {
        List<String> processIds =
                DiskQueries.queryPaths(
                                diskDirectories, directory -> List.of(DirectoryLock.readLastProcessId(directory)))
                        .stream()
                        .filter(processId -> !processId.isEmpty())
                        .toList();
        if (processIds.isEmpty()) {
            return List.of();
        }
        List<Mount> mounts = Mount.listMounts();
        List<Path> roots = mounts.stream()
                .filter(mount -> mount.type().equals("tmpfs"))
                .map(Mount::mountPoint)
                .distinct()
                .toList();
        Set<Path> mountPoints =
                Set.copyOf(mounts.stream().map(Mount::mountPoint).toList());
        return DiskQueries.queryPaths(roots, root -> listLockedDirectories(root, mountPoints, processIds));
    }

    /** Searches breadth first, and enters no other mount, which could hang. */
    private static List<Path> listLockedDirectories(Path root, Set<Path> mountPoints, List<String> processIds)
            throws IOException {
        List<Path> matches = new ArrayList<>();
        List<Path> directories = List.of(root);
        for (int depth = 0; depth <= MAX_SEARCH_DEPTH; depth++) {
            List<Path> children = new ArrayList<>();
            for (Path directory : directories) {
                if (DirectoryLock.hasLockFile(directory)
                        && processIds.contains(DirectoryLock.readLastProcessId(directory))) {
                    matches.add(directory);
                }
                children.addAll(listSubdirectories(directory, mountPoints));
            }
            directories = children;
        }
        return matches;
    }

    private static List<Path> listSubdirectories(Path directory, Set<Path> mountPoints) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry ->
                            !mountPoints.contains(entry) && Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            // It is another user's, or was removed meanwhile.
            return List.of();
        }
    }

    /** Returns whether the previous process has recreated or reattached a configured directory, which explains missing files. */
    private boolean hasRelockedDirectory(long previousLockMillis) {
        return previousLockMillis != 0
                && !DiskQueries.filterPaths(
                                diskDirectories,
                                directory -> DirectoryLock.readLastLockMillis(directory) - previousLockMillis
                                        > MAX_LOCK_DELAY_MILLIS)
                        .isEmpty();
    }

    /** Returns 0 if a directory is unmounted, unreadable or hung, because that one may have the files. */
    private int countMissingSegments() throws IOException {
        MountGuard guard = new MountRecord(memoryDirectory).guard;
        List<Set<Long>> listings = DiskQueries.queryPaths(
                diskDirectories, directory -> List.of(DiskDirectories.listSegmentIds(directory, guard)));
        if (listings.size() < diskDirectories.size()) {
            return 0;
        }
        Set<Long> missingIds = LogSummary.readUsedSegmentIds(memoryDirectory);
        listings.forEach(missingIds::removeAll);
        return missingIds.size();
    }
}

package io.spongepool.node;

import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Setting;
import io.spongepool.node.config.Settings;
import io.spongepool.node.metadata.LogSummary;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.DiskQueries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Refuses a change of paths that would cut running tasks off from intact data, before the node deletes anything. */
final class RestartChecks {
    private final NodeConfig config;
    private final Path memoryDirectory;
    private final List<Path> diskDirectories;
    private final Optional<LogSummary> log;

    /** {@code log} is that of the configured memory directory, which this process has locked. */
    RestartChecks(NodeConfig config, Optional<LogSummary> log) {
        this.config = config;
        this.log = log;
        memoryDirectory = config.get(Settings.MEMORY_DIRECTORY);
        diskDirectories = config.get(Settings.DISK_DIRECTORIES);
    }

    /** {@code records} are those that were found at the configured paths. */
    void checkPaths(List<PathRecord> records) throws IOException {
        for (PathRecord record : records) {
            if (log.isPresent() && record.describesLog(log.get())) {
                checkSocket(record, log.get());
                checkDiskDirectories(record, log.get());
                continue;
            }
            Path previous = Path.of(record.memoryDirectory());
            Optional<LogSummary> previousLog = readUnusedLog(previous).filter(record::describesLog);
            if (previousLog.isPresent()) {
                checkMemoryDirectory(previous, previousLog.get());
                record.deleteMemoryFile();
            }
        }
        if (records.isEmpty() && log.isEmpty()) {
            checkUnrecordedMemoryDirectory();
        }
    }

    /**
     * Release 0.2.0 has recorded no paths, but has written its process id to the lock file of each directory. So its
     * memory directory can be recognized if it is the default, or the parent or a sibling of the configured one.
     */
    private void checkUnrecordedMemoryDirectory() throws IOException {
        List<String> processIds =
                DiskQueries.queryPaths(
                                diskDirectories, directory -> List.of(DirectoryLock.readLastProcessId(directory)))
                        .stream()
                        .filter(processId -> !processId.isEmpty())
                        .toList();
        if (processIds.isEmpty()) {
            return;
        }
        Path parent = memoryDirectory.resolveSibling("");
        List<Path> candidates = new ArrayList<>(List.of(Path.of(Settings.MEMORY_DIRECTORY.defaultText()), parent));
        candidates.addAll(DiskQueries.queryPaths(List.of(parent), directory -> {
            try (Stream<Path> entries = Files.list(directory)) {
                return entries.toList();
            }
        }));
        for (Path candidate : candidates) {
            if (processIds.contains(DirectoryLock.readLastProcessId(candidate))) {
                Optional<LogSummary> previousLog = readUnusedLog(candidate);
                if (previousLog.isPresent()) {
                    checkMemoryDirectory(candidate, previousLog.get());
                }
            }
        }
    }

    /** A locked directory is this node's, or that of a running node, whose disks and socket have their own locks. */
    private static Optional<LogSummary> readUnusedLog(Path directory) throws IOException {
        return DirectoryLock.hasLockFile(directory)
                        && FileModes.isOwnDirectory(directory.toRealPath())
                        && !DirectoryLock.isLocked(directory)
                ? LogSummary.read(directory)
                : Optional.empty();
    }

    private static void checkMemoryDirectory(Path previous, LogSummary previousLog) throws ConfigException {
        if (!previousLog.isIdle()) {
            throw createRefusal(Settings.MEMORY_DIRECTORY, "was " + previous, previousLog, "");
        }
    }

    private void checkSocket(PathRecord record, LogSummary summary) throws IOException {
        Path previous = Path.of(record.socket());
        Path socket = config.get(Settings.NODE_SOCKET);
        if (summary.getSessionCount() > 0
                && !Directories.resolveRealPath(previous).equals(Directories.resolveRealPath(socket))) {
            throw createRefusal(Settings.NODE_SOCKET, "was " + previous, summary, "");
        }
    }

    /** A directory may be removed at any time if it is missing, read-only or hung, or if it has only a new name. */
    private void checkDiskDirectories(PathRecord record, LogSummary summary) throws ConfigException {
        List<Path> removed = record.listDiskDirectories().stream()
                .filter(directory -> !diskDirectories.contains(directory))
                .toList();
        if (removed.isEmpty() || summary.isIdle()) {
            return;
        }
        List<Object> fileKeys =
                DiskQueries.queryPaths(diskDirectories, directory -> List.of(Directories.readFileKey(directory)));
        List<Path> working = DiskQueries.queryPaths(
                removed,
                directory -> fileKeys.contains(Directories.readFileKey(directory)) || DirectoryLock.isLocked(directory)
                        ? List.of()
                        : List.of(directory));
        if (!working.isEmpty()) {
            throw createRefusal(
                    Settings.DISK_DIRECTORIES,
                    "included " + working.get(0),
                    summary,
                    ". If its disk has failed, unmount it or rename the directory");
        }
    }

    private static ConfigException createRefusal(Setting<?> setting, String change, LogSummary log, String advice) {
        return new ConfigException(setting + " " + change + " at the previous start, and the node still has "
                + log.getSessionCount() + " sessions of running tasks and " + log.getHeldChunkCount()
                + " chunks of other nodes. Start it with the previous value, let its tasks finish, run 'spongepool "
                + "drain', and then change the setting" + advice);
    }
}

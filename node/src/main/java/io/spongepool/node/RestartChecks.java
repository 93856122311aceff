package io.spongepool.node;

import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Setting;
import io.spongepool.node.config.Settings;
import io.spongepool.node.metadata.LogSummary;
import io.spongepool.node.metadata.MappedMetadataLog;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.DiskQueries;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.node.storage.memory.TmpfsSegmentSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Refuses a restart that would cut running tasks off from intact data, before the node deletes anything. */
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

    void checkRestart() throws IOException {
        checkOverflowLinks();
        List<PathRecord> records = PathRecord.readLocalCopy(config);
        if (records.stream().noneMatch(this::isOfOwnLog)) {
            records = PathRecord.readOtherCopies(config);
        }
        for (PathRecord record : records) {
            if (isOfOwnLog(record)) {
                checkSocket(record, log.orElseThrow());
                checkDiskDirectories(record, log.orElseThrow());
            } else {
                checkMemoryDirectory(record);
            }
        }
    }

    private boolean isOfOwnLog(PathRecord record) {
        return log.isPresent() && record.isFromStart(log.get().getStarted());
    }

    private void checkMemoryDirectory(PathRecord record) throws IOException {
        Path previous = Path.of(record.memoryDirectory());
        // A locked directory is this one, or that of a running node, whose disks and socket have their own locks.
        if (!DirectoryLock.hasLockFile(previous)
                || !FileModes.isOwnDirectory(previous.toRealPath())
                || DirectoryLock.isLocked(previous)) {
            return;
        }
        Optional<LogSummary> previousLog =
                LogSummary.read(previous).filter(summary -> record.isFromStart(summary.getStarted()));
        if (previousLog.isEmpty()) {
            return;
        }
        if (!previousLog.get().isIdle()) {
            throw createRefusal(Settings.MEMORY_DIRECTORY, "was " + previous, previousLog.get(), "");
        }
        record.deleteMemoryFile();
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
        List<Path> removed = record.diskDirectories().stream()
                .map(Path::of)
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

    /** While the tmpfs is full, a file is a link to a disk. A dangling link proves a loss only if that disk is there. */
    private void checkOverflowLinks() throws IOException {
        List<Path> neededFiles = log.isEmpty()
                ? MappedMetadataLog.listPaths(memoryDirectory)
                : log.get().getSessionCount() > 0 ? TmpfsSegmentSource.listPaths(memoryDirectory) : List.of();
        List<Path> targets = new ArrayList<>();
        for (Path file : neededFiles) {
            MemoryDirectory.findOverflowTarget(file)
                    .filter(target -> diskDirectories.contains(target.resolveSibling("")))
                    .ifPresent(targets::add);
        }
        targets.removeAll(DiskQueries.queryPaths(
                targets,
                target -> Files.exists(target)
                                || (Files.notExists(target) && DirectoryLock.hasLockFile(target.resolveSibling("")))
                        ? List.of(target)
                        : List.of()));
        if (!targets.isEmpty()) {
            throw new ConfigException(Settings.DISK_DIRECTORIES + ": " + targets.get(0) + " has a part of "
                    + memoryDirectory
                    + ", but its directory is not available. Mount the disk. If it has failed, remove "
                    + "the directory from the setting, which loses the data of this node's running tasks");
        }
    }

    private static ConfigException createRefusal(Setting<?> setting, String change, LogSummary log, String advice) {
        return new ConfigException(setting + " " + change + " at the previous start, and the node still has "
                + log.getSessionCount() + " sessions of running tasks and " + log.getHeldChunkCount()
                + " chunks of other nodes. Start it with the previous value, let its tasks finish, run 'spongepool "
                + "drain', and then change the setting" + advice);
    }
}

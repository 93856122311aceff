package io.spongepool.node.recovery;

import io.spongepool.core.log.LogRecord;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.metadata.DiskMirrorNames;
import io.spongepool.node.metadata.DiskMirrorRestorer;
import io.spongepool.node.metadata.LogSummary;
import io.spongepool.node.metadata.MappedMetadataLog;
import io.spongepool.node.metadata.MirrorRestorer;
import io.spongepool.node.metadata.StagingRestorer;
import io.spongepool.node.os.BootId;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.DiskQueries;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.node.storage.memory.MirrorDirectory;
import io.spongepool.node.storage.memory.TmpfsStagingFileSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the previous process's log and staging, restores what is missing, and refuses the start while they may be on a missing disk. */
public final class LogLocator {
    private static final Logger LOG = LoggerFactory.getLogger(LogLocator.class);

    private final NodeConfig config;
    private final Path memoryDirectory;
    private final List<Path> diskDirectories;
    private final Path mirrorDirectory;
    private List<PathRecord> records = List.of();

    /** This process must have locked the memory directory. */
    public LogLocator(NodeConfig config, Path mirrorDirectory) {
        this.config = config;
        memoryDirectory = config.get(Settings.MEMORY_DIRECTORY);
        diskDirectories = config.get(Settings.DISK_DIRECTORIES);
        this.mirrorDirectory = mirrorDirectory;
    }

    /** Returns the summary of the log that the core will replay. A refusal has discarded no usable data. */
    public Optional<LogSummary> prepareLog() throws IOException {
        List<Path> missingLogFiles = resolveLinks(MappedMetadataLog.listPaths(memoryDirectory));
        List<Path> missingStagingFiles = resolveLinks(TmpfsStagingFileSource.listPaths(memoryDirectory));
        Optional<LogSummary> log = LogSummary.read(memoryDirectory);
        if (log.isEmpty() || log.get().getSessionCount() > 0) {
            refuseIfAnyMissing(
                    log.isEmpty() ? missingLogFiles : missingStagingFiles, "has a part of " + memoryDirectory);
        }
        records = PathRecord.readLocalCopy(config);
        if (log.isEmpty() || records.isEmpty() || !records.get(0).describesLog(log.get())) {
            records = Stream.concat(records.stream(), PathRecord.readOtherCopies(config).stream())
                    .distinct()
                    .toList();
        }
        String bootId = BootId.readBootId();
        List<PathRecord> ownRecords = records.stream()
                .filter(record ->
                        bootId.equals(record.bootId()) && memoryDirectory.equals(Path.of(record.memoryDirectory())))
                .toList();
        // The copies on the disks, which come last, can be outdated.
        Optional<PathRecord> latestRecord = ownRecords.stream().findFirst();
        // A record of the log's own start vouches for its mirror, whose log then need not be decoded.
        Optional<Path> recordedMirror = log.flatMap(
                        summary -> latestRecord.filter(record -> record.describesLog(summary)))
                .flatMap(PathRecord::findMirrorDirectory);
        Optional<MirrorRestorer> mirror =
                recordedMirror.isPresent() ? Optional.empty() : findCurrentMirror(log, latestRecord);
        Optional<Path> currentMirror = recordedMirror.or(() -> mirror.map(MirrorRestorer::getDirectory));
        boolean mayHaveDiskCopies =
                latestRecord.map(PathRecord::mirrorDirectory).isEmpty();
        if (log.isEmpty()) {
            if (mirror.isPresent()) {
                mirror.get().restoreLog(openMemoryDirectory());
            } else if (mayHaveDiskCopies) {
                refuseIfAnyMissing(
                        new DiskCopies(config).restoreLog(ownRecords), "may have the only copy of the metadata log");
            } else if (!hasIntactLog(latestRecord.orElseThrow())) {
                restoreLogFromDisk(ownRecords);
            }
            log = LogSummary.read(memoryDirectory);
        }
        new RestartChecks(config, log).checkPaths(records);
        if (log.isPresent() && log.get().getSessionCount() > 0) {
            if (currentMirror.isPresent()) {
                MirrorRestorer.restoreStagingFiles(currentMirror.get(), openMemoryDirectory());
            } else if (mayHaveDiskCopies) {
                refuseIfAnyMissing(
                        new DiskCopies(config).restoreStagingFiles(log.get()),
                        "may have the only copy of staged bytes");
            }
            if (!mayHaveDiskCopies) {
                restoreStagingFromDisk(log.get(), ownRecords.get(0));
            }
        }
        if (!currentMirror.equals(Optional.of(mirrorDirectory))) {
            // Beside this process's log, outdated staging files would pass as current.
            MirrorDirectory.deleteFiles(mirrorDirectory, Set.of());
        }
        return log;
    }

    /** An intact log in either directory is current even if it has no state. */
    private boolean hasIntactLog(PathRecord latestRecord) throws IOException {
        Optional<Path> mirror = latestRecord.findMirrorDirectory();
        return LogSummary.hasIntactFile(memoryDirectory)
                || (mirror.isPresent()
                        && FileModes.isOwnDirectory(mirror.get())
                        && LogSummary.hasIntactFile(mirror.get()));
    }

    private void restoreLogFromDisk(List<PathRecord> ownRecords) throws IOException {
        PathRecord latestRecord = ownRecords.get(0);
        List<Path> unavailable = DiskCopies.listUnmountedDirectories(latestRecord.listDiskDirectories());
        Optional<DiskMirrorRestorer> mirror = DiskMirrorRestorer.findNewest(DiskQueries.queryPaths(
                listDiskMirrorParents(latestRecord),
                new DiskMirrorNames(memoryDirectory)::listMirrors,
                unavailable::add));
        if (mirror.isEmpty()) {
            refuseIfAnyMissing(
                    filterUsedDisks(unavailable, latestRecord), "may have the only copy of the metadata log");
        } else if (mirror.get().hasStateOf(latestRecord.ownerId())) {
            // The files on tmpfs are newer, and a later start must not combine them with the restored log.
            MirrorDirectory.deleteFiles(mirrorDirectory, Set.of());
            MirrorDirectory.deleteFiles(latestRecord.findMirrorDirectory().orElse(mirrorDirectory), Set.of());
            mirror.get()
                    .restoreLog(
                            openMemoryDirectory(),
                            ownRecords.stream()
                                    .mapToInt(PathRecord::epoch)
                                    .max()
                                    .orElse(0));
        }
    }

    private void restoreStagingFromDisk(LogSummary log, PathRecord latestRecord) throws IOException {
        List<Path> parents = listDiskMirrorParents(latestRecord);
        refuseIfAnyMissing(
                StagingRestorer.restoreStagingFiles(
                        log,
                        memoryDirectory,
                        diskDirectories,
                        parents,
                        () -> DiskCopies.listUnmountedDirectories(filterUsedDisks(parents, latestRecord))),
                "may have the only copy of staged bytes");
    }

    private List<Path> listDiskMirrorParents(PathRecord latestRecord) {
        return Stream.of(
                        diskDirectories,
                        latestRecord.listDiskDirectories(),
                        List.of(OverflowDirectories.getSocketDirectory(config)))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Returns those of {@code directories} that both this process and the previous one are configured with. */
    private List<Path> filterUsedDisks(List<Path> directories, PathRecord latestRecord) {
        return directories.stream()
                .filter(diskDirectories::contains)
                .filter(latestRecord.listDiskDirectories()::contains)
                .toList();
    }

    /** Deletes the mirrors that earlier processes have kept in other directories. Call it once this one has its own. */
    public void deletePreviousMirrors() {
        for (PathRecord record : records) {
            Path previous = record.findMirrorDirectory().orElse(mirrorDirectory);
            Path original = Path.of(record.memoryDirectory());
            try {
                if (!previous.equals(mirrorDirectory)
                        && (original.equals(memoryDirectory)
                                || !DirectoryLock.hasLockFile(original)
                                || !DirectoryLock.isLocked(original))) {
                    MirrorDirectory.deleteFiles(previous, Set.of());
                    Files.deleteIfExists(previous);
                }
            } catch (IOException e) {
                LOG.debug("Cannot delete {}", previous, e);
            }
        }
    }

    /**
     * While the tmpfs is full, {@code files} can be links to a disk. Follows those whose directory has a new name, and
     * returns the configured directories that should have a target but are not available.
     */
    private List<Path> resolveLinks(List<Path> files) throws IOException {
        Map<Path, Path> targetsByFile = new LinkedHashMap<>();
        for (Path file : files) {
            MemoryDirectory.findOverflowTarget(file).ifPresent(target -> targetsByFile.put(file, target));
        }
        List<Path> missingDirectories = new ArrayList<>();
        for (Map.Entry<Path, Path> entry : targetsByFile.entrySet()) {
            Path target = entry.getValue();
            Path directory = target.resolveSibling("");
            if (!diskDirectories.contains(directory)) {
                List<Path> candidates = diskDirectories.stream()
                        .map(other -> other.resolve(target.getFileName()))
                        .toList();
                List<Path> slowDirectories = new ArrayList<>();
                List<Path> movedFiles = DiskQueries.queryPaths(
                        candidates,
                        candidate -> Files.exists(candidate) ? List.of(candidate) : List.of(),
                        candidate -> slowDirectories.add(candidate.resolveSibling("")));
                for (Path moved : movedFiles) {
                    new MemoryDirectory(memoryDirectory, List::of).replaceLink(entry.getKey(), moved);
                }
                missingDirectories.addAll(movedFiles.isEmpty() ? slowDirectories : List.of());
            } else if (!missingDirectories.contains(directory)
                    && DiskQueries.filterPaths(List.of(target), LogLocator::isPresentOrDeleted)
                            .isEmpty()) {
                missingDirectories.add(directory);
            }
        }
        return missingDirectories;
    }

    private static boolean isPresentOrDeleted(Path file) {
        return Files.exists(file) || (Files.notExists(file) && DirectoryLock.hasLockFile(file.resolveSibling("")));
    }

    /** A mirror is outdated once a process has started without it, as one of release 0.2.1 does. */
    private Optional<MirrorRestorer> findCurrentMirror(Optional<LogSummary> log, Optional<PathRecord> latestRecord)
            throws IOException {
        Optional<LogRecord.Started> latestStart = log.map(LogSummary::getStarted)
                .or(() -> latestRecord.map(record -> new LogRecord.Started(record.ownerId(), record.epoch())));
        List<Path> directories = Stream.concat(
                        Stream.of(mirrorDirectory), latestRecord.flatMap(PathRecord::findMirrorDirectory).stream())
                .distinct()
                .toList();
        for (Path directory : directories) {
            Optional<MirrorRestorer> mirror = MirrorRestorer.find(directory);
            if (mirror.isPresent()
                    && latestStart.map(mirror.get()::includesStart).orElse(true)) {
                return mirror;
            }
        }
        return Optional.empty();
    }

    /** On a full tmpfs, restored files go to a disk that is mounted and answers. */
    private MemoryDirectory openMemoryDirectory() throws IOException {
        return OverflowDirectories.openMemoryDirectory(
                config, () -> DiskQueries.filterPaths(diskDirectories, DirectoryLock::hasLockFile), null);
    }

    private static void refuseIfAnyMissing(List<Path> directories, String content) throws ConfigException {
        if (!directories.isEmpty()) {
            throw new ConfigException(Settings.DISK_DIRECTORIES + ": " + directories.get(0) + " " + content
                    + ", but is not available. Mount the disk, or wait until it answers. If it has failed, "
                    + "remove the directory from the setting, which loses the data of this node's running tasks");
        }
    }
}

package io.spongepool.node.local;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.ForeignFiles;
import io.spongepool.node.storage.ThreadPools;
import io.spongepool.node.storage.disk.DiskDirectories;
import io.spongepool.protocol.InitialGrant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory on one disk for the task files. It has its own threads, since a disk can hang. */
final class TaskDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskDirectory.class);
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A session is registered this long after the node first lists its file, unless its task has died or is stopped. */
    private static final long UNKNOWN_FILE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int GROUP_OTHER_EXECUTE = 011;

    final Path path;

    private final LocalSettings settings;
    private final DiskDirectories disks;
    private final Consumer<String> writeBackFailureHandler;
    private final Executor executor;
    private CompletableFuture<?> check = CompletableFuture.completedFuture(null);
    private CompletableFuture<Map<String, Long>> measurement = CompletableFuture.completedFuture(Map.of());
    private long checkStartNanos;
    private volatile boolean usable;

    /** When each file of an unknown session was first listed. Only the check's thread uses these three. */
    private final Map<Path, Long> unknownSinceNanos = new HashMap<>();

    /** The modification time at which each file was last written back. */
    private Map<Path, FileTime> writtenFiles = Map.of();

    private CompletableFuture<?> writeBack = CompletableFuture.completedFuture(null);

    TaskDirectory(
            Path diskDirectory,
            LocalSettings settings,
            DiskDirectories disks,
            Consumer<String> writeBackFailureHandler) {
        this.disks = disks;
        this.writeBackFailureHandler = writeBackFailureHandler;
        this.path = diskDirectory.resolve(DiskDirectories.TASK_DIRECTORY_NAME);
        this.settings = settings;
        executor = ThreadPools.createDiskPool("task-directory", 3, diskDirectory);
    }

    boolean isUsable() {
        return usable && (check.isDone() || System.nanoTime() - checkStartNanos <= CHECK_TIMEOUT_NANOS);
    }

    /** Starts to measure the files of the sessions with {@code prefixes}, unless an earlier measurement hangs. */
    CompletableFuture<Map<String, Long>> startMeasurement(Set<String> prefixes) {
        if (!measurement.isDone()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        measurement = CompletableFuture.supplyAsync(() -> measureFiles(prefixes), executor);
        return measurement.copy();
    }

    /** Starts to update the state and to remove dead sessions' files, unless that is in progress. The sets have name prefixes. */
    CompletableFuture<?> startCheck(boolean healthy, Set<String> openSessions, Set<String> endedSessions) {
        if (check.isDone()) {
            checkStartNanos = System.nanoTime();
            check = CompletableFuture.runAsync(() -> runCheck(healthy, openSessions, endedSessions), executor);
        }
        return check;
    }

    private void runCheck(boolean healthy, Set<String> openSessions, Set<String> endedSessions) {
        try {
            // The mount point of a failed directory may be empty, and must stay so.
            usable = healthy && settings.shortCircuit() && prepareDirectory();
            if (!settings.shortCircuit() && FileModes.isOwnDirectory(path)) {
                // It is left from a start with another setting. The removal fails while running tasks have files in it.
                FileModes.setMode(path, FileModes.TRAVERSABLE_DIRECTORY);
                Files.delete(path);
            }
        } catch (IOException e) {
            LOGGER.debug("Tasks cannot use {}", path, e);
            usable = false;
        }
        try (Stream<Path> entries = Files.list(path)) {
            if (FileModes.isOwnDirectory(path)) {
                Map<Boolean, List<Path>> files =
                        entries.collect(Collectors.partitioningBy(file -> openSessions.contains(getPrefix(file))));
                Set<Path> orphanedFiles = Set.copyOf(files.getOrDefault(false, List.of()));
                unknownSinceNanos.keySet().retainAll(orphanedFiles);
                orphanedFiles.forEach(file -> removeFile(file, endedSessions.contains(getPrefix(file))));
                startWriteBack(files.getOrDefault(true, List.of()));
            }
        } catch (IOException | UncheckedIOException e) {
            LOGGER.debug("Cannot list {}", path, e);
        }
    }

    /** Writes the files that the kernel is about to write. It would report a failure to nobody. */
    private void startWriteBack(List<Path> files) {
        if (!writeBack.isDone()) {
            return;
        }
        Map<Path, FileTime> oldFiles = new HashMap<>();
        for (Path file : files) {
            try {
                FileTime time = Files.getLastModifiedTime(file, LinkOption.NOFOLLOW_LINKS);
                if (isOlder(time, settings.writeBackDelay().toMillis())) {
                    oldFiles.put(file, time);
                }
            } catch (IOException e) {
                // Its task has deleted it.
            }
        }
        List<Path> unwrittenFiles = oldFiles.keySet().stream()
                .filter(file -> !Objects.equals(oldFiles.get(file), writtenFiles.get(file)))
                .toList();
        writtenFiles = oldFiles;
        if (!unwrittenFiles.isEmpty()) {
            writeBack = CompletableFuture.runAsync(() -> unwrittenFiles.forEach(this::writeFile), executor);
        }
    }

    private void writeFile(Path file) {
        try {
            ForeignFiles.syncData(
                    file, disks.supportsRangeSync(requireNonNull(path.getParent())), "a task's file in " + path);
        } catch (IOException e) {
            writeBackFailureHandler.accept(String.valueOf(e.getMessage()));
        }
    }

    private Map<String, Long> measureFiles(Set<String> prefixes) {
        try (Stream<Path> entries = Files.list(path)) {
            if (FileModes.isOwnDirectory(path)) {
                return entries.filter(file -> prefixes.contains(getPrefix(file)))
                        .collect(Collectors.toMap(TaskDirectory::getPrefix, ForeignFiles::countDataBytes, Long::sum));
            }
        } catch (IOException | UncheckedIOException e) {
            LOGGER.debug("Cannot list {}", path, e);
        }
        return Map.of();
    }

    /** Returns whether the file system has room. */
    private boolean prepareDirectory() throws IOException {
        Path parent = requireNonNull(path.getParent());
        if (!disks.isAttached(parent)) {
            throw new IOException(parent + " was removed, unmounted or replaced");
        }
        if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            Files.createDirectory(path);
        }
        if (!FileModes.isOwnDirectory(path)) {
            throw new IOException(path + " is a link or belongs to another user");
        }
        FileModes.setMode(path, FileModes.DROP_DIRECTORY);
        int parentMode = FileModes.getMode(parent);
        if ((parentMode & GROUP_OTHER_EXECUTE) != GROUP_OTHER_EXECUTE) {
            FileModes.setMode(parent, parentMode | GROUP_OTHER_EXECUTE);
        }
        return path.toFile().getUsableSpace() - settings.diskReserveBytes() >= InitialGrant.MIN_FREE_BYTES;
    }

    /** The file of an unknown session is only unlinked, which does not harm a task that still has it open. */
    private void removeFile(Path file, boolean sessionEnded) {
        try {
            if (sessionEnded) {
                ForeignFiles.truncateAndDelete(file);
            } else if (System.nanoTime() - unknownSinceNanos.computeIfAbsent(file, unused -> System.nanoTime())
                    > UNKNOWN_FILE_TIMEOUT_NANOS) {
                Files.delete(file);
            }
        } catch (IOException e) {
            LOGGER.debug(
                    "Cannot remove a file of session {}: {}",
                    getPrefix(file),
                    e.getClass().getSimpleName());
        }
    }

    private static boolean isOlder(FileTime time, long ageMillis) {
        return Math.abs(System.currentTimeMillis() - time.toMillis()) > ageMillis;
    }

    /** The rest of the name is a secret. */
    private static String getPrefix(Path file) {
        String name = file.getFileName().toString();
        return name.substring(0, name.indexOf('.') + 1);
    }
}

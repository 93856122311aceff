package io.spongepool.node.local;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.ForeignFiles;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory on one disk in which tasks create their segment files. It has its own thread, since a disk can hang. */
final class TaskDirectory {
    /** Whether tasks should use the directory. The order is the preference. */
    enum State {
        USABLE,
        /** Fuller than {@code disk.max-lend-percent}. */
        NEARLY_FULL,
        UNUSABLE
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(TaskDirectory.class);
    private static final long MIN_FREE_BYTES = 64 << 20;
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A session is registered by then, unless its task has died or is stopped. */
    private static final long UNKNOWN_FILE_TIMEOUT_MILLIS = 5_000;

    private static final int GROUP_OTHER_EXECUTE = 011;

    final Path path;

    private final LocalSettings settings;
    private final Executor executor = ThreadPools.createPool("task-directory", 1);
    private CompletableFuture<?> check = CompletableFuture.completedFuture(null);
    private long checkStartNanos;
    private volatile State state = State.UNUSABLE;

    TaskDirectory(Path diskDirectory, LocalSettings settings) {
        this.path = diskDirectory.resolve("tasks");
        this.settings = settings;
    }

    State getState() {
        return !check.isDone() && System.nanoTime() - checkStartNanos > CHECK_TIMEOUT_NANOS ? State.UNUSABLE : state;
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
            state = healthy && settings.shortCircuit() ? prepareDirectory() : State.UNUSABLE;
        } catch (IOException e) {
            LOGGER.debug("Tasks cannot use {}", path, e);
            state = State.UNUSABLE;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
            if (FileModes.isOwnDirectory(path)) {
                files.forEach(file -> removeIfDead(file, openSessions, endedSessions));
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOGGER.debug("Cannot list {}", path, e);
        }
    }

    private State prepareDirectory() throws IOException {
        Path parent = requireNonNull(path.getParent());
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
        long usableBytes = path.toFile().getUsableSpace();
        long sizeBytes = path.toFile().getTotalSpace() - path.toFile().getFreeSpace() + usableBytes;
        if (usableBytes < settings.diskReserveBytes() + MIN_FREE_BYTES) {
            return State.UNUSABLE;
        }
        return usableBytes < sizeBytes / 100 * (100 - settings.maxDiskPercent()) ? State.NEARLY_FULL : State.USABLE;
    }

    /** The file of an unknown session is only unlinked, which does not harm a task that still has it open. */
    private static void removeIfDead(Path file, Set<String> openSessions, Set<String> endedSessions) {
        String name = file.getFileName().toString();
        String prefix = name.substring(0, name.indexOf('.') + 1);
        try {
            if (openSessions.contains(prefix)) {
                return;
            }
            if (endedSessions.contains(prefix)) {
                ForeignFiles.truncateAndDelete(file);
            } else if (Math.abs(System.currentTimeMillis()
                            - Files.getLastModifiedTime(file, LinkOption.NOFOLLOW_LINKS)
                                    .toMillis())
                    > UNKNOWN_FILE_TIMEOUT_MILLIS) {
                Files.delete(file);
            }
        } catch (IOException e) {
            LOGGER.debug(
                    "Cannot remove a file of session {}: {}",
                    prefix,
                    e.getClass().getSimpleName());
        }
    }
}

package io.spongepool.node.startup;

import static io.spongepool.node.storage.Directories.findExistingAncestor;

import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Setting;
import io.spongepool.node.config.Settings;
import io.spongepool.node.config.Units;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the machine against the configuration. Each message names the setting or mount to fix. */
public final class StartupChecks {
    private static final Logger LOG = LoggerFactory.getLogger(StartupChecks.class);

    private static final int DISK_TIMEOUT_SECONDS = 3;

    private StartupChecks() {}

    /** Runs the checks that create nothing, so that a refused start leaves no trace. */
    public static void checkMachine(NodeConfig config) throws IOException {
        checkMemoryDirectory(config);
        checkDiskDirectoriesWithTimeout(
                config.get(Settings.DISK_DIRECTORIES), config.getLookups().isRestart());
        checkWritable(Settings.NODE_SOCKET, config.get(Settings.NODE_SOCKET).resolveSibling(""));
        Optional<Path> pidFile = config.find(Settings.NODE_PID_FILE);
        if (pidFile.isPresent()) {
            checkWritable(Settings.NODE_PID_FILE, pidFile.get().resolveSibling(""));
        }
        if (config.getSeeds().isEmpty()) {
            LOG.warn("{} is not set, so this node uses only its own memory and disks", Settings.CLUSTER_SEEDS);
        }
    }

    private static void checkMemoryDirectory(NodeConfig config) throws IOException {
        Path directory = config.get(Settings.MEMORY_DIRECTORY);
        checkWritable(Settings.MEMORY_DIRECTORY, directory);
        FileStore store = Files.getFileStore(findExistingAncestor(directory));
        if (!store.type().equals("tmpfs")) {
            throw new ConfigException(Settings.MEMORY_DIRECTORY + ": " + directory + " must be on tmpfs, but the mount "
                    + store + " is " + store.type());
        }
        // The used space does not count: while the tmpfs is full, the node's files are on a disk.
        long bytes = store.getTotalSpace();
        String shortage = "the tmpfs mount " + store + " of " + Settings.MEMORY_DIRECTORY + " has only "
                + Units.formatSize(bytes);
        if (bytes > 0 && bytes <= config.getStagingBytes()) {
            throw new ConfigException(Settings.STAGING_SIZE + " is " + Units.formatSize(config.getStagingBytes())
                    + ", but " + shortage + "; enlarge it with 'mount -o remount,size=' or a container's --shm-size");
        }
    }

    /** The disk store reports a disk that hangs. */
    private static void checkDiskDirectoriesWithTimeout(List<Path> directories, boolean restart) throws IOException {
        CompletableFuture<Optional<IOException>> failure = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        checkDiskDirectories(directories, restart);
                        return Optional.empty();
                    } catch (IOException e) {
                        return Optional.of(e);
                    }
                },
                ThreadPools.createPool("disk-check", 1));
        Optional<IOException> result = failure.completeOnTimeout(
                        Optional.empty(), DISK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        if (result.isPresent()) {
            throw result.get();
        }
    }

    /**
     * Failed disks must not keep a worker down, but a list that has never worked is a configuration error. An unmounted disk
     * hides its lock file, so a {@code restart} accepts any list.
     */
    private static void checkDiskDirectories(List<Path> directories, boolean restart) throws IOException {
        List<Path> writableDirectories =
                directories.stream().filter(StartupChecks::isWritable).toList();
        if (directories.isEmpty()) {
            LOG.warn(
                    "{} is empty, so this node keeps no chunks outside {}, and its tasks spill only to other nodes",
                    Settings.DISK_DIRECTORIES,
                    Settings.MEMORY_RESERVED);
        } else if (!restart
                && writableDirectories.isEmpty()
                && directories.stream().noneMatch(DirectoryLock::hasLockFile)) {
            checkWritable(Settings.DISK_DIRECTORIES, directories.get(0));
        }
        for (Path directory : writableDirectories) {
            if (Files.getFileStore(findExistingAncestor(directory)).type().equals("tmpfs")) {
                LOG.warn(
                        "{}: {} is on tmpfs, so a reclaim into it frees no memory",
                        Settings.DISK_DIRECTORIES,
                        directory);
            }
        }
    }

    private static void checkWritable(Setting<?> setting, Path directory) throws ConfigException {
        if (!isWritable(directory)) {
            throw new ConfigException(
                    setting + ": cannot use " + directory + ", because " + findExistingAncestor(directory)
                            + " is not a directory that user " + System.getProperty("user.name") + " can write");
        }
    }

    private static boolean isWritable(Path directory) {
        Path ancestor = findExistingAncestor(directory);
        return Files.isDirectory(ancestor) && Files.isWritable(ancestor);
    }
}

package io.spongepool.node.storage.disk;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of the disk store.
 *
 * @param maxBytes the cap on all directories together, or {@code Long.MAX_VALUE}
 * @param reserveBytes the space that is left free on each file system
 * @param writeBytesPerSecond the rate of all directories together, or 0 to measure it
 * @param maxUsagePercent the usage of a file system up to which it takes other nodes' chunks
 * @param writeBackDelay the age at which chunks in memory are written to disk
 */
public record DiskSettings(
        List<Path> directories,
        long maxBytes,
        long reserveBytes,
        long writeBytesPerSecond,
        int maxUsagePercent,
        Duration writeBackDelay) {
    public static final int MAX_DIRECTORY_COUNT = 64;

    public DiskSettings {
        directories = List.copyOf(directories);
        if (directories.size() > MAX_DIRECTORY_COUNT) {
            throw new IllegalArgumentException(
                    directories.size() + " disk directories exceed the limit of " + MAX_DIRECTORY_COUNT);
        }
    }
}

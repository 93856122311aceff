package io.spongepool.core.disk;

import java.time.Duration;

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
        long maxBytes, long reserveBytes, long writeBytesPerSecond, int maxUsagePercent, Duration writeBackDelay) {}

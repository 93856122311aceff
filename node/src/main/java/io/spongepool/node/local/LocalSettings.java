package io.spongepool.node.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The settings of the server for local clients.
 *
 * @param memoryDirectory the node's tmpfs directory, in which clients open their shared memory
 * @param adminUserIds the users, besides root and the node's own, who may change the node's state
 * @param bufferBytes the budget for all clients' shared memory, appends and replies
 * @param stagingBytes the space in {@code memoryDirectory} that shared memory leaves free
 * @param shortCircuit whether tasks may create their own files in {@code diskDirectories}
 */
public record LocalSettings(
        Path socket,
        Path memoryDirectory,
        Set<Integer> adminUserIds,
        long bufferBytes,
        long stagingBytes,
        boolean shortCircuit,
        List<Path> diskDirectories,
        long diskReserveBytes,
        Duration writeBackDelay) {
    /** Returns the default of {@code bufferBytes} for a node whose machine or cgroup has {@code totalBytes}. */
    public static long computeBufferBytes(long totalBytes) {
        return Math.min(1L << 30, totalBytes / 16);
    }
}

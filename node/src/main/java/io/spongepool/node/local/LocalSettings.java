package io.spongepool.node.local;

import java.nio.file.Path;
import java.util.Set;

/**
 * The settings of the server for local clients.
 *
 * @param memoryDirectory the node's tmpfs directory, in which clients open their shared memory
 * @param adminUserIds the users, besides root and the node's own, who may change the node's state
 */
public record LocalSettings(Path socket, Path memoryDirectory, Set<Integer> adminUserIds) {}

package io.spongepool.node.local;

import io.spongepool.core.api.SpillService;
import io.spongepool.protocol.SessionId;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * What all connections share.
 *
 * @param attachments the current connection of each session; use it only on the core executor
 */
record ServerContext(
        SpillService spillService,
        AdminHandler adminHandler,
        Executor core,
        Set<Integer> adminUserIds,
        Path sharedMemoryDirectory,
        Map<SessionId, SessionHandler> attachments) {}

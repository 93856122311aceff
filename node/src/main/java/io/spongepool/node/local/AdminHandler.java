package io.spongepool.node.local;

import java.util.concurrent.CompletableFuture;

/** Serves administrative requests that the server has authorized. Called on I/O threads, so no method may block. */
public interface AdminHandler {
    /** Returns the report named {@code view} as JSON. The empty name is the default report. */
    CompletableFuture<String> getStatus(String view);

    CompletableFuture<?> setLendLimit(long bytes);

    CompletableFuture<?> drain();

    CompletableFuture<?> closeContainerSessions(String containerId);

    CompletableFuture<?> reserveMemory(String containerId, long bytes);

    /** Returns a description of the result. */
    CompletableFuture<String> endSession(String idPrefix);

    /** Returns a description of the result. */
    CompletableFuture<String> dismissNode(String name);
}

package io.spongepool.node.admin;

import java.util.concurrent.CompletableFuture;

/** Provides a node's status to any thread. No method blocks. */
public interface StatusSource {
    CompletableFuture<NodeSnapshot> fetchSnapshot();

    /** Also asks a tracker for the rest of the cluster. */
    CompletableFuture<StatusReport> fetchReport();
}

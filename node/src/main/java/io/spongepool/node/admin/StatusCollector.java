package io.spongepool.node.admin;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.admin.AdminService;
import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.api.Callback;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Collects status on the core executor, and completes its futures elsewhere so that formatting never delays spills. */
public final class StatusCollector implements StatusSource {
    private static final int TIMEOUT_SECONDS = 5;

    private final AdminService admin;
    private final Executor core;
    private final Function<NodeStatus, NodeSnapshot> snapshotFactory;
    private final Executor formatter = ThreadPools.createPool("spongepool-status", 1);

    public StatusCollector(AdminService admin, Executor core, Function<NodeStatus, NodeSnapshot> snapshotFactory) {
        this.admin = admin;
        this.core = core;
        this.snapshotFactory = snapshotFactory;
    }

    @Override
    public CompletableFuture<NodeSnapshot> fetchSnapshot() {
        return CompletableFuture.supplyAsync(admin::getStatus, core)
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenApplyAsync(snapshotFactory, formatter);
    }

    @Override
    public CompletableFuture<StatusReport> fetchReport() {
        CompletableFuture<NodeSnapshot> snapshot = fetchSnapshot();
        return callCore(admin.getCluster()::fetchView)
                .thenCombineAsync(snapshot, (view, own) -> StatusReport.from(own, view), formatter)
                .exceptionallyCompose(error -> snapshot.thenApply(own -> StatusReport.fromTrackerFailure(
                        own, String.valueOf(requireNonNull(error.getCause()).getMessage()))));
    }

    /** Runs {@code request} on the core executor. A failure becomes an {@link IOException} with its message. */
    <T> CompletableFuture<T> callCore(Consumer<Callback<T>> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        core.execute(() -> request.accept(Callback.of(
                result::complete, failure -> result.completeExceptionally(new IOException(failure.message())))));
        return result.orTimeout(3L * TIMEOUT_SECONDS, TimeUnit.SECONDS).thenApplyAsync(value -> value, formatter);
    }
}

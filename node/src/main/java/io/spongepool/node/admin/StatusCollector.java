package io.spongepool.node.admin;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.core.admin.AdminService;
import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.api.Callback;
import io.spongepool.core.message.NodeSummary;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Collects status on the core executor, and completes its futures elsewhere so that formatting never delays spills. */
public final class StatusCollector implements StatusSource {
    private static final int TIMEOUT_SECONDS = 5;

    private final AdminService admin;
    private final Executor core;
    private final Function<NodeStatus, NodeSnapshot> snapshotFactory;
    private final Executor formatter = new ThreadPoolExecutor(
            0,
            1,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("spongepool-status", true));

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
        CompletableFuture<Optional<List<NodeSummary>>> members = new CompletableFuture<>();
        core.execute(() -> admin.listMembers(Callback.of(
                list -> members.complete(Optional.of(list)), failure -> members.complete(Optional.empty()))));
        return members.completeOnTimeout(Optional.empty(), 2L * TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenCombineAsync(
                        fetchSnapshot(), (list, snapshot) -> StatusReport.from(snapshot, list.orElse(null)), formatter);
    }
}

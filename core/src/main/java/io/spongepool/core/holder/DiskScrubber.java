package io.spongepool.core.holder;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Verifies every held disk copy after a restart or a disk error, using at most half of the disk's time. Owners repair
 * only what is missing from the inventory, and no task reads parity, so unreadable copies must be found and freed here.
 * A copy whose read times out is kept and tried again: several disks can hang together, and then return all their data.
 */
final class DiskScrubber {
    private static final long RETRY_INTERVAL_NANOS = 5 * Durations.SECOND;

    private final NodeContext context;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final Queue<HeldCopy> queue = new ArrayDeque<>();
    private final Set<HeldCopy> timedOutCopies = new LinkedHashSet<>();
    private long retryNanos;
    private boolean running;
    private int failedDirectoryCount;

    DiskScrubber(NodeContext context, HeldCopyStore store, LeaseTable leases) {
        this.context = context;
        this.store = store;
        this.leases = leases;
    }

    void onTick() {
        int previousCount = failedDirectoryCount;
        failedDirectoryCount = context.environment.disk().countFailedDirectories();
        store.diskSuspect |= failedDirectoryCount > previousCount;
        if (store.diskSuspect && !running) {
            store.diskSuspect = false;
            for (Lease lease : leases.getLeases()) {
                lease.copies.values().stream().filter(HeldCopy::isStored).forEach(queue::add);
            }
            verifyNextCopy();
        } else if (!running && !timedOutCopies.isEmpty() && context.getNanos() >= retryNanos) {
            queue.addAll(timedOutCopies);
            timedOutCopies.clear();
            verifyNextCopy();
        }
    }

    /** Returns an upper bound on the copies that have not been read since the last restart or disk error. */
    int countPendingCopies() {
        return store.diskSuspect ? (int) leases.countCopies() : queue.size() + (running ? 1 : 0);
    }

    private void verifyNextCopy() {
        while (!queue.isEmpty() && !queue.element().isStored()) {
            queue.remove();
        }
        HeldCopy copy = queue.poll();
        running = copy != null;
        if (copy == null) {
            return;
        }
        long startNanos = context.getNanos();
        Runnable proceed = () ->
                context.schedule(Math.min(context.getNanos() - startNanos, Durations.SECOND), this::verifyNextCopy);
        store.readVerified(
                copy,
                Callback.of(
                        data -> {
                            copy.state = HeldCopy.State.STORED;
                            // The bytes may have come from the page cache, which the kernel can drop at any time.
                            copy.writeBackFailed |= context.environment.disk().isInFailedDirectory(copy.address);
                            data.release();
                            proceed.run();
                        },
                        failure -> {
                            if (failure.kind() == Failure.Kind.TIMEOUT) {
                                timedOutCopies.add(copy);
                                retryNanos = context.getNanos() + RETRY_INTERVAL_NANOS;
                            } else {
                                store.free(copy);
                            }
                            proceed.run();
                        }));
    }
}

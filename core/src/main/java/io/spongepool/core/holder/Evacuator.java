package io.spongepool.core.holder;

import io.spongepool.core.common.ByteSemaphore;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.port.DiskStore.UnwrittenTail;
import io.spongepool.core.status.Metric;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Returns lent memory without its write-back, which the kernel throttles to one request at a time beside other jobs'
 * reads. It empties whole unwritten tails: by direct writes to new files, and through the owners. Write-back goes on from
 * the oldest chunks, and this class starts with the newest. See journal/design/reclaim-on-busy-disks.md.
 */
final class Evacuator {
    private static final long PLAN_INTERVAL_NANOS = Durations.SECOND;

    /** One batch is read and copied while the other is in the device. */
    private static final int BATCH_COUNT = 2;

    private static final int MAX_REWRITE_COUNT = 16;

    /** The held copies of one tail, in the order of their addresses. */
    private record Job(UnwrittenTail tail, List<HeldCopy> copies) {
        List<HeldCopy> listRemainingCopies() {
            return copies.stream()
                    .filter(copy -> copy.isStored() && !copy.isUnreliable() && tail.containsAddress(copy.address))
                    .toList();
        }

        long getBytes() {
            return sumSlotBytes(copies);
        }
    }

    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final LongSupplier excessBytes;
    private final ByteSemaphore buffers;
    private final List<Job> pendingJobs = new ArrayList<>();
    private final List<Job> rewrites = new ArrayList<>();
    private long planNanos = Durations.NEVER;

    /** {@code excessBytes} gives the lent memory that must leave, or 0 while write-back suffices. */
    Evacuator(
            NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases, LongSupplier excessBytes) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
        this.excessBytes = excessBytes;
        this.buffers = new ByteSemaphore("rewrite buffers", context.settings.getInboundBufferBytes());
    }

    void onTick() {
        if (excessBytes.getAsLong() == 0) {
            pendingJobs.clear();
        } else if (context.getNanos() - planNanos >= PLAN_INTERVAL_NANOS) {
            planNanos = context.getNanos();
            planJobs();
        }
        startRewrites();
    }

    /** Returns for each lease about {@code maxCount} copies that its owner should move next. */
    Map<Lease, List<HeldCopy>> selectOwnerMoves(int maxCount) {
        Map<Lease, List<HeldCopy>> copiesByLease = new LinkedHashMap<>();
        long remainingBytes = getUnassignedBytes();
        for (int index = 0; index < pendingJobs.size() && remainingBytes > 0; index++) {
            remainingBytes -= trySelectJob(pendingJobs.get(index), copiesByLease, maxCount)
                    ? pendingJobs.get(index).getBytes()
                    : 0;
        }
        // Otherwise the reclaim would end only with the last direct write to the slow disk.
        rewrites.forEach(job -> trySelectJob(job, copiesByLease, maxCount));
        return copiesByLease;
    }

    private static boolean trySelectJob(Job job, Map<Lease, List<HeldCopy>> copiesByLease, int maxCount) {
        List<HeldCopy> selected = copiesByLease.computeIfAbsent(job.copies().get(0).lease, unused -> new ArrayList<>());
        List<HeldCopy> copies = selected.size() < maxCount ? job.listRemainingCopies() : List.of();
        copies.forEach(copy -> copy.evacuating = true);
        return selected.addAll(copies);
    }

    private void planJobs() {
        pendingJobs.clear();
        NavigableMap<Long, Job> jobsByAddress = new TreeMap<>();
        for (UnwrittenTail tail : context.environment.disk().listUnwrittenTails()) {
            if (rewrites.stream()
                    .noneMatch(job -> tail.containsAddress(job.tail().endAddress() - 1))) {
                Job job = new Job(tail, new ArrayList<>());
                pendingJobs.add(job);
                jobsByAddress.put(tail.startAddress(), job);
            }
        }
        for (Lease lease : leases.getLeases()) {
            for (HeldCopy copy : lease.copies.values()) {
                Map.Entry<Long, Job> entry = copy.isStored() ? jobsByAddress.floorEntry(copy.address) : null;
                if (entry != null && entry.getValue().tail().containsAddress(copy.address)) {
                    entry.getValue().copies().add(copy);
                }
            }
        }
        pendingJobs.removeIf(job -> job.copies().isEmpty());
        pendingJobs.forEach(job -> job.copies().sort(Comparator.comparingLong(copy -> copy.address)));
    }

    private void startRewrites() {
        while (buffers.getWaiterCount() == 0
                && rewrites.size() < MAX_REWRITE_COUNT
                && getUnassignedBytes() > 0
                && context.environment.metadataLog().canGrow()) {
            // A tail that its owner is moving goes last.
            Job job = pendingJobs.stream()
                    .filter(candidate -> candidate.tail().contended())
                    .min(Comparator.comparing(candidate -> candidate.copies().get(0).evacuating))
                    .orElse(null);
            // A tail keeps its space until all of it is rewritten, and must not take the last space of new chunks.
            if (job == null || capacity.getDiskFreeBytes() < 2 * (sumRewriteBytes() + job.getBytes())) {
                return;
            }
            pendingJobs.remove(job);
            Queue<HeldCopy> copies = new ArrayDeque<>(job.listRemainingCopies());
            if (!copies.isEmpty()) {
                rewrites.add(job);
                rewriteNextBatch(job, copies);
            }
        }
    }

    private void rewriteNextBatch(Job job, Queue<HeldCopy> copies) {
        List<HeldCopy> batch = new ArrayList<>();
        long maxBytes = context.settings.getInboundBufferBytes() / BATCH_COUNT;
        long bytes = 0;
        while (!copies.isEmpty() && (bytes == 0 || bytes + copies.element().getSlotBytes() <= maxBytes)) {
            bytes += copies.element().getSlotBytes();
            batch.add(copies.remove());
        }
        long batchBytes = sumSlotBytes(batch);
        buffers.acquire(
                batchBytes,
                () -> new BatchRewrite(store, batch, job.tail().endAddress(), succeeded -> {
                            context.metrics.add(Metric.REWRITTEN_BYTES_TOTAL, succeeded ? batchBytes : 0);
                            if (succeeded && !copies.isEmpty()) {
                                rewriteNextBatch(job, copies);
                            } else {
                                rewrites.remove(job);
                            }
                            buffers.release(batchBytes);
                            startRewrites();
                        })
                        .start());
    }

    /**
     * Returns the excess that no rewrite will release. A tail that its owner has emptied is no longer in the excess, although its
     * last direct write can stay in a busy device for a minute.
     */
    private long getUnassignedBytes() {
        return excessBytes.getAsLong()
                - rewrites.stream()
                        .filter(job -> !job.listRemainingCopies().isEmpty())
                        .mapToLong(Job::getBytes)
                        .sum();
    }

    private long sumRewriteBytes() {
        return rewrites.stream().mapToLong(Job::getBytes).sum();
    }

    private static long sumSlotBytes(List<HeldCopy> copies) {
        return copies.stream().mapToLong(HeldCopy::getSlotBytes).sum();
    }
}

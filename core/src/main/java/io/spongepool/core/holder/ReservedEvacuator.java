package io.spongepool.core.holder;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.ReservedMemory;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.Text;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Empties the reserved memory above its limit over both paths at once: this node writes each owner's oldest chunks to its
 * disks, and the owners move the newest. A chunk without a destination stays. See journal/design/reserved-memory.md.
 */
final class ReservedEvacuator {
    /** One batch is read and copied while the other is in the device. */
    private static final int BATCH_COUNT = 2;

    private static final long MAX_STALL_NANOS = 10 * Durations.SECOND;

    /** Just below the deadline, so that a reclaim that misses it is always reported by then. */
    private static final long SCHEDULE_NANOS = (Reclaimer.DEADLINE_SECONDS - 1) * Durations.SECOND;

    private final NodeContext context;
    private final Capacity capacity;
    private final ReservedMemory memory;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final Set<HeldCopy> rewritingCopies = new HashSet<>();
    private final ByteCounter rewritingBytes = new ByteCounter("rewrites of reserved memory");
    private boolean disksAllowed;
    private int batchCount;
    private long lastExcessBytes;
    private long lastProgressNanos;
    private long startExcessBytes;
    private long startNanos;

    ReservedEvacuator(NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases) {
        this.context = context;
        this.capacity = capacity;
        this.memory = capacity.getReservedMemory();
        this.store = store;
        this.leases = leases;
    }

    /** Without {@code disksAllowed}, only the owners move chunks. */
    void onTick(boolean disksAllowed) {
        this.disksAllowed = disksAllowed;
        long excessBytes = memory.getExcessBytes();
        long nowNanos = context.getRunningNanos();
        if (excessBytes > lastExcessBytes) {
            startExcessBytes = excessBytes;
            startNanos = nowNanos;
        }
        if (excessBytes != lastExcessBytes || batchCount > 0) {
            lastProgressNanos = nowNanos;
        }
        lastExcessBytes = excessBytes;
        startRewrites();
        if (batchCount > 0) {
            capacity.recordDiskSaturation();
        }
    }

    /** Returns the copies that the owner of {@code lease} should move next: its share of the excess, up to {@code maxCount}. */
    List<HeldCopy> selectOwnerMoves(Lease lease, int maxCount) {
        double excessRatio = (double) memory.getExcessBytes() / (double) Math.max(1, memory.getUsedBytes());
        return lease.reservedCopies.descendingMap().values().stream()
                .limit(Math.min(maxCount, (long) Math.ceil(excessRatio * lease.reservedCopies.size())))
                .toList();
    }

    List<Problem> listProblems() {
        return isBlocked()
                ? List.of(Problem.createWarning(
                        Problem.RECLAIM_BLOCKED,
                        Text.formatMebibytes(lastExcessBytes)
                                + " of chunks stay in reserved memory, because this node's disks have no room, and"
                                + " their owners find no other destination, are too slow or do not answer; add room,"
                                + " or let the tasks finish"))
                : List.of();
    }

    /** Tasks' deletes lower the excess too, so progress counts only at a rate that meets the deadline. */
    private boolean isBlocked() {
        long nowNanos = context.getRunningNanos();
        double scheduledBytes = (double) startExcessBytes * (1 - (double) (nowNanos - startNanos) / SCHEDULE_NANOS);
        return lastExcessBytes > 0
                && batchCount == 0
                && nowNanos - startNanos > MAX_STALL_NANOS
                && (nowNanos - lastProgressNanos > MAX_STALL_NANOS || (double) lastExcessBytes > scheduledBytes);
    }

    private void startRewrites() {
        while (disksAllowed
                && batchCount < BATCH_COUNT
                && memory.getExcessBytes() > rewritingBytes.get()
                && context.environment.metadataLog().canGrow()) {
            // The largest lease goes first, since its owner needs longest for its moves.
            Optional<List<HeldCopy>> batch = leases.getLeases().stream()
                    .sorted(Comparator.comparingInt(lease -> -lease.reservedCopies.size()))
                    .map(this::selectBatch)
                    .filter(copies -> !copies.isEmpty())
                    .findFirst();
            if (batch.isEmpty()) {
                return;
            }
            rewriteBatch(batch.get());
        }
    }

    private List<HeldCopy> selectBatch(Lease lease) {
        long targetBytes = Math.min(
                memory.getExcessBytes() - rewritingBytes.get(), context.settings.getInboundBufferBytes() / BATCH_COUNT);
        long roomBytes = capacity.getLendableDiskBytes() - rewritingBytes.get();
        List<HeldCopy> batch = new ArrayList<>();
        long bytes = 0;
        for (HeldCopy copy : lease.reservedCopies.values()) {
            if (bytes >= targetBytes || bytes + copy.getSlotBytes() > roomBytes) {
                break;
            }
            if (!rewritingCopies.contains(copy)) {
                batch.add(copy);
                bytes += copy.getSlotBytes();
            }
        }
        return batch;
    }

    private void rewriteBatch(List<HeldCopy> batch) {
        long bytes = batch.stream().mapToLong(HeldCopy::getSlotBytes).sum();
        rewritingCopies.addAll(batch);
        rewritingBytes.add(bytes);
        batchCount++;
        new BatchRewrite(store, batch, batch.get(0).lease.ownerId, succeeded -> {
                    batch.forEach(rewritingCopies::remove);
                    rewritingBytes.subtract(bytes);
                    batchCount--;
                    if (!succeeded) {
                        capacity.recordDiskFailure();
                    }
                    startRewrites();
                })
                .start();
    }
}

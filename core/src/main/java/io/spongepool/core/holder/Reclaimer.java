package io.spongepool.core.holder;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Keeps lent memory within its limit. The lender's disks and the owners work through the copies from opposite ends,
 * each starting with those that it backs, so a full disk or a dead owner leaves its share to the other side.
 */
public final class Reclaimer {
    private static final int MOVE_WINDOW = 64;
    private static final long DEADLINE_SECONDS = 120;
    private static final long REPEAT_INTERVAL_NANOS = Durations.SECOND;

    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final Trigger progress;
    private final ByteCounter evictingBytes = new ByteCounter("evictions");
    private long lendLimitBytes = Long.MAX_VALUE;
    private boolean draining;
    private boolean stopping;
    private long reclaimStartNanos = Durations.NEVER;
    private long lastRepeatNanos;

    Reclaimer(NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
        this.progress = new Trigger(context.environment.scheduler(), this::evictExcess);
        context.problems.addSource(this::listProblems);
    }

    public void setLendLimit(long bytes) {
        changeLending(new LogRecord.LendingChanged(bytes, false));
    }

    public void drain() {
        changeLending(new LogRecord.LendingChanged(lendLimitBytes, true));
    }

    public void prepareStop() {
        stopping = true;
        applyLimits();
    }

    /** Passes the current limits to the memory stores and evicts what exceeds them. */
    public void applyLimits() {
        context.environment.lentMemory().setResidentLimit(getAdmissionLimitBytes());
        context.environment
                .localMemory()
                .setResidentLimit(context.settings.getStagingBytes()
                        + Math.max(
                                capacity.localMemory.get(), capacity.getPoolLimitBytes() - capacity.lentMemory.get()));
        boolean reclaiming = getUnreturnedBytes() > 0;
        if (reclaiming && reclaimStartNanos == Durations.NEVER && getExcessBytes() > 0) {
            reclaimStartNanos = context.getNanos();
            context.environment.eventLog().info("Reclaiming " + getExcessBytes() + " bytes of lent memory");
        } else if (!reclaiming && reclaimStartNanos != Durations.NEVER) {
            context.environment
                    .eventLog()
                    .info("Reclaim finished in " + (context.getNanos() - reclaimStartNanos) / Durations.MILLISECOND
                            + " ms");
            reclaimStartNanos = Durations.NEVER;
        }
        requestProgress();
    }

    public HolderState getState() {
        if (draining) {
            return leases.countCopies() == 0 && getUnreturnedBytes() == 0 ? HolderState.DRAINED : HolderState.DRAINING;
        }
        return getUnreturnedBytes() > 0 ? HolderState.RECLAIMING : HolderState.ACTIVE;
    }

    public boolean isStopping() {
        return stopping;
    }

    long getAdmissionLimitBytes() {
        return draining ? 0 : getMemoryLimitBytes();
    }

    boolean isAdmittingToDisk() {
        return !draining && !stopping;
    }

    boolean isEvicting() {
        return evictingBytes.get() > 0;
    }

    void requestProgress() {
        if (draining || getExcessBytes() > 0) {
            progress.request();
        }
    }

    void onTick() {
        if (context.getNanos() - lastRepeatNanos >= REPEAT_INTERVAL_NANOS) {
            lastRepeatNanos = context.getNanos();
            leases.getLeases().forEach(lease -> lease.requestedMoves.clear());
        }
        applyLimits();
    }

    void replay(LogRecord record) {
        if (record instanceof LogRecord.LendingChanged lending) {
            lendLimitBytes = lending.lendLimitBytes();
            draining = lending.draining();
        }
    }

    LogRecord toRecord() {
        return new LogRecord.LendingChanged(lendLimitBytes, draining);
    }

    void updateGauges() {
        context.metrics.set(Metric.LEND_LIMIT_BYTES, getAdmissionLimitBytes());
        context.metrics.set(
                Metric.RECLAIM_REMAINING_BYTES, getUnreturnedBytes() + (draining ? store.diskBytes.get() : 0));
        context.metrics.set(
                Metric.RECLAIM_ELAPSED_SECONDS,
                reclaimStartNanos == Durations.NEVER ? 0 : (context.getNanos() - reclaimStartNanos) / Durations.SECOND);
    }

    private List<Problem> listProblems() {
        long elapsedSeconds = context.metrics.get(Metric.RECLAIM_ELAPSED_SECONDS);
        return getState() == HolderState.RECLAIMING && elapsedSeconds > DEADLINE_SECONDS
                ? List.of(Problem.createCritical(
                        "Reclaim overdue",
                        "The reclaim has run for " + elapsedSeconds + " s and has "
                                + Text.formatMebibytes(getUnreturnedBytes()) + " left; check the disks"))
                : List.of();
    }

    private void changeLending(LogRecord.LendingChanged record) {
        replay(record);
        context.appendRecord(record);
        applyLimits();
    }

    private long getMemoryLimitBytes() {
        return stopping
                ? 0
                : Math.max(0, Math.min(lendLimitBytes, capacity.getPoolLimitBytes() - capacity.localMemory.get()));
    }

    private long getExcessBytes() {
        return capacity.lentMemory.get() - getMemoryLimitBytes();
    }

    private long getUnreturnedBytes() {
        long occupiedBytes = Math.max(
                capacity.lentMemory.get(), context.environment.lentMemory().getResidentBytes());
        return Math.max(0, occupiedBytes - getAdmissionLimitBytes());
    }

    private void evictExcess() {
        evictToDisk(false);
        evictToDisk(true);
        long unassignedBytes = draining ? Long.MAX_VALUE : getExcessBytes() - evictingBytes.get();
        for (Lease lease : leases.getLeases()) {
            unassignedBytes -= (long) lease.requestedMoves.size() * context.settings.getChunkBytes();
        }
        for (Lease lease : leases.getLeases()) {
            unassignedBytes -= requestMoves(lease, unassignedBytes);
        }
    }

    private void evictToDisk(boolean ownerBacked) {
        for (Lease lease : leases.getLeases()) {
            NavigableMap<Long, HeldCopy> copies = lease.getMemoryCopies(ownerBacked);
            while (!copies.isEmpty()) {
                HeldCopy copy = copies.lastEntry().getValue();
                long spaceBytes = ownerBacked ? capacity.getDiskFreeBytes() : capacity.getDiskAvailableBytes();
                if (evictingBytes.get() >= Math.min(getExcessBytes(), 2 * capacity.getDiskQueueLimitBytes())
                        || spaceBytes - evictingBytes.get() < copy.getSlotBytes()
                        || !context.environment.metadataLog().canGrow()) {
                    return;
                }
                evictingBytes.add(copy.getSlotBytes());
                store.evict(copy, () -> {
                    evictingBytes.subtract(copy.getSlotBytes());
                    requestProgress();
                });
            }
        }
    }

    /** Asks the lease's owner to move about {@code maxBytes}, and returns the bytes requested. */
    private long requestMoves(Lease lease, long maxBytes) {
        NodeInfo owner = lease.owner;
        if (owner == null || lease.requestedMoves.size() > MOVE_WINDOW / 2) {
            return 0;
        }
        List<Map<Long, HeldCopy>> sources =
                draining ? List.of(lease.copies) : List.of(lease.getMemoryCopies(true), lease.getMemoryCopies(false));
        List<Long> sequences = new ArrayList<>();
        long bytes = 0;
        for (Map<Long, HeldCopy> source : sources) {
            for (HeldCopy copy : source.values()) {
                if (bytes >= maxBytes || lease.requestedMoves.size() >= MOVE_WINDOW) {
                    break;
                }
                if (lease.requestedMoves.add(copy)) {
                    sequences.add(copy.sequence);
                    bytes += copy.getSlotBytes();
                }
            }
        }
        if (!sequences.isEmpty()) {
            context.send(owner, new PeerMessage.Evict(lease.ownerId, sequences));
        }
        return bytes;
    }
}

package io.spongepool.core.holder;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.ReservedMemory;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.Text;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Keeps lent memory within its limit, and has owners move their chunks off a node that drains or whose reclaim is late. */
public final class Reclaimer {
    private static final int MOVE_WINDOW = 64;
    static final long DEADLINE_SECONDS = 120;
    /** The read-ahead that may stay cached after a reclaim. It lets a few sequential readers overlap their loads. */
    private static final long MAX_RECLAIMED_READ_AHEAD_BYTES = 8 << 20;

    private static final long REPEAT_INTERVAL_NANOS = Durations.SECOND;

    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final CleanCopyHolder cleanCopies;
    private final Trigger progress;
    private final ReclaimProgress reclaimProgress;
    private final Evacuator evacuator;
    private final ReservedMemory reservedMemory;
    private final ReservedEvacuator reservedEvacuator;
    private final DrainGrace drainGrace;

    private long lendLimitBytes = Long.MAX_VALUE;
    private boolean draining;
    /** The highest pool limit since the node last held no copies. */
    private long maxPoolLimitBytes;

    private long reclaimStartNanos = Durations.NEVER;
    private long lastRepeatNanos;

    Reclaimer(
            NodeContext context,
            Capacity capacity,
            HeldCopyStore store,
            LeaseTable leases,
            CleanCopyHolder cleanCopies) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
        this.cleanCopies = cleanCopies;
        this.drainGrace = new DrainGrace(context);
        this.progress = new Trigger(context.environment.scheduler(), this::requestAllMoves);
        this.reclaimProgress = new ReclaimProgress(context.settings);
        this.evacuator = new Evacuator(
                context, capacity, store, leases, () -> reclaimProgress.isSlow() ? getUnreturnedBytes() : 0);
        this.reservedMemory = capacity.getReservedMemory();
        this.reservedEvacuator = new ReservedEvacuator(context, capacity, store, leases);
        context.problems.addSource(this::listProblems);
        context.problems.addSource(() -> draining ? List.of() : reservedEvacuator.listProblems());
    }

    public void setLendLimit(long bytes) {
        changeLending(new LogRecord.LendingChanged(bytes, false));
    }

    public void drain() {
        if (!draining) {
            drainGrace.start(getMovableBytes());
        }
        changeLending(new LogRecord.LendingChanged(lendLimitBytes, true));
    }

    /** Evicts the lent memory that exceeds the current limits. */
    public void applyLimits() {
        if (!capacity.isPoolLimitKnown()) {
            return;
        }
        reservedMemory.applyLendLimit(draining ? 0 : lendLimitBytes);
        drainGrace.update(getMovableBytes());
        cleanCopies.shrinkTo(getRetentionLimitBytes() - capacity.getLentMemory().getUsedBytes());
        capacity.getLentMemory().setLimit(getRetentionLimitBytes());
        capacity.setSpareBytes(Math.max(0, getRetentionLimitBytes() - capacity.getLentBytes()));
        applyReadAheadLimit();
        long excessBytes = getUnreturnedBytes() + (drainGrace.isActive() ? 0 : reservedMemory.getUnreturnedBytes());
        boolean reclaiming = excessBytes > 0;
        if (reclaiming && reclaimStartNanos == Durations.NEVER) {
            reclaimStartNanos = context.getNanos();
            context.environment.eventLog().info("Reclaiming " + excessBytes + " bytes of lent memory");
        } else if (!reclaiming && reclaimStartNanos != Durations.NEVER && !hasUndroppedExcess()) {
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
            return leases.countCopies() == 0 && capacity.getLentBytes() == 0 && reservedMemory.getUnreturnedBytes() == 0
                    ? HolderState.DRAINED
                    : HolderState.DRAINING;
        }
        return getRemainingBytes() > 0 ? HolderState.RECLAIMING : HolderState.ACTIVE;
    }

    /** Returns the limit on lent pool memory. */
    long getAdmissionLimitBytes() {
        return draining ? 0 : getMemoryLimitBytes();
    }

    /** Returns the limit on lent pool memory and reserved memory together. */
    long getTotalLimitBytes() {
        return getAdmissionLimitBytes() + reservedMemory.getLimitBytes();
    }

    /** Returns what all lent memory may grow by under the operator's limit. */
    long getBytesBelowLendLimit() {
        return Math.max(0, lendLimitBytes - capacity.getTotalLentBytes());
    }

    boolean isDraining() {
        return draining;
    }

    void requestProgress() {
        if (needsMoves() || reclaimProgress.isLate() || hasReservedExcess()) {
            progress.request();
        }
    }

    void onTick() {
        if (context.getNanos() - lastRepeatNanos >= REPEAT_INTERVAL_NANOS) {
            lastRepeatNanos = context.getNanos();
            leases.getLeases().forEach(lease -> lease.requestedMoves.clear());
        }
        applyLimits();
        reclaimProgress.addSample(
                context.getRunningNanos(),
                getCachedBytes(),
                capacity.isPoolLimitKnown() ? getUnreturnedBytes() : 0,
                context.metrics.get(Metric.REWRITTEN_BYTES_TOTAL));
        evacuator.onTick();
        if (capacity.isPoolLimitKnown()) {
            reservedEvacuator.onTick(!drainGrace.isActive());
        }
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
        context.metrics.set(Metric.LEND_LIMIT_BYTES, getTotalLimitBytes());
        context.metrics.set(
                Metric.RECLAIM_REMAINING_BYTES, getRemainingBytes() + (draining ? store.diskBytes.get() : 0));
        context.metrics.set(
                Metric.RECLAIM_ELAPSED_SECONDS,
                reclaimStartNanos == Durations.NEVER ? 0 : (context.getNanos() - reclaimStartNanos) / Durations.SECOND);
    }

    private List<Problem> listProblems() {
        long elapsedSeconds = context.metrics.get(Metric.RECLAIM_ELAPSED_SECONDS);
        return getState() == HolderState.RECLAIMING && elapsedSeconds > DEADLINE_SECONDS
                ? List.of(Problem.createCritical(
                        Problem.RECLAIM_OVERDUE,
                        "The reclaim has run for " + elapsedSeconds + " s and has "
                                + Text.formatMebibytes(getRemainingBytes())
                                + " left; check the disks and their free space"))
                : List.of();
    }

    private void changeLending(LogRecord.LendingChanged record) {
        replay(record);
        context.appendRecord(record);
        applyLimits();
    }

    /**
     * Bounds the read-ahead while a command or other processes have reclaimed the memory. A full lender's pool limit
     * always varies a little, so only a fall by half, and by more than the read buffer, counts. See journal/design/wide-merges.md.
     */
    private void applyReadAheadLimit() {
        long poolLimitBytes = capacity.getPoolLimitBytes();
        long bufferBytes = context.settings.getReadBufferBytes();
        boolean holdsCopies = capacity.getLentBytes() + store.diskBytes.get() > 0;
        maxPoolLimitBytes = holdsCopies ? Math.max(maxPoolLimitBytes, poolLimitBytes) : poolLimitBytes;
        boolean reclaimed = (draining && !drainGrace.isActive())
                || lendLimitBytes <= poolLimitBytes
                || maxPoolLimitBytes - poolLimitBytes > Math.max(poolLimitBytes, bufferBytes);
        context.environment
                .disk()
                .setReadAheadLimit(reclaimed ? Math.min(bufferBytes, MAX_RECLAIMED_READ_AHEAD_BYTES) : Long.MAX_VALUE);
    }

    /** Evicted pages stay cached if the disk has refused them, or until the kernel has dropped their large page. */
    private boolean hasUndroppedExcess() {
        return getCachedBytes() + context.environment.disk().getUndroppedBytes() > getAdmissionLimitBytes();
    }

    private long getRetentionLimitBytes() {
        return drainGrace.isActive() ? getMemoryLimitBytes() : getAdmissionLimitBytes();
    }

    private long getMemoryLimitBytes() {
        return Math.max(
                0,
                Math.min(
                        lendLimitBytes - reservedMemory.getShareOf(lendLimitBytes),
                        capacity.getPoolLimitBytes() - capacity.getLocalMemory().getUsedBytes()));
    }

    /** Returns the excess of both kinds of memory and, during a reclaim, the evicted pages that are still to be dropped. */
    private long getRemainingBytes() {
        long cachedBytes = reclaimStartNanos == Durations.NEVER
                ? 0
                : context.environment.disk().getDroppableBytes();
        return Math.max(0, getCachedBytes() + cachedBytes - getAdmissionLimitBytes())
                + reservedMemory.getUnreturnedBytes();
    }

    /** Returns the lent memory that owners move in a drain, which includes the clean copies. */
    private long getMovableBytes() {
        return capacity.getLentBytes() + reservedMemory.getUsedBytes();
    }

    private boolean hasReservedExcess() {
        return capacity.isPoolLimitKnown() && reservedMemory.getExcessBytes() > 0;
    }

    private long getUnreturnedBytes() {
        return Math.max(0, getCachedBytes() - getRetentionLimitBytes());
    }

    /** The pages of a freed chunk stay cached until its hole is punched. */
    private long getCachedBytes() {
        return capacity.getLentMemory().getUsedBytes()
                + context.environment.disk().getFreedLentBytes();
    }

    /** An owner that restarts must be able to connect to the holders of its chunks. */
    private boolean needsMoves() {
        return draining || !context.environment.network().acceptsConnections();
    }

    private void requestAllMoves() {
        if (hasReservedExcess()) {
            leases.getLeases()
                    .forEach(lease -> requestMoves(lease, reservedEvacuator.selectOwnerMoves(lease, MOVE_WINDOW)));
        }
        if (needsMoves()) {
            leases.getLeases().forEach(lease -> requestMoves(lease, lease.copies.values()));
        } else if (reclaimProgress.isLate()) {
            evacuator.selectOwnerMoves(MOVE_WINDOW).forEach(this::requestMoves);
        }
    }

    private void requestMoves(Lease lease, Collection<HeldCopy> copies) {
        NodeInfo owner = lease.owner;
        if (owner == null || lease.requestedMoves.size() > MOVE_WINDOW / 2) {
            return;
        }
        List<Long> sequences = new ArrayList<>();
        for (HeldCopy copy : copies) {
            if (lease.requestedMoves.size() >= MOVE_WINDOW) {
                break;
            }
            if (lease.requestedMoves.add(copy)) {
                sequences.add(copy.sequence);
            }
        }
        if (!sequences.isEmpty()) {
            context.send(owner, new PeerMessage.Evict(lease.ownerId, sequences));
        }
    }
}

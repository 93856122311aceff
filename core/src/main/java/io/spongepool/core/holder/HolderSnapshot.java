package io.spongepool.core.holder;

import io.spongepool.core.log.LogRecord;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.log.SnapshotCursor;
import java.util.function.Consumer;

/** The holder's part of a snapshot. */
final class HolderSnapshot implements Snapshot {
    private final Reclaimer reclaimer;
    private final LeaseTable leases;
    private final SnapshotCursor cursor;
    private boolean lendingWritten;

    HolderSnapshot(Reclaimer reclaimer, LeaseTable leases) {
        this.reclaimer = reclaimer;
        this.leases = leases;
        cursor = new SnapshotCursor(
                leases.getLeases().stream().map(lease -> lease.ownerId).toList());
    }

    @Override
    public boolean writeStep(Consumer<LogRecord> output, int maxChunkCount) {
        if (!lendingWritten) {
            lendingWritten = true;
            output.accept(reclaimer.toRecord());
        }
        int chunkCount = 0;
        for (; !cursor.isComplete(); cursor.finishGroup()) {
            Lease lease = leases.findLease(cursor.getGroupId());
            if (lease == null) {
                continue;
            }
            if (cursor.tryStartGroup() && lease.loggedMillis > 0) {
                output.accept(lease.createDurationRecord());
            }
            for (HeldCopy copy : lease.copies.getValuesFrom(cursor.getNextKey())) {
                if (chunkCount++ == maxChunkCount) {
                    cursor.setNextKey(copy.sequence);
                    return false;
                }
                if (copy.isStored()) {
                    output.accept(copy.toRecord());
                }
            }
        }
        return true;
    }

    @Override
    public boolean isPending(LogRecord record) {
        if (record instanceof LogRecord.CopyStored stored) {
            return !cursor.hasWritten(stored.ownerId(), stored.sequence());
        } else if (record instanceof LogRecord.CopyMoved moved) {
            return !cursor.hasWritten(moved.ownerId(), moved.sequence());
        }
        return record instanceof LogRecord.CopyFreed freed
                && !freed.isLeaseDuration()
                && !cursor.hasWritten(freed.ownerId(), freed.sequence());
    }
}

package io.spongepool.core.common;

import io.spongepool.core.log.LogRecord;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.port.MetadataLog;
import io.spongepool.core.port.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the metadata log, and compacts it in steps. Meanwhile a record about state that the snapshot has passed goes to both the
 * log and the snapshot. See journal/design/compact-metadata.md.
 */
public final class LogWriter {
    /** Leaves the core executor to other tasks for about half of a compaction. */
    private static final long STEP_DELAY_NANOS = 2 * Durations.MILLISECOND;

    private final MetadataLog log;
    private final Scheduler scheduler;
    private final Supplier<List<Snapshot>> snapshotFactory;
    private final Trigger compactionStart;

    /** The sessions whose end is logged, and whose files are still being released. */
    private final Set<Long> closedSessionNumbers = new HashSet<>();

    private MetadataLog.@Nullable Compaction compaction;

    /** Empty unless {@link #compaction} takes records. */
    private List<Snapshot> snapshots = List.of();

    LogWriter(MetadataLog log, Scheduler scheduler, Supplier<List<Snapshot>> snapshotFactory) {
        this.log = log;
        this.scheduler = scheduler;
        this.snapshotFactory = snapshotFactory;
        compactionStart = new Trigger(scheduler, this::startCompaction);
    }

    void appendRecord(LogRecord record) {
        if (!closedSessionNumbers.isEmpty() && isOfClosedSession(record)) {
            return;
        }
        log.append(record);
        if (compaction == null) {
            requestCompactionIfDue();
        } else if (!snapshots.isEmpty() && snapshots.stream().noneMatch(snapshot -> snapshot.isPending(record))) {
            compaction.writeRecord(record);
        }
    }

    /** While {@code ignored}, the records about the files of a closed session are dropped. A replay would reject them. */
    public void setSessionIgnored(long sessionNumber, boolean ignored) {
        if (ignored) {
            closedSessionNumbers.add(sessionNumber);
        } else {
            closedSessionNumbers.remove(sessionNumber);
        }
    }

    /** Compacts the log in one step. Call it before the first append. */
    public void compactLog() {
        log.compact(output -> snapshotFactory.get().forEach(snapshot -> snapshot.writeStep(output, Integer.MAX_VALUE)));
    }

    private boolean isOfClosedSession(LogRecord record) {
        return (record instanceof LogRecord.FileUpdated updated
                        && closedSessionNumbers.contains(updated.sessionNumber()))
                || (record instanceof LogRecord.StripeCommitted committed
                        && closedSessionNumbers.contains(committed.sessionNumber()));
    }

    private void requestCompactionIfDue() {
        if (log.needsCompaction()) {
            compactionStart.request();
        }
    }

    private void startCompaction() {
        if (compaction == null) {
            compaction = log.startCompaction();
            snapshots = snapshotFactory.get();
            runStep(compaction);
        }
    }

    private void runStep(MetadataLog.Compaction current) {
        int maxChunkCount = current.getStepChunkCount();
        if (!snapshots.isEmpty()
                && snapshots.stream().allMatch(snapshot -> snapshot.writeStep(current::writeRecord, maxChunkCount))) {
            snapshots = List.of();
            current.commit();
        }
        if (snapshots.isEmpty() && current.tryFinish()) {
            compaction = null;
            requestCompactionIfDue();
        } else {
            scheduler.schedule(STEP_DELAY_NANOS, () -> runStep(current));
        }
    }
}

package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.port.ChunkFiles;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one device transfers next. It gives one extent at a time a turn, so that a hard disk seeks rarely, and
 * submits the extent in short pieces, so that another job's request waits for little. See journal/design/disk-scheduler.md.
 */
final class DeviceScheduler {
    /** A turn of this duration spends 3% of it on a hard disk's seek. */
    private static final long TURN_NANOS = 250 * Durations.MILLISECOND;

    private static final int MIN_TURN_BYTES = 1 << 20;
    private static final int MAX_TURN_BYTES = 64 << 20;

    /** About as long as a seek. Two pieces keep the device busy. */
    private static final long PIECE_NANOS = 7 * Durations.MILLISECOND;

    private static final int MIN_PIECE_BYTES = 256 << 10;
    private static final int MAX_PIECE_BYTES = 8 << 20;
    /** The minimum sizes make a piece or a turn last at most this many times as long. */
    private static final int MAX_STRETCH_FACTOR = 16;

    private static final int MAX_PIECE_COUNT = 64;

    /** A reclaim's writes get this multiple of the reads' time, of the direct writes' time, and of the usual turn. */
    private static final int URGENT_WEIGHT = 8;

    /** Other nodes' merges get this multiple of the writes' time, except during a reclaim. Their end frees memory. */
    private static final int MERGE_WEIGHT = 32;

    /** Pieces in one direction that are this much later than expected do not hold up the other direction. */
    private static final long OVERDUE_NANOS = Durations.SECOND;

    /** An idle disk leaves unwritten what it writes in this fraction of the write-back delay: by default, in 1 s. */
    private static final int EARLY_WRITE_DIVISOR = 28;

    /** The pieces of one direction that are in the device. */
    private final class Direction {
        int pieceCount;
        long bytes;
        long progressNanos;

        boolean isOverdue() {
            return pieceCount > 0
                    && context.getNanos() - progressNanos
                            > OVERDUE_NANOS + 2 * Durations.getTransferNanos(bytes, getWriteBytesPerSecond());
        }
    }

    final List<Volume> volumes = new ArrayList<>();
    final DeviceMonitor monitor = new DeviceMonitor();
    private final DiskContext context;
    private final Trigger dispatch;
    private final Direction writes = new Direction();
    private final Direction reads = new Direction();
    private @Nullable Turn turn;
    private long remainingTurnBytes;
    private long lastUrgentNanos = Durations.NEVER;
    /** The weighted bytes by which the writes are ahead of the reads. */
    private long writeLeadBytes;
    /** The bytes that a reclaim writes before the next direct write. */
    private long urgentCreditBytes;

    private long dirtyLimitBytes = Long.MAX_VALUE;
    private long nextWriteNanos;
    private boolean delaying;
    private boolean pausing;
    private boolean probing;
    private boolean directWriteDue;
    private boolean lastReadWasWindow;
    private boolean batchOpen;

    DeviceScheduler(DiskContext context) {
        this.context = context;
        this.dispatch = new Trigger(context.scheduler, this::dispatchPieces);
    }

    void requestDispatch() {
        dispatch.request();
    }

    /** A configured rate is divided equally among the devices. */
    long getWriteBytesPerSecond() {
        long configuredRate = context.settings.writeBytesPerSecond();
        return configuredRate > 0
                ? Math.max(1, configuredRate / Math.max(1, context.devicesById.size()))
                : monitor.getBytesPerSecond();
    }

    long getDirtyLimitBytes() {
        return dirtyLimitBytes;
    }

    /** A disk divides its time by queued bytes, so beside other long transfers a whole turn is submitted at once. */
    boolean isShared() {
        return monitor.isContended()
                ? monitor.isShared() || isReclaiming()
                : monitor.isShared() && !monitor.hasForeignSyncs();
    }

    /**
     * Returns whether the node leaves its write-back to the kernel's flusher. Their requests would alternate in the full
     * queue, and each cost a seek. Beside other jobs, the flusher alone would get too little of the device.
     */
    boolean isYieldingToFlusher() {
        for (Volume volume : volumes) {
            if (volume.flusher.isActive()) {
                return !monitor.isContended();
            }
        }
        return false;
    }

    /** Returns whether the current dispatch found no writes in the device, so that its writes enter the queue together. */
    boolean isBatchOpen() {
        return batchOpen;
    }

    /** A short extent costs other jobs two seeks as well, so on a busy disk it waits one turn for more bytes. */
    boolean isWorthTurn(long bytes, long ageNanos) {
        return !monitor.isContended() || bytes >= getTurnBytes() / 2 || ageNanos >= TURN_NANOS;
    }

    /** Without a wait, a few slow streams would keep the disk seeking. */
    boolean isWorthSeek(long bytes, long ageNanos) {
        return bytes >= Math.min(MIN_TURN_BYTES, getTurnBytes() / 2) || ageNanos >= TURN_NANOS / 2;
    }

    int getTurnBytes() {
        return getBytesIn(TURN_NANOS, MIN_TURN_BYTES, MAX_TURN_BYTES);
    }

    /** Returns the delay that limits serial reads of {@code bytes} outside the turns to the reads' share of a reclaim. */
    long getDirectReadDelayNanos(int bytes) {
        return isReclaiming()
                ? URGENT_WEIGHT * (PIECE_NANOS + Durations.getTransferNanos(bytes, getWriteBytesPerSecond()))
                : 0;
    }

    /** Returns whether idle time should go to writes. Less unwritten data leaves the dirty limit to other jobs. */
    boolean hasEarlyWrites() {
        long nanos = context.settings.writeBackDelay().toNanos() / EARLY_WRITE_DIVISOR;
        return !monitor.isContended() && sumUnwrittenBytes() > Durations.getBytesIn(nanos, getWriteBytesPerSecond());
    }

    void addSample(ChunkFiles.Sample sample) {
        dirtyLimitBytes = sample.dirtyLimitBytes();
        monitor.addSample(context.getNanos(), sample.counters(), sumUnwrittenBytes(), getWriteBytesPerSecond());
    }

    /** Returns whether the caller must measure the rate, during which the device gets no other writes. */
    boolean tryStartProbe(long maxFileBytes) {
        if (probing
                || context.settings.writeBytesPerSecond() > 0
                || maxFileBytes < MIN_TURN_BYTES
                || writes.pieceCount + reads.pieceCount > 0
                || isYieldingToFlusher()
                || !monitor.needsProbe(context.getNanos())) {
            return false;
        }
        probing = true;
        monitor.recordProbe();
        return true;
    }

    /** {@code result} is null after a failure. */
    void finishProbe(ChunkFiles.@Nullable ProbeResult result) {
        probing = false;
        monitor.recordProbe();
        monitor.addProbeResult(context.getNanos(), result);
        requestDispatch();
    }

    private void dispatchPieces() {
        batchOpen = writes.pieceCount == 0;
        while (hasRoom()) {
            if (turn == null
                    || getDirection(turn).isOverdue()
                    || (turn.getKind().isEarly() && hasReads())) {
                turn = selectTurn();
                if (turn == null) {
                    break;
                }
                remainingTurnBytes = turn.getKind() == Turn.Kind.URGENT_WRITE
                        ? getBytesIn(URGENT_WEIGHT * TURN_NANOS, MIN_TURN_BYTES, MAX_TURN_BYTES)
                        : getTurnBytes();
                // The seek costs about one piece.
                chargeTurn(turn, getPieceBytes());
                monitor.recordTurn();
            }
            if (tryDelayWrite(turn)) {
                break;
            }
            int bytes = submitPiece(turn);
            remainingTurnBytes -= bytes;
            if (bytes == 0
                    || remainingTurnBytes < getPieceBytes() / 2
                    || (turn.getKind().isWrite() && isShared())) {
                turn = null;
            }
        }
        // A pause is part of the time that a piece takes, so it lowers the measured rate.
        monitor.setBusy(
                context.getNanos(), pausing || writes.pieceCount + reads.pieceCount > 0 || isYieldingToFlusher());
    }

    private boolean tryDelayWrite(Turn current) {
        long delayNanos = nextWriteNanos - context.getNanos();
        if (delayNanos <= 0 || !current.getKind().isWrite() || current.getKind() == Turn.Kind.URGENT_WRITE) {
            return false;
        }
        monitor.recordPacingDelay();
        if (!delaying) {
            delaying = true;
            context.scheduler.schedule(delayNanos, () -> {
                delaying = false;
                dispatchPieces();
            });
        }
        return true;
    }

    private boolean hasRoom() {
        int pieceCount = (writes.isOverdue() ? 0 : writes.pieceCount) + (reads.isOverdue() ? 0 : reads.pieceCount);
        long bytes = (writes.isOverdue() ? 0 : writes.bytes) + (reads.isOverdue() ? 0 : reads.bytes);
        if (isYieldingToSyncs()) {
            return pieceCount == 0 && !pausing;
        }
        long limitBytes = isShared() ? getTurnBytes() : 2L * getPieceBytes();
        return pieceCount < (isShared() ? 1 : 2)
                || (pieceCount < MAX_PIECE_COUNT && bytes + getPieceBytes() / 2 < limitBytes);
    }

    private @Nullable Turn selectTurn() {
        Turn write = probing || writes.isOverdue() ? null : selectWrite();
        if (hasReads() && (write == null || write.getKind().isEarly() || writeLeadBytes > 0)) {
            return startReadTurn();
        }
        if (write != null || probing || reads.isOverdue() || monitor.isContended() || isYieldingToFlusher()) {
            directWriteDue = write instanceof WriteBackQueue.Candidate;
            return write;
        }
        return context.preloader.startEarlyTurn(this);
    }

    /** Windows exist for reads that wait, so they go before announced slots, and alternate with the awaited ones. */
    private Turn startReadTurn() {
        boolean windowDue = !(lastReadWasWindow && context.preloader.hasAwaitedSlots(this));
        lastReadWasWindow = windowDue && context.readAhead.hasQueuedWindows(this);
        return lastReadWasWindow ? context.readAhead.startTurn(this) : context.preloader.startTurn(this);
    }

    /** Direct writes alternate with required write-backs. During a reclaim they get a small share, so no task stops. */
    private @Nullable Turn selectWrite() {
        boolean aboveThreshold = context.getUnwrittenBytes() - writes.bytes > context.writeBackThresholdBytes;
        boolean earlyWrites = hasEarlyWrites();
        WriteBackQueue.Candidate writeBack = null;
        for (Volume volume : volumes) {
            writeBack = volume.writeBack.selectCandidate(writeBack, aboveThreshold, earlyWrites);
        }
        Turn direct = context.writer.findDirectTurn(this);
        if (writeBack != null && writeBack.getKind() == Turn.Kind.URGENT_WRITE) {
            lastUrgentNanos = context.getNanos();
            return direct != null && urgentCreditBytes == 0 ? direct : writeBack;
        }
        return direct != null
                        && (directWriteDue
                                || writeBack == null
                                || writeBack.getKind().isEarly())
                ? direct
                : writeBack;
    }

    private int submitPiece(Turn current) {
        boolean write = current.getKind().isWrite();
        Direction direction = getDirection(current);
        // A direct write has one piece in the device, and a reclaim would take the turn after it.
        boolean wholeTurn = isShared() ? write : isReclaiming() && current.getKind() == Turn.Kind.WRITE;
        int maxBytes = wholeTurn ? (int) remainingTurnBytes : getPieceBytes();
        long startNanos = context.getNanos();
        int bytes = current.submitPiece(maxBytes, completedBytes -> {
            pauseIfSyncInProgress(context.getNanos() - startNanos);
            direction.pieceCount--;
            direction.bytes -= completedBytes;
            direction.progressNanos = context.getNanos();
            monitor.recordCompletion(write, completedBytes);
            requestDispatch();
        });
        if (bytes > 0) {
            if (direction.pieceCount++ == 0) {
                direction.progressNanos = context.getNanos();
            }
            direction.bytes += bytes;
            monitor.recordSubmission(write, bytes);
            chargeTurn(current, bytes);
            long pacingRate = write && !isShared() ? monitor.getPacingBytesPerSecond(context.getNanos()) : 0;
            if (pacingRate > 0) {
                // A timer that was late by up to one piece is made up for.
                nextWriteNanos =
                        Math.min(Math.max(nextWriteNanos, context.getNanos() - PIECE_NANOS), context.getNanos())
                                + Durations.getTransferNanos(bytes, pacingRate);
            }
        }
        return bytes;
    }

    /** A piece that took two more seeks has waited for a request of an fsync. The pause lets its other two pass. */
    private void pauseIfSyncInProgress(long pieceNanos) {
        if (isYieldingToSyncs() && pieceNanos > 3 * PIECE_NANOS && !pausing) {
            pausing = true;
            context.scheduler.schedule(2 * PIECE_NANOS, () -> {
                pausing = false;
                dispatchPieces();
            });
        }
    }

    private void chargeTurn(Turn current, long bytes) {
        long weight = isReclaiming() ? URGENT_WEIGHT : 1;
        long readDivisor = current.getKind() == Turn.Kind.MERGE_READ && !isReclaiming() ? MERGE_WEIGHT : 1;
        writeLeadBytes += current.getKind().isWrite() ? bytes : -weight * bytes / readDivisor;
        writeLeadBytes = Math.max(-weight * getTurnBytes(), Math.min(weight * getTurnBytes(), writeLeadBytes));
        if (current.getKind().isWrite()) {
            urgentCreditBytes += current.getKind() == Turn.Kind.URGENT_WRITE ? -bytes : weight * bytes;
            urgentCreditBytes = Math.max(0, Math.min(weight * getTurnBytes(), urgentCreditBytes));
        }
    }

    private boolean hasReads() {
        return !reads.isOverdue()
                && (context.readAhead.hasQueuedWindows(this) || context.preloader.hasQueuedSlots(this));
    }

    private boolean isReclaiming() {
        return context.getNanos() - lastUrgentNanos < 4 * URGENT_WEIGHT * TURN_NANOS;
    }

    private Direction getDirection(Turn current) {
        return current.getKind().isWrite() ? writes : reads;
    }

    private int getPieceBytes() {
        return getBytesIn(PIECE_NANOS, isYieldingToSyncs() ? 0 : MIN_PIECE_BYTES, MAX_PIECE_BYTES);
    }

    /** An fsync is several requests in sequence, and each waits for all pieces that are in the device. */
    private boolean isYieldingToSyncs() {
        return monitor.hasForeignSyncs() && !isShared() && !isReclaiming();
    }

    /** Uses the rate of all jobs together. Otherwise a busy disk would get shorter turns, and become slower still. */
    private int getBytesIn(long nanos, int minBytes, int maxBytes) {
        long rate = Math.max(getWriteBytesPerSecond(), monitor.getTotalBytesPerSecond());
        long bytes = Durations.getBytesIn(nanos, rate);
        // On a very slow disk, minBytes would outlast the rate samples and finally the watchdog.
        long floorBytes = Math.max(DiskStore.BLOCK_BYTES, Math.min(minBytes, MAX_STRETCH_FACTOR * bytes));
        return (int) Math.max(floorBytes, Math.min(maxBytes, bytes)) & -DiskStore.BLOCK_BYTES;
    }

    long sumUnwrittenBytes() {
        long bytes = 0;
        for (Volume volume : volumes) {
            bytes += volume.writeBack.getUnwrittenBytes();
        }
        return bytes;
    }
}

package io.spongepool.node.metadata;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.Scheduler;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.memory.MappedMemoryStore;
import io.spongepool.protocol.SessionId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies the log, and the staged chunks that {@link SessionActivity} selects, to a {@link DiskMirror}. Runs on the core executor, so
 * that no slot changes during its copy. See journal/design/tmpfs-mirror.md.
 */
public final class DiskMirrorWriter {
    /** Between two copies of the log's new records. They reach only the page cache, so a shorter interval adds no seeks. */
    static final long LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Between two scans of staging, which take time for each chunk. */
    static final long SCAN_INTERVAL_NANOS = 5 * LOG_INTERVAL_NANOS;

    /** The least that a chunk counts for, since each copy is a file. */
    private static final int MIN_CHARGED_BYTES = 16 << 10;

    /** A pass copies about this many bytes of chunks, and as many of the log. That bounds its time and the queue. */
    private static final int MAX_PASS_BYTES = 2 << 20;

    private static final long BACKLOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The mirror may exceed {@code disk.size} by this much. Its log counts in multiples of it. */
    private static final int CAP_TOLERANCE_BYTES = 512 << 10;

    /** The accounting of the disk store, whose cap is {@code disk.size}. */
    public interface DiskAccounting {
        /** Counts {@code logBytes} in place of the previous value, and returns the bytes below the cap, or minus the excess. */
        long chargeLog(long logBytes);

        /** Reports a deletion that makes room for placed chunks, so that no write is refused before the free space shows it. */
        void expectFreedBytes(long bytes);
    }

    /** Where a mirror is. */
    enum Site {
        /** In a disk directory, from which it can move beside the socket. */
        DISK_WITH_FALLBACK,

        /** In a disk directory, while the socket is on a tmpfs. A log without room then exceeds {@code disk.size}. */
        DISK,
        BESIDE_SOCKET
    }

    /** What has been queued for one mirror. */
    private static final class Progress {
        final DiskMirror mirror;
        final Map<StagedChunk, Integer> copiedLengths = new HashMap<>();
        final Site site;

        /** The space that the copies of chunks take. */
        long copiedBytes;

        long generation = -1;
        int nameIndex;

        /** The end of the copied records of {@link #generation}. */
        int logLength;

        /** Whether the file of {@link #generation} has a header, and its predecessor is deleted. */
        boolean committed;

        boolean published;

        Progress(DiskMirror mirror, Site site) {
            this.site = site;
            this.mirror = mirror;
        }
    }

    private final MappedMetadataLog log;
    private final MappedMemoryStore staging;
    private final DiskAccounting accounting;
    private final Scheduler scheduler;
    private final LocalChunkTable stagedChunks = StagedChunk.createTable();
    private final SessionActivity activity;
    private @Nullable Progress progress;
    private boolean scheduled;
    private int remainingPassBytes;
    private long nextScanNanos;

    /** Create it before {@code log} is replayed. */
    public DiskMirrorWriter(
            MappedMetadataLog log,
            MappedMemoryStore staging,
            SessionActivity activity,
            DiskAccounting accounting,
            Scheduler scheduler) {
        this.activity = activity;
        this.accounting = accounting;
        this.log = log;
        this.staging = staging;
        this.scheduler = scheduler;
        log.setListener(this::onRecord);
    }

    void setMirror(DiskMirror mirror, Site site) {
        progress = new Progress(mirror, site);
        nextScanNanos = scheduler.getNanos();
        runPass();
    }

    /** Stops the mirror if its log was removed, and deletes the copies for which the size cap or the file system has no room. */
    void checkMirror() {
        if (progress != null && progress.committed) {
            progress.mirror.checkFile(DiskMirror.LOG_NAMES.get(progress.nameIndex));
            // A compaction appends no record.
            if (progress.copiedBytes > 0
                    || progress.generation != log.getActiveFile().getGeneration()) {
                progress.mirror.sampleSpace();
                schedulePass(0);
            }
        }
    }

    /** Copies the chunks of all sessions, and waits for the disk. Call it after the core executor has stopped. */
    void flushMirror(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Progress current = progress;
        boolean complete = false;
        while (current != null && current.mirror.waitUntilIdle(deadlineNanos) && !complete) {
            copyChanges(current, true);
            current.mirror.sampleSpace();
            complete = remainingPassBytes > 0 || current.mirror.getFailure() != null;
        }
    }

    private void onRecord(LogRecord record) {
        stagedChunks.addRecord(record);
        schedulePass(LOG_INTERVAL_NANOS);
    }

    private void schedulePass(long delayNanos) {
        if (!scheduled && progress != null) {
            scheduled = true;
            scheduler.schedule(delayNanos, () -> {
                scheduled = false;
                runPass();
            });
        }
    }

    private void runPass() {
        Progress current = progress;
        if (current == null || current.mirror.getFailure() != null) {
            progress = null;
        } else if (current.mirror.isBusy()) {
            schedulePass(BACKLOG_INTERVAL_NANOS);
        } else if (remainingPassBytes > 0 && scheduler.getNanos() - nextScanNanos < 0) {
            copyLog(current);
            schedulePass(LOG_INTERVAL_NANOS);
        } else {
            nextScanNanos = scheduler.getNanos() + SCAN_INTERVAL_NANOS;
            if (!copyChanges(current, false)) {
                schedulePass(remainingPassBytes > 0 ? LOG_INTERVAL_NANOS : BACKLOG_INTERVAL_NANOS);
            }
            current.mirror.sampleSpace();
        }
    }

    /** Returns whether the mirror lacks nothing now. */
    private boolean copyChanges(Progress current, boolean includesFastWriters) {
        Map<StagedChunk, Integer> lengths = StagedChunk.listLengths(stagedChunks);
        activity.recordScan(lengths, scheduler.getNanos());
        remainingPassBytes = MAX_PASS_BYTES;
        long capRoomBytes = updateSizeCap(current);
        if (capRoomBytes < 0
                && current.site == Site.DISK_WITH_FALLBACK
                && log.getActiveFile().getLength() > CAP_TOLERANCE_BYTES) {
            current.mirror.stop(new IOException("the metadata log has no room within disk.size"));
            return true;
        }
        long roomBytes = Math.min(capRoomBytes, current.copiedBytes + current.mirror.getSpareBytes());
        boolean chunksComplete = true;
        for (Map.Entry<SessionId, List<StagedChunk>> entry :
                listUncopiedChunks(current, lengths).entrySet()) {
            List<StagedChunk> chunks = entry.getValue();
            List<StagedChunk> dueChunks = includesFastWriters
                    ? chunks
                    : activity.selectDueChunks(
                            entry.getKey(), chunks, chunk -> getChargedBytes(current, chunk, lengths));
            chunksComplete &= copyChunks(current, dueChunks, lengths, roomBytes) && dueChunks.size() == chunks.size();
        }
        if (!copyLog(current)) {
            remainingPassBytes = 0;
            return false;
        }
        // The mirror's log no longer names the chunks that have left staging. The others yield to placed chunks.
        for (StagedChunk chunk : List.copyOf(current.copiedLengths.keySet())) {
            if (!lengths.containsKey(chunk) || current.copiedBytes > roomBytes) {
                long freedBytes = roundToBlocks(requireNonNull(current.copiedLengths.remove(chunk)));
                if (current.copiedBytes > roomBytes) {
                    accounting.expectFreedBytes(freedBytes);
                }
                current.copiedBytes -= freedBytes;
                current.mirror.deleteFile(chunk.formatFileName());
            }
        }
        if (!current.published && remainingPassBytes > 0) {
            current.published = true;
            current.mirror.publish();
        }
        return chunksComplete && remainingPassBytes > 0;
    }

    /** Returns the space that the copies of chunks may take. It is negative if the log has no room either. */
    private long updateSizeCap(Progress current) {
        if (current.site != Site.BESIDE_SOCKET) {
            long belowCapBytes = accounting.chargeLog(log.getActiveFile().getLength() & -CAP_TOLERANCE_BYTES);
            return Math.min(belowCapBytes, Long.MAX_VALUE / 2) + CAP_TOLERANCE_BYTES;
        }
        // Until then the room stays reserved, for a return to a disk directory.
        if (current.mirror.isPublished()) {
            accounting.chargeLog(0);
        }
        return Long.MAX_VALUE;
    }

    private static long roundToBlocks(int length) {
        return ((long) length + NativeFile.BLOCK_BYTES - 1) & -NativeFile.BLOCK_BYTES;
    }

    private static Map<SessionId, List<StagedChunk>> listUncopiedChunks(
            Progress current, Map<StagedChunk, Integer> lengths) {
        Map<SessionId, List<StagedChunk>> chunksBySession = new HashMap<>();
        lengths.forEach((chunk, length) -> {
            if (length > current.copiedLengths.getOrDefault(chunk, 0)) {
                chunksBySession
                        .computeIfAbsent(chunk.sessionId(), unused -> new ArrayList<>())
                        .add(chunk);
            }
        });
        return chunksBySession;
    }

    private static int getChargedBytes(Progress current, StagedChunk chunk, Map<StagedChunk, Integer> lengths) {
        return Math.max(
                MIN_CHARGED_BYTES, lengths.getOrDefault(chunk, 0) - current.copiedLengths.getOrDefault(chunk, 0));
    }

    /** Returns false if the pass, or {@code roomBytes} for all copies, has no room for all of them. */
    private boolean copyChunks(
            Progress current, List<StagedChunk> chunks, Map<StagedChunk, Integer> lengths, long roomBytes) {
        for (StagedChunk chunk : chunks) {
            int offset = current.copiedLengths.getOrDefault(chunk, 0);
            int length = lengths.getOrDefault(chunk, 0);
            long copiedBytes = current.copiedBytes + roundToBlocks(length) - roundToBlocks(offset);
            if (remainingPassBytes <= 0 || copiedBytes > roomBytes) {
                return false;
            }
            current.copiedBytes = copiedBytes;
            current.mirror.writeRange(
                    chunk.formatFileName(),
                    offset,
                    staging.slice(chunk.address(), length).position(offset),
                    offset == 0);
            current.copiedLengths.put(chunk, length);
            remainingPassBytes -= Math.max(MIN_CHARGED_BYTES, length - offset);
        }
        return true;
    }

    /**
     * Returns whether the copy is current. A new generation goes to the other name and gets its header last, so that one file is
     * always intact. A rename would make ext4 write the file at once.
     */
    private boolean copyLog(Progress current) {
        LogFile source = log.getActiveFile();
        boolean restarted = current.generation != source.getGeneration();
        if (restarted) {
            current.nameIndex ^= current.committed ? 1 : 0;
            current.mirror.deleteFile(DiskMirror.LOG_NAMES.get(current.nameIndex));
            current.generation = source.getGeneration();
            current.logLength = LogFile.HEADER_BYTES;
            current.committed = false;
        } else if (current.logLength == source.getLength()) {
            return true;
        }
        String name = DiskMirror.LOG_NAMES.get(current.nameIndex);
        int end = Math.min(source.getLength(), current.logLength + MAX_PASS_BYTES);
        current.mirror.writeRange(
                name,
                current.logLength,
                source.getRecords().position(current.logLength).limit(end),
                restarted);
        current.logLength = end;
        if (end < source.getLength()) {
            return false;
        }
        current.mirror.writeRange(name, 0, source.getRecords().position(0).limit(LogFile.HEADER_BYTES), false);
        if (!current.committed) {
            current.committed = true;
            current.mirror.deleteFile(DiskMirror.LOG_NAMES.get(current.nameIndex ^ 1));
        }
        return true;
    }
}

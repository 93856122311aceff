package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * The space of one file system, which several directories may share. Samples lag behind writes and deletes, so it keeps
 * a lower bound for new slots, and an upper bound that a refusal waits for. See journal/bugs/delete-does-not-make-room.md.
 */
final class FileSystemSpace {
    /** Covers the kernel's write-back delay and the commit interval of btrfs, 30 s each. */
    private static final long MAX_LAG_NANOS = 70 * Durations.SECOND;

    /** Covers a truncation in the background, and the removal of a dead task's files. */
    private static final long DELETE_NANOS = 3 * Durations.SECOND;

    /** Further deletes extend {@link #expectedBytes} up to this time, so that it cannot hide other jobs' writes. */
    private static final long MAX_EXPECTATION_NANOS = 10 * Durations.SECOND;

    private static final long COMMIT_INTERVAL_NANOS = 2 * Durations.SECOND;

    /** With tasks' files, another sample is taken once slots have taken this part of the available space. */
    private static final int SAMPLE_DIVISOR = 4;

    /** When a completed commit had started, and {@link #getAddedBytes} at that time. */
    record Commit(long startNanos, long addedBytes) {}

    /** The state before the system call of a sample. */
    record SampleStart(long nanos, long occupiedBytes, long externalGrowthBytes, Commit commit) {}

    final List<Volume> volumes = new ArrayList<>();
    private final DiskContext context;
    private final boolean spaceLags;

    /** A lower bound on the free space plus that of the node's chunk files. */
    private long usableBytes;

    /** The same figure as the last sample had it, and as it may be once the recent deletes show, or 0. */
    private long sampledBytes;

    private long expectedBytes;
    private long firstDeleteNanos;
    private long lastDeleteNanos;

    /** The sums of all writes to chunk files, of all releases of their space, and of all growth of tasks' files. */
    private long writtenBytes;

    private long releasedBytes;
    private long externalGrowthBytes;

    private long unlentBytes;
    private long externalBytes;
    private long lastExternalWriteNanos = Durations.NEVER;
    private long sampledAvailableBytes;
    private Commit commit = new Commit(Durations.NEVER, 0);
    private long nextCommitNanos = Durations.NEVER;

    FileSystemSpace(DiskContext context, boolean spaceLags) {
        this.context = context;
        this.spaceLags = spaceLags;
    }

    long getAvailableBytes() {
        return getBytesAbove(usableBytes, context.settings.reserveBytes());
    }

    long getLendableBytes() {
        return getBytesAbove(usableBytes, getLendReserveBytes());
    }

    /** Returns what {@link #getAvailableBytes} may be after the next samples. */
    long getMaxAvailableBytes() {
        return getBytesAbove(getMaxUsableBytes(), context.settings.reserveBytes());
    }

    long getMaxLendableBytes() {
        return getBytesAbove(getMaxUsableBytes(), getLendReserveBytes());
    }

    /** Returns the space above the reserve that no file occupies. Unlike available space, it excludes freed slots. */
    long getUnoccupiedBytes() {
        return usableBytes - context.settings.reserveBytes() - sumOccupiedBytes();
    }

    /** Returns whether the slots since the last sample could collide with writes that tasks have not reported yet. */
    boolean needsSample() {
        return externalBytes > 0
                && sampledAvailableBytes - getAvailableBytes() > sampledAvailableBytes / SAMPLE_DIVISOR;
    }

    /** Sets the bytes of tasks' own files. Until a sample shows where they are, a change counts on each file system. */
    void setExternalBytes(long bytes) {
        long growthBytes = bytes - externalBytes;
        externalBytes = bytes;
        if (growthBytes > 0) {
            usableBytes -= growthBytes;
            expectedBytes = Math.max(0, expectedBytes - growthBytes);
            externalGrowthBytes += growthBytes;
            lastExternalWriteNanos = context.getNanos();
        } else if (growthBytes < 0) {
            recordDelete(-growthBytes);
        }
    }

    void recordWrite(int bytes) {
        writtenBytes += bytes;
    }

    SampleStart startSample() {
        return new SampleStart(context.getNanos(), sumOccupiedBytes(), externalGrowthBytes, commit);
    }

    void addSample(ChunkFiles.Sample sample, SampleStart start) {
        long occupiedBytes = sumOccupiedBytes();
        // Released space is no longer occupied, and may not be free yet.
        if (writtenBytes - occupiedBytes > releasedBytes) {
            recordDelete(0);
        }
        releasedBytes = writtenBytes - occupiedBytes;
        // Files grow and shrink during the call, and the smaller of the two sums does not overstate the space.
        sampledBytes = sample.freeBytes() + Math.min(start.occupiedBytes(), occupiedBytes);
        long newBytes = sampledBytes - (externalGrowthBytes - start.externalGrowthBytes());
        // A rise counts only as far as recent writes, which may be both free and occupied, do not explain it.
        long recentBytes = spaceLags
                ? Math.min(sumRecentBytes(), getAddedBytes() - start.commit().addedBytes())
                : 0;
        // A fall counts only beyond the writes during the call, which may be neither free nor in the smaller sum.
        long concurrentBytes = context.writer.getCopyingBytes() + Math.max(0, occupiedBytes - start.occupiedBytes());
        usableBytes = Math.min(newBytes + concurrentBytes, Math.max(usableBytes, newBytes - recentBytes));
        unlentBytes = sample.sizeBytes() / 100 * (100 - context.settings.maxUsagePercent());
        sampledAvailableBytes = getAvailableBytes();
        long visibleNanos =
                spaceLags ? Math.max(start.commit().startNanos(), start.nanos() - MAX_LAG_NANOS) : start.nanos();
        if (visibleNanos - lastDeleteNanos >= DELETE_NANOS
                || visibleNanos - firstDeleteNanos >= MAX_EXPECTATION_NANOS) {
            expectedBytes = 0;
        }
    }

    /** Has a lagging file system show its true free space. It writes other jobs' dirty pages too, so call it rarely. */
    void requestCommit() {
        if (!spaceLags || context.getNanos() < nextCommitNanos) {
            return;
        }
        Commit started = new Commit(context.getNanos(), getAddedBytes());
        volumes.stream().filter(Volume::isHealthy).findFirst().ifPresent(volume -> {
            nextCommitNanos = Long.MAX_VALUE;
            volume.files.syncFileSystem(succeeded -> {
                nextCommitNanos = context.getNanos() + COMMIT_INTERVAL_NANOS;
                commit = succeeded ? started : commit;
            });
        });
    }

    void recordDelete(long bytes) {
        lastDeleteNanos = context.getNanos();
        firstDeleteNanos = expectedBytes == 0 ? lastDeleteNanos : firstDeleteNanos;
        expectedBytes = Math.max(expectedBytes, usableBytes) + bytes;
    }

    private long getAddedBytes() {
        return writtenBytes + externalGrowthBytes;
    }

    private long getMaxUsableBytes() {
        return Math.max(usableBytes, Math.max(sampledBytes, expectedBytes));
    }

    private long getLendReserveBytes() {
        return Math.max(context.settings.reserveBytes(), unlentBytes);
    }

    private long sumOccupiedBytes() {
        long bytes = 0;
        for (Volume volume : volumes) {
            bytes += volume.occupiedBytes;
        }
        return bytes;
    }

    private long sumRecentBytes() {
        long recentExternalBytes = context.getNanos() - lastExternalWriteNanos < MAX_LAG_NANOS ? externalBytes : 0;
        return recentExternalBytes
                + context.chunkFilesById.values().stream()
                        .filter(chunkFile -> chunkFile.volume.space.equals(this)
                                && context.getNanos() - chunkFile.lastAppendNanos < MAX_LAG_NANOS)
                        .mapToLong(chunkFile -> chunkFile.occupiedBytes)
                        .sum();
    }

    private long getBytesAbove(long totalBytes, long reserveBytes) {
        long bytes = totalBytes - reserveBytes;
        for (Volume volume : volumes) {
            bytes -= volume.slotBytes;
        }
        return Math.max(0, bytes);
    }
}

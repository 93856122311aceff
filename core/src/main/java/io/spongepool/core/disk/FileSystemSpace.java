package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.SegmentFiles;
import java.util.ArrayList;
import java.util.List;

/** The space of one file system, which several directories may share. */
final class FileSystemSpace {
    /** Covers the kernel's write-back delay and the commit interval of btrfs, 30 s each. */
    private static final long MAX_LAG_NANOS = 70 * Durations.SECOND;

    final List<Volume> volumes = new ArrayList<>();
    private final DiskContext context;
    private final boolean spaceLags;
    /** The free space plus that of the node's segments. */
    private long usableBytes;

    private long unlentBytes;
    private long externalBytes;
    private long lastExternalWriteNanos = Durations.NEVER;

    FileSystemSpace(DiskContext context, boolean spaceLags) {
        this.context = context;
        this.spaceLags = spaceLags;
    }

    long getAvailableBytes() {
        return getBytesAbove(context.settings.reserveBytes());
    }

    long getLendableBytes() {
        return getBytesAbove(Math.max(context.settings.reserveBytes(), unlentBytes));
    }

    /** Returns the space above the reserve that no file occupies. Unlike available space, it excludes freed slots. */
    long getUnoccupiedBytes() {
        return usableBytes - context.settings.reserveBytes() - sumOccupiedBytes();
    }

    long sumOccupiedBytes() {
        long bytes = 0;
        for (Volume volume : volumes) {
            bytes += volume.occupiedBytes;
        }
        return bytes;
    }

    /** Sets the bytes of tasks' own files, any of which may be on this file system. */
    void setExternalBytes(long bytes) {
        if (spaceLags && bytes > externalBytes) {
            usableBytes -= bytes - externalBytes;
            lastExternalWriteNanos = context.getNanos();
        }
        externalBytes = bytes;
    }

    /** Files grow and shrink during the call, and the smaller of the two sums does not overstate the space. */
    void addSample(SegmentFiles.Sample sample, long initialOccupiedBytes) {
        long sampledBytes = sample.freeBytes() + Math.min(initialOccupiedBytes, sumOccupiedBytes());
        // A rise counts only as far as recent writes, which may be both free and occupied, do not explain it.
        long recentBytes = spaceLags ? sumRecentBytes() : 0;
        // A fall counts only beyond the writes during the call, which may be neither free nor in the smaller sum.
        long writtenBytes = context.writer.getCopyingBytes() + Math.max(0, sumOccupiedBytes() - initialOccupiedBytes);
        usableBytes = Math.min(sampledBytes + writtenBytes, Math.max(usableBytes, sampledBytes - recentBytes));
        unlentBytes = sample.sizeBytes() / 100 * (100 - context.settings.maxUsagePercent());
    }

    private long sumRecentBytes() {
        long recentExternalBytes = context.getNanos() - lastExternalWriteNanos < MAX_LAG_NANOS ? externalBytes : 0;
        return recentExternalBytes
                + context.segmentsById.values().stream()
                        .filter(segment -> segment.volume.space.equals(this)
                                && context.getNanos() - segment.lastAppendNanos < MAX_LAG_NANOS)
                        .mapToLong(segment -> segment.occupiedBytes)
                        .sum();
    }

    private long getBytesAbove(long reserveBytes) {
        long bytes = usableBytes - reserveBytes;
        for (Volume volume : volumes) {
            bytes -= volume.slotBytes;
        }
        return Math.max(0, bytes);
    }
}

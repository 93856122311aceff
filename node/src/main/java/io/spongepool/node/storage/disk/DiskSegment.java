package io.spongepool.node.storage.disk;

import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An append-only file of chunks. A range is written once and never reused: freed ranges become holes, and the file is
 * deleted when none is live. The lock of its directory guards the mutable fields.
 */
final class DiskSegment {
    /** Includes the version of the format. */
    static final String FILE_PREFIX = "chunks-v1-";

    final DiskDirectory directory;
    final long id;
    /** The stream that appends to this segment, if it is active. */
    final long streamId;

    final Path path;

    /** An earlier process wrote the file, so any of its pages may be dirty. */
    final boolean inherited;

    /** The disk has refused some of its pages, which must therefore stay in the page cache. */
    volatile boolean writeBackFailed;

    boolean created;
    long lastAppendNanos;
    /** The end of the ranges that were assigned to writes. */
    int appendOffset;

    int liveBytes;

    /** The file system space that the file occupies. */
    int occupiedBytes;

    /** The end offsets of the freed ranges that are not yet holes, by start offset. */
    private NavigableMap<Integer, Integer> freedRanges = new TreeMap<>();

    /** The first {@code length} bytes exist and are free unless they are restored. */
    DiskSegment(DiskDirectory directory, long id, long streamId, int length) {
        this.directory = directory;
        this.id = id;
        this.streamId = streamId;
        this.path = directory.path.resolve(FILE_PREFIX + id);
        inherited = length > 0;
        appendOffset = length;

        occupiedBytes = length;
        addFreedRange(0, length);
    }

    /** Makes a freed range live, and returns false if it is outside the file or overlaps a live range. */
    boolean restoreRange(int offset, int length) {
        Map.Entry<Integer, Integer> range = freedRanges.floorEntry(offset);
        if (range == null || range.getValue() < offset + length) {
            return false;
        }
        freedRanges.remove(range.getKey());
        addFreedRange(range.getKey(), offset);
        addFreedRange(offset + length, range.getValue());
        liveBytes += length;
        return true;
    }

    void freeRange(int offset, int length) {
        liveBytes -= length;
        addFreedRange(offset, offset + length);
    }

    NavigableMap<Integer, Integer> takeFreedRanges() {
        NavigableMap<Integer, Integer> ranges = freedRanges;
        freedRanges = new TreeMap<>();
        return ranges;
    }

    void addFreedRange(int startOffset, int endOffset) {
        if (startOffset < endOffset) {
            Map.Entry<Integer, Integer> previous = freedRanges.floorEntry(startOffset);
            Integer nextEndOffset = freedRanges.remove(endOffset);
            freedRanges.put(
                    previous != null && previous.getValue() == startOffset ? previous.getKey() : startOffset,
                    nextEndOffset != null ? nextEndOffset : endOffset);
        }
    }
}

package io.spongepool.mount.store;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Maps the ranges of a file to ranges of segments, and counts each segment's live bytes. Unmapped ranges are holes. */
final class BlockMap {
    record Extent(long fileOffset, int length, LogSegment segment, int segmentOffset) {
        long getEndOffset() {
            return fileOffset + length;
        }

        /** Returns the part between two file offsets, which must overlap this extent. */
        Extent sliceRange(long startOffset, long endOffset) {
            long sliceOffset = Math.max(startOffset, fileOffset);
            return new Extent(
                    sliceOffset,
                    (int) (Math.min(endOffset, getEndOffset()) - sliceOffset),
                    segment,
                    segmentOffset + (int) (sliceOffset - fileOffset));
        }
    }

    private final TreeMap<Long, Extent> extents = new TreeMap<>();
    private final Consumer<LogSegment> deadSegmentHandler;
    private long liveBytes;

    /** {@code deadSegmentHandler} runs when a segment loses its last live byte. */
    BlockMap(Consumer<LogSegment> deadSegmentHandler) {
        this.deadSegmentHandler = deadSegmentHandler;
    }

    int getExtentCount() {
        return extents.size();
    }

    long getLiveBytes() {
        return liveBytes;
    }

    /** Returns a view of the extents that overlap the range, in file order. The first and last may exceed it. */
    Collection<Extent> findExtents(long startOffset, long endOffset) {
        if (startOffset >= endOffset) {
            return List.of();
        }
        Map.Entry<Long, Extent> first = extents.floorEntry(startOffset);
        long firstOffset =
                first != null && first.getValue().getEndOffset() > startOffset ? first.getKey() : startOffset;
        return extents.subMap(firstOffset, endOffset).values();
    }

    /** Returns the first mapped offset from {@code offset} on, or else the first of all, or else 0. */
    long findDataCyclically(long offset) {
        for (Extent extent : findExtents(offset, Long.MAX_VALUE)) {
            return Math.max(offset, extent.fileOffset());
        }
        return extents.isEmpty() ? 0 : extents.firstKey();
    }

    /** Returns the extents in {@code segment}, in its order. */
    List<Extent> listExtents(LogSegment segment) {
        return findExtents(segment.minFileOffset, segment.maxFileOffset).stream()
                .filter(extent -> extent.segment().equals(segment))
                .sorted(Comparator.comparingInt(Extent::segmentOffset))
                .toList();
    }

    /** Replaces what is mapped in the range of {@code extent}. */
    void putExtent(Extent extent) {
        LogSegment segment = extent.segment();
        // Counted first, so that the segment does not appear dead when it overwrites its only extent.
        segment.liveBytes += extent.length();
        liveBytes += extent.length();
        segment.minFileOffset = Math.min(segment.minFileOffset, extent.fileOffset());
        segment.maxFileOffset = Math.max(segment.maxFileOffset, extent.getEndOffset());
        removeRange(extent.fileOffset(), extent.getEndOffset());
        Map.Entry<Long, Extent> entry = extents.lowerEntry(extent.fileOffset());
        Extent previous = entry == null ? null : entry.getValue();
        if (previous != null
                && previous.segment().equals(segment)
                && previous.getEndOffset() == extent.fileOffset()
                && previous.segmentOffset() + previous.length() == extent.segmentOffset()) {
            storeExtent(new Extent(
                    previous.fileOffset(), previous.length() + extent.length(), segment, previous.segmentOffset()));
        } else {
            storeExtent(extent);
        }
    }

    void removeRange(long startOffset, long endOffset) {
        for (Extent extent : List.copyOf(findExtents(startOffset, endOffset))) {
            extents.remove(extent.fileOffset());
            if (extent.fileOffset() < startOffset) {
                storeExtent(extent.sliceRange(0, startOffset));
            }
            if (extent.getEndOffset() > endOffset) {
                storeExtent(extent.sliceRange(endOffset, Long.MAX_VALUE));
            }
            int removedBytes = extent.sliceRange(startOffset, endOffset).length();
            liveBytes -= removedBytes;
            extent.segment().liveBytes -= removedBytes;
            if (extent.segment().liveBytes == 0) {
                deadSegmentHandler.accept(extent.segment());
            }
        }
    }

    private void storeExtent(Extent extent) {
        extents.put(extent.fileOffset(), extent);
    }
}

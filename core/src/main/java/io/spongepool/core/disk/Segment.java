package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.SegmentFiles.Range;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * An append-only file of slots. A range is written once and never reused: freed ranges become holes, and the file is
 * deleted when none is live.
 */
final class Segment {
    final long id;

    /** The freed ranges that are not yet holes. */
    final RangeSet freedRanges = new RangeSet();
    /** The allocated slots. */
    final RangeSet liveRanges = new RangeSet();
    /** The slots that are pool memory or not yet evicted, as far as the store knows. */
    final RangeSet pooledRanges = new RangeSet();
    /** The pooled slots that are on disk, and that a scan by another job would push out of the page cache. */
    final RangeSet inactiveRanges = new RangeSet();
    /** The ranges outside the write-back queue that may not be on disk, after a restart or a failure. */
    final RangeSet untrackedRanges = new RangeSet();

    /** The block after each read-ahead window. A wide merge continues there long after the window has expired. */
    final BitSet windowEndBlocks = new BitSet(0);

    /** The first block of each restored slot. */
    private final BitSet restoredBlocks = new BitSet(0);

    Volume volume;
    /** The end of the ranges that were assigned to writes. */
    int appendOffset;
    /** The file system space that the file occupies. */
    int occupiedBytes;
    /** The part of {@link #freedRanges} that was pool memory. */
    int freedPoolBytes;

    long lastAppendNanos = Durations.NEVER;

    /** False while the file is presumed to be in a directory that could not be listed. */
    boolean located = true;
    /** The disk has refused pages in {@link #untrackedRanges}, which must therefore stay in the page cache. */
    boolean writeBackFailed;

    Segment(Volume volume, long id) {
        this.volume = volume;
        this.id = id;
    }

    long getAddress(Range slot) {
        return new DiskAddress(id, slot.offset(), slot.length()).encode();
    }

    void restoreSlot(Range slot) {
        freedRanges.remove(slot);
        liveRanges.add(slot);
        restoredBlocks.set(slot.offset() / DiskStore.BLOCK_BYTES);
    }

    /** Returns the addresses of the restored slots that are not known to be on disk. No slot is added after a restore. */
    Set<Long> listUnconfirmedRestoredSlots() {
        Set<Long> addresses = new LinkedHashSet<>();
        restoredBlocks.stream().forEach(block -> {
            int offset = block * DiskStore.BLOCK_BYTES;
            int nextBlock = restoredBlocks.nextSetBit(block + 1);
            int maxEnd = nextBlock < 0 ? appendOffset : nextBlock * DiskStore.BLOCK_BYTES;
            Range slot = new Range(offset, Math.min(maxEnd, liveRanges.findNextGap(offset)) - offset);
            if (slot.length() > 0 && untrackedRanges.contains(slot)) {
                addresses.add(getAddress(slot));
            }
        });
        return addresses;
    }

    void addOccupiedBytes(int delta) {
        int bytes = Math.max(delta, -occupiedBytes);
        occupiedBytes += bytes;
        volume.occupiedBytes += bytes;
    }
}

package io.spongepool.node.storage.memory;

import io.spongepool.node.os.MemoryMapping;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Private memory in transparent huge pages, which dies with the process. See journal/lent-memory.md. */
public final class AnonymousSegment implements SegmentSource.Segment {
    private final MemoryMapping mapping =
            MemoryMapping.mapAnonymous(SegmentSource.SEGMENT_BYTES, MemoryMapping.HUGE_PAGE_BYTES);
    private volatile boolean hugePagesEnabled;

    public AnonymousSegment() throws IOException {
        mapping.adviseRange(0, SegmentSource.SEGMENT_BYTES, MemoryMapping.Advice.DONTDUMP);
        hugePagesEnabled = mapping.adviseRange(0, SegmentSource.SEGMENT_BYTES, MemoryMapping.Advice.HUGEPAGE);
    }

    @Override
    public MemoryMapping getMapping() {
        return mapping;
    }

    @Override
    public void populateRange(int offset, int length) {
        if (length < MemoryMapping.HUGE_PAGE_BYTES) {
            disableHugePages();
        }
        ByteBuffer range = mapping.slice(offset, length);
        for (int position = 0; position < length; position += MemoryMapping.PAGE_BYTES) {
            range.put(position, (byte) 0);
        }
    }

    @Override
    public void releaseRange(int offset, int length) {
        if (length < MemoryMapping.HUGE_PAGE_BYTES) {
            disableHugePages();
            // MADV_FREE splits a huge page at once. After MADV_DONTNEED alone, all of it would stay allocated.
            mapping.adviseRange(offset, length, MemoryMapping.Advice.FREE);
        }
        mapping.adviseRange(offset, length, MemoryMapping.Advice.DONTNEED);
    }

    /** Keeps faults and khugepaged from filling the rest of a partly resident huge page. Existing ones remain. */
    private void disableHugePages() {
        if (hugePagesEnabled) {
            mapping.adviseRange(0, SegmentSource.SEGMENT_BYTES, MemoryMapping.Advice.NOHUGEPAGE);
            hugePagesEnabled = false;
        }
    }
}

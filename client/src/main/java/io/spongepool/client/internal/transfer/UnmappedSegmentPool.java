package io.spongepool.client.internal.transfer;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.internal.jvm.FileDescriptors;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Segments for the read-ahead of a merge that is too wide for the JVM's memory limit. They are read with {@code pread},
 * so they count only toward the node's memory, and a read needs no round trip. Guarded by the memory's lock. See
 * journal/design/wide-merges.md.
 */
final class UnmappedSegmentPool extends SharedSegmentPool {
    /** For all sessions of the JVM. Each segment takes a descriptor. */
    private static final int MAX_SEGMENT_COUNT = 160;

    private static final int MAX_RANGE_BYTES = 32 << 10;

    private static final int MAX_PENDING_COUNT = 16;

    /** A file with this many consecutive requests is read alone, as when the runs have disjoint keys. */
    private static final int MIN_CONSECUTIVE_REQUESTS = 8;

    private long lastFileId;
    private long consecutiveCount;

    UnmappedSegmentPool(NodeSession session) {
        super(session, FrameHeader.UNMAPPED);
    }

    /** Returns the length of each stream's range, or 0 if the streams are too few for this pool. */
    int getRangeBytes() {
        // With two pages for each stream, no read waits.
        if (hasPagesPerStream(2)) {
            return 0;
        }
        int segmentCount = MAX_SEGMENT_COUNT;
        int rangeCount = memory.getHolderCount();
        if (retainsRanges()) {
            // A stream then has two ranges at a time, and one that gets none waits for a round trip at each call.
            segmentCount = hasFailedToGrow() ? memory.unmappedSegmentCount : segmentCount;
            rangeCount = 2 * (rangeCount + (session.startingRuns ? session.unreadFileCount : 0));
        }
        int bytes = Integer.highestOneBit(segmentCount * ProtocolLimits.SEGMENT_BYTES / rangeCount);
        return Math.max(TransferSegment.PAGE_BYTES, Math.min(MAX_RANGE_BYTES, bytes));
    }

    /** Returns whether the streams are too many for a page each, so that each keeps a range until it has left it. */
    boolean retainsRanges() {
        return !hasPagesPerStream(1);
    }

    private boolean hasPagesPerStream(int pageCount) {
        return (long) pageCount * memory.getHolderCount() * TransferSegment.PAGE_BYTES <= memory.limitBytes * 3L / 4;
    }

    /**
     * Counts a read request of the session, and returns the flags to add to it. This pool replaces the node's prefetch,
     * since both together can exceed the free memory of a full worker.
     */
    int recordRequest(long fileId) {
        consecutiveCount = fileId == lastFileId ? consecutiveCount + 1 : 1;
        lastFileId = fileId;
        return session.unmappedReadCount > 0 && consecutiveCount < MIN_CONSECUTIVE_REQUESTS && getRangeBytes() > 0
                ? FrameHeader.RANDOM
                : 0;
    }

    /** Fills {@code target} from {@code index} of {@code source}, or returns false. Call it without the lock. */
    static boolean tryReadBytes(TransferBuffer source, int index, ByteBuffer target) {
        // An interrupt closes the channel. One that arrives during the call costs only the ranges of this segment.
        boolean interrupted = Thread.interrupted();
        try {
            int length = target.remaining();
            return requireNonNull(source.segment.file).read(target, source.getSegmentOffset() + index) == length;
        } catch (IOException e) {
            return false;
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    void freeIdleSegments() {
        for (int index = segments.size() - 1; index >= 0; index--) {
            TransferSegment segment = segments.get(index);
            if (segment.isIdleFor(ClientMemory.IDLE_SEGMENT_NANOS)) {
                freeSegment(segment);
            }
        }
    }

    /** A request waits behind a full window of reads, so one for each round trip would stall the merge's first pass. */
    @Override
    int getMaxPendingCount() {
        return Math.min(MAX_PENDING_COUNT, 1 + segments.size());
    }

    @Override
    boolean reserveSegment() {
        boolean available = memory.unmappedSegmentCount < MAX_SEGMENT_COUNT;
        memory.unmappedSegmentCount += available ? 1 : 0;
        return available;
    }

    @Override
    TransferSegment openSegment(Path path, int index) throws IOException {
        if (!FileDescriptors.isUsageBelow(FileDescriptors.PREFERRED_DIVISOR)) {
            throw new IOException("The process uses half of its descriptor limit");
        }
        return new TransferSegment(this, BufferHolder.NO_BYTES, FileChannel.open(path), index);
    }

    @Override
    void finishReservation(@Nullable TransferSegment segment) {
        if (segment == null) {
            memory.unmappedSegmentCount--;
        } else {
            segments.add(segment);
        }
    }

    @Override
    void releaseMemory(TransferSegment segment) {
        memory.unmappedSegmentCount--;
        try {
            requireNonNull(segment.file).close();
        } catch (IOException | OutOfMemoryError e) {
            // The descriptor is closed in any case.
        }
    }
}

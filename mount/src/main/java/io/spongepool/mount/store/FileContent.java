package io.spongepool.mount.store;

import io.spongepool.mount.store.BlockMap.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes of one file. Each write is appended to the file's log of segments and entered in its block map. Buffers
 * must be direct. Calls may block on the node. Reads may be concurrent with each other, but with no other call.
 */
public final class FileContent {
    /** Compaction keeps a file's dead bytes below its live bytes plus this. */
    static final int DEAD_BYTES_ALLOWANCE = 4 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(FileContent.class);
    private static final int EXTENT_HEAP_BYTES = 104;
    private static final int SEGMENT_HEAP_BYTES = 1024;
    private static final long COMPACTION_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A sequential reader has the segment at this distance read ahead. */
    private static final int PREFETCH_DISTANCE_BYTES = 4 << 20;

    /** Defragmentation leaves about one extent for each 64 KiB. */
    private static final int WINDOW_BYTES = 1 << 20;

    private static final int MIN_MERGED_EXTENTS = 16;
    private static final int MAX_SEARCHED_WINDOWS = 64;

    private static final byte[] ZEROS = new byte[64 << 10];

    private final JobStorage job;
    private final BlockMap blockMap = new BlockMap(this::deleteSegment);
    private final Set<LogSegment> segments = new LinkedHashSet<>();
    private @Nullable LogSegment lastSegment;
    private long storedBytes;
    private long chargedHeapBytes;
    private long compactionRetryNanos = System.nanoTime();
    private long defragmentationOffset;
    private volatile long readEndOffset;
    private volatile boolean failureLogged;

    /**
     * The first failure of a write, and the offset from which the file is unreadable because of it. The kernel has long
     * confirmed such a write to the program, so the older bytes of its range must not reappear.
     */
    private @Nullable IOException writeFailure;

    private long failedOffset = Long.MAX_VALUE;

    public FileContent(JobStorage job) {
        this.job = job;
    }

    /** After a failure, all writes fail until the file is truncated to the failed offset or less. */
    public void writeBytes(long offset, ByteBuffer source) throws IOException {
        try {
            checkWritable();
            job.account.checkAvailable();
            appendRange(offset, source);
        } catch (IOException | RuntimeException | Error e) {
            throw recordWriteFailure(offset, e);
        } finally {
            updateAccount();
        }
    }

    /** Fills {@code target} from {@code offset}, with zeros where nothing was written. */
    public void readBytes(long offset, ByteBuffer target) throws IOException {
        long endOffset = offset + target.remaining();
        try {
            if (endOffset > failedOffset) {
                throw new IOException("a write at offset " + failedOffset + " has failed");
            }
            readRange(offset, target);
        } catch (IOException e) {
            logFailure("read", e);
            throw e;
        }
        if (offset == readEndOffset) {
            prefetchSegment(endOffset + PREFETCH_DISTANCE_BYTES);
        }
        readEndOffset = endOffset;
    }

    /** Frees everything from {@code sizeBytes} on. */
    public void truncateContent(long sizeBytes) {
        blockMap.removeRange(sizeBytes, Long.MAX_VALUE);
        if (sizeBytes <= failedOffset) {
            writeFailure = null;
            failedOffset = Long.MAX_VALUE;
        }
        updateAccount();
    }

    /** Returns once all bytes are stored, and throws if any write has failed. */
    public void syncContent() throws IOException {
        for (LogSegment segment : segments) {
            sealSegment(segment, /* optional= */ false);
        }
        checkWritable();
    }

    /** Releases the client's buffers. Call it when no program has the file open. */
    public void releaseBuffers() throws IOException {
        for (LogSegment segment : segments) {
            segment.closeInputs();
            sealSegment(segment, /* optional= */ true);
        }
    }

    /** Reclaims dead space, and merges short extents if the metadata nears its limit. Call it after each change. */
    public void compactContent() {
        if (writeFailure != null || System.nanoTime() - compactionRetryNanos < 0) {
            return;
        }
        try {
            if (job.account.isNearLimit()) {
                defragmentNextWindow();
            }
            reclaimDeadBytes();
        } catch (IOException e) {
            // The program may never read the lost bytes.
            compactionRetryNanos = System.nanoTime() + COMPACTION_RETRY_NANOS;
            logFailure("compact", e);
        } finally {
            updateAccount();
        }
    }

    /** Each copied segment is over half dead, so this copies at most one byte for each written one. */
    private void reclaimDeadBytes() throws IOException {
        while (storedBytes > 2 * blockMap.getLiveBytes() + DEAD_BYTES_ALLOWANCE) {
            LogSegment emptiest = Collections.min(
                    segments, Comparator.comparingDouble(segment -> (double) segment.liveBytes / segment.getLength()));
            if (emptiest.isDisconnected()) {
                return;
            }
            moveLiveBytes(emptiest);
        }
    }

    /** Rewrites at most one window, which removes more extents than a write adds. */
    private void defragmentNextWindow() throws IOException {
        for (int windowCount = 0; windowCount < MAX_SEARCHED_WINDOWS; windowCount++) {
            long startOffset = blockMap.findDataCyclically(defragmentationOffset);
            defragmentationOffset = startOffset + Math.min(WINDOW_BYTES, Long.MAX_VALUE - startOffset);
            List<Extent> extents = List.copyOf(blockMap.findExtents(startOffset, defragmentationOffset));
            if (extents.size() >= MIN_MERGED_EXTENTS
                    && extents.stream().noneMatch(extent -> extent.segment().isDisconnected())) {
                long endOffset = Math.min(
                        defragmentationOffset, extents.get(extents.size() - 1).getEndOffset());
                rewriteRange(startOffset, endOffset);
                return;
            }
        }
    }

    private void moveLiveBytes(LogSegment segment) throws IOException {
        if (segment.equals(lastSegment)) {
            lastSegment = null;
        }
        for (Extent extent : blockMap.listExtents(segment)) {
            rewriteRange(extent.fileOffset(), extent.getEndOffset());
        }
    }

    private void rewriteRange(long startOffset, long endOffset) throws IOException {
        ByteBuffer buffer = job.storage.takeBuffer();
        try {
            for (long offset = startOffset; offset < endOffset; offset += buffer.limit()) {
                readRange(offset, buffer.clear().limit((int) Math.min(buffer.capacity(), endOffset - offset)));
                appendRange(offset, buffer.rewind());
            }
        } finally {
            job.storage.releaseBuffer(buffer);
        }
    }

    private void readRange(long offset, ByteBuffer target) throws IOException {
        long endOffset = offset + target.remaining();
        long position = offset;
        for (Extent overlapping : blockMap.findExtents(offset, endOffset)) {
            Extent extent = overlapping.sliceRange(offset, endOffset);
            putZeros(target, (int) (extent.fileOffset() - position));
            extent.segment().readBytes(extent.segmentOffset(), takeSlice(target, extent.length()));
            position = extent.getEndOffset();
        }
        putZeros(target, target.remaining());
    }

    private void appendRange(long offset, ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            LogSegment segment = getAppendableSegment();
            int segmentOffset = segment.getLength();
            int count = Math.min(source.remaining(), LogSegment.MAX_BYTES - segmentOffset);
            boolean appended = false;
            try {
                appended = segment.tryAppend(source.slice(source.position(), count));
            } finally {
                if (!appended) {
                    abandonLastSegment(segment);
                }
            }
            if (appended) {
                storedBytes += count;
                blockMap.putExtent(new Extent(offset, count, segment, segmentOffset));
                source.position(source.position() + count);
                offset += count;
            }
        }
    }

    private void abandonLastSegment(LogSegment segment) {
        lastSegment = null;
        if (segment.liveBytes == 0) {
            deleteSegment(segment);
        }
    }

    private LogSegment getAppendableSegment() {
        if (lastSegment != null && lastSegment.canAppend()) {
            return lastSegment;
        }
        if (lastSegment != null) {
            lastSegment.startSeal();
        }
        LogSegment segment = job.createSegment();
        segments.add(segment);
        lastSegment = segment;
        return segment;
    }

    private void sealSegment(LogSegment segment, boolean optional) throws IOException {
        try {
            segment.sealHead(optional);
        } catch (IOException e) {
            throw recordWriteFailure(segment.minFileOffset, e);
        }
    }

    private void prefetchSegment(long offset) {
        for (Extent extent : blockMap.findExtents(offset, offset + 1)) {
            try {
                extent.segment().prefetchHead();
            } catch (IOException e) {
                // A read of the segment reports this.
            }
        }
    }

    private void deleteSegment(LogSegment segment) {
        segments.remove(segment);
        storedBytes -= segment.getLength();
        if (segment.equals(lastSegment)) {
            lastSegment = null;
        }
        segment.deleteSegment();
    }

    private void updateAccount() {
        long heapBytes =
                (long) blockMap.getExtentCount() * EXTENT_HEAP_BYTES + (long) segments.size() * SEGMENT_HEAP_BYTES;
        job.account.addBytes(heapBytes - chargedHeapBytes);
        chargedHeapBytes = heapBytes;
    }

    private void checkWritable() throws IOException {
        if (writeFailure != null) {
            throw writeFailure;
        }
    }

    private IOException recordWriteFailure(long offset, Throwable cause) {
        failedOffset = Math.min(failedOffset, offset);
        if (writeFailure == null) {
            writeFailure = new IOException(cause);
            logFailure("write", cause);
        }
        return writeFailure;
    }

    private void logFailure(String operation, Throwable cause) {
        if (!failureLogged) {
            failureLogged = true;
            LOGGER.warn("Cannot {} a file of {}: {}", operation, job.name, cause.toString());
        }
    }

    /** Returns the next {@code length} bytes of {@code buffer}, and advances it past them. */
    private static ByteBuffer takeSlice(ByteBuffer buffer, int length) {
        ByteBuffer slice = buffer.slice(buffer.position(), length);
        buffer.position(buffer.position() + length);
        return slice;
    }

    private static void putZeros(ByteBuffer target, int count) {
        for (; count > 0; count -= ZEROS.length) {
            target.put(ZEROS, 0, Math.min(count, ZEROS.length));
        }
    }
}

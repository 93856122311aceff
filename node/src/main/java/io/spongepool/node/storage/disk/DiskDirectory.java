package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of one directory. Thread-safe; no I/O runs under its lock. A file is open only during an
 * operation, so descriptors do not grow with the data and a vanished directory is noticed at once.
 */
final class DiskDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DiskDirectory.class);

    /** ext4 and XFS run direct writes to one file in parallel only inside allocated space. */
    private static final int MAX_PREALLOCATION_BYTES = 32 << 20;

    final Path path;

    /** The segments of all directories. Ids are random, so an address never resolves to a file of another disk. */
    private final Map<Long, DiskSegment> segmentsById;

    /** Orders the creation and preallocation of files. It is taken before this object's lock. */
    private final Object appendLock = new Object();

    private final Set<DiskSegment> segmentsWithFreedRanges = new HashSet<>();
    private @Nullable DiskSegment activeSegment;
    private long lastAppendNanos;
    private long occupiedBytes;
    private boolean releaseFailing;
    private volatile boolean direct = true;

    DiskDirectory(Path path, Map<Long, DiskSegment> segmentsById) {
        this.path = path;
        this.segmentsById = segmentsById;
    }

    /** Registers the unknown segment files as free. {@link #releaseFreedSpace} deletes what is not restored. */
    void scanSegments() throws IOException {
        // tmpfs has no page cache to bypass, and rejects O_DIRECT before Linux 6.6.
        direct = !Files.getFileStore(path).type().equals("tmpfs");
        for (long id : Directories.listFileNumbers(path, DiskSegment.FILE_PREFIX)) {
            long length = Files.size(path.resolve(DiskSegment.FILE_PREFIX + id));
            DiskSegment segment = new DiskSegment(this, id, (int) Math.min(length, DiskAddress.MAX_SEGMENT_BYTES));
            if (segmentsById.putIfAbsent(id, segment) == null) {
                synchronized (this) {
                    occupiedBytes += segment.occupiedBytes;
                    segmentsWithFreedRanges.add(segment);
                }
            }
        }
    }

    /** Writes aligned buffers of {@code length} bytes in all consecutively, preallocating up to {@code spareBytes}. */
    DiskAddress appendBuffers(List<ByteBuffer> buffers, int length, long spareBytes) throws IOException {
        DiskSegment segment;
        int offset;
        synchronized (appendLock) {
            segment = getWritableSegment(length);
            offset = segment.appendOffset;
            int allocatedOffset = preallocateSpace(segment, offset + length, spareBytes);
            synchronized (this) {
                addOccupiedBytes(segment, allocatedOffset - segment.allocatedOffset);
                segment.allocatedOffset = allocatedOffset;
                segment.appendOffset += length;
                segment.liveBytes += length;
            }
            lastAppendNanos = System.nanoTime();
        }
        try (NativeFile file = openFile(segment.path)) {
            file.writeFully(buffers, offset);
        } catch (IOException e) {
            freeRange(segment, offset, length);
            sealIdleSegment(Duration.ZERO);
            throw e;
        }
        return new DiskAddress(segment.id, offset, length);
    }

    NativeFile openFile(Path file) throws IOException {
        return direct ? NativeFile.openDirect(file) : NativeFile.open(file);
    }

    /** Opens a new file that has no name. If the process dies before the unlink, the next scan removes it. */
    NativeFile openTemporaryFile() throws IOException {
        Path file = path.resolve(DiskSegment.FILE_PREFIX + DiskAddress.SEGMENT_ID_BOUND);
        Files.deleteIfExists(file);
        NativeFile.create(file).close();
        NativeFile opened = openFile(file);
        try {
            Files.delete(file);
        } catch (IOException e) {
            opened.close();
            throw e;
        }
        return opened;
    }

    synchronized boolean restoreRange(DiskSegment segment, int offset, int length) {
        return segment.restoreRange(offset, length);
    }

    void freeRange(DiskAddress range) {
        freeRange(requireNonNull(segmentsById.get(range.segmentId())), range.offset(), range.length());
    }

    private synchronized void freeRange(DiskSegment segment, int offset, int length) {
        segment.freeRange(offset, length);
        segmentsWithFreedRanges.add(segment);
    }

    synchronized long getOccupiedBytes() {
        return occupiedBytes;
    }

    /** Ends appends to the active segment and frees its preallocated space, if it had none for {@code idleTime}. */
    void sealIdleSegment(Duration idleTime) {
        synchronized (appendLock) {
            synchronized (this) {
                if (activeSegment != null && System.nanoTime() - lastAppendNanos >= idleTime.toNanos()) {
                    activeSegment.freeTail();
                    segmentsWithFreedRanges.add(activeSegment);
                    activeSegment = null;
                }
            }
        }
    }

    /**
     * Punches the freed ranges and deletes the empty segments. The next call retries what fails. Only one thread at a
     * time may call it.
     */
    void releaseFreedSpace() {
        List<DiskSegment> segments;
        synchronized (this) {
            segments = List.copyOf(segmentsWithFreedRanges);
        }
        IOException failure = null;
        for (DiskSegment segment : segments) {
            try {
                releaseSegmentSpace(segment);
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null && !releaseFailing) {
            LOG.warn("Cannot return freed space in {}: {}", path, failure.toString());
        }
        releaseFailing = failure != null;
    }

    private void releaseSegmentSpace(DiskSegment segment) throws IOException {
        NavigableMap<Integer, Integer> ranges;
        boolean empty;
        synchronized (this) {
            segmentsWithFreedRanges.remove(segment);
            ranges = segment.takeFreedRanges();
            empty = segment.liveBytes == 0 && !segment.equals(activeSegment);
        }
        try {
            if (empty) {
                Files.deleteIfExists(segment.path);
                segmentsById.remove(segment.id);
                addOccupiedBytes(segment, -segment.occupiedBytes);
            } else if (!ranges.isEmpty()) {
                punchHoles(segment, ranges);
            }
        } catch (IOException e) {
            synchronized (this) {
                ranges.forEach(segment::addFreedRange);
                segmentsWithFreedRanges.add(segment);
            }
            throw e;
        }
    }

    /** Removes each range from {@code ranges} once it is a hole. */
    private void punchHoles(DiskSegment segment, NavigableMap<Integer, Integer> ranges) throws IOException {
        try (NativeFile file = NativeFile.open(segment.path)) {
            while (!ranges.isEmpty()) {
                int length = ranges.firstEntry().getValue() - ranges.firstKey();
                file.punchHole(ranges.firstKey(), length);
                addOccupiedBytes(segment, -length);
                ranges.pollFirstEntry();
            }
        }
    }

    private synchronized void addOccupiedBytes(DiskSegment segment, int delta) {
        segment.occupiedBytes += delta;
        occupiedBytes += delta;
    }

    private DiskSegment getWritableSegment(int length) throws IOException {
        DiskSegment segment = activeSegment;
        if (segment != null && segment.appendOffset + length <= DiskAddress.MAX_SEGMENT_BYTES) {
            return segment;
        }
        sealIdleSegment(Duration.ZERO);
        do {
            segment = new DiskSegment(this, ThreadLocalRandom.current().nextLong(DiskAddress.SEGMENT_ID_BOUND), 0);
        } while (segmentsById.putIfAbsent(segment.id, segment) != null);
        try {
            NativeFile.create(segment.path).close();
        } catch (IOException e) {
            segmentsById.remove(segment.id);
            throw e;
        }
        synchronized (this) {
            activeSegment = segment;
        }
        return segment;
    }

    /** Returns the segment's new allocated offset, which is at least {@code endOffset}. */
    private static int preallocateSpace(DiskSegment segment, int endOffset, long spareBytes) {
        if (endOffset <= segment.allocatedOffset) {
            return segment.allocatedOffset;
        }
        long extraBytes = Math.min(spareBytes, Math.min(MAX_PREALLOCATION_BYTES, 8L * endOffset));
        int allocatedOffset =
                (int) Math.min(DiskAddress.MAX_SEGMENT_BYTES, endOffset + extraBytes) & -NativeFile.BLOCK_BYTES;
        try (NativeFile file = NativeFile.open(segment.path)) {
            file.allocateRange(segment.allocatedOffset, allocatedOffset - segment.allocatedOffset);
        } catch (IOException ignored) {
            // Preallocation only adds speed, and can succeed in part. The write reports a full or failed disk.
        }
        return allocatedOffset;
    }
}

package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of one directory. Thread-safe; no I/O runs under its lock. A file is open only during an
 * operation, so descriptors do not grow with the data and a vanished directory is noticed at once.
 */
final class DiskDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DiskDirectory.class);

    /** A smaller segment is more likely to be deleted whole, which unlike a hole never makes the kernel write it. */
    private static final int MAX_ACTIVE_SEGMENT_BYTES = 64 << 20;

    final Path path;

    /** The segments of all directories. Ids are random, so an address never resolves to a file of another disk. */
    private final Map<Long, DiskSegment> segmentsById;

    private final Set<DiskSegment> segmentsWithFreedRanges = new HashSet<>();
    private final Map<Long, DiskSegment> activeSegmentsByStream = new HashMap<>();
    private long occupiedBytes;
    private boolean releaseFailing;
    private volatile boolean releasing;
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
            DiskSegment segment = new DiskSegment(
                    this, id, 0, (int) Math.min(length & -NativeFile.BLOCK_BYTES, DiskAddress.MAX_SEGMENT_BYTES));
            if (segmentsById.putIfAbsent(id, segment) == null) {
                synchronized (this) {
                    occupiedBytes += segment.occupiedBytes;
                    segmentsWithFreedRanges.add(segment);
                }
            }
        }
    }

    /** Assigns the next {@code length} bytes of the stream's segment. */
    synchronized DiskAddress allocateRange(long streamId, int length) {
        DiskSegment segment = activeSegmentsByStream.get(streamId);
        if (segment == null || segment.appendOffset + length > MAX_ACTIVE_SEGMENT_BYTES) {
            do {
                segment = new DiskSegment(
                        this, ThreadLocalRandom.current().nextLong(DiskAddress.SEGMENT_ID_BOUND), streamId, 0);
            } while (segmentsById.putIfAbsent(segment.id, segment) != null);
            activeSegmentsByStream.put(streamId, segment);
        }
        DiskAddress range = new DiskAddress(segment.id, segment.appendOffset, length);
        segment.appendOffset += length;
        segment.liveBytes += length;
        segment.lastAppendNanos = System.nanoTime();
        return range;
    }

    /** Copies buffers to allocated ranges. One thread at a time writes to a segment. */
    void writeRange(DiskSegment segment, int offset, List<ByteBuffer> buffers) throws IOException {
        try (NativeFile file = segment.created ? NativeFile.open(segment.path) : NativeFile.create(segment.path)) {
            segment.created = true;
            file.writeFully(buffers, offset);
        } catch (IOException e) {
            sealSegment(segment);
            throw e;
        }
    }

    private NativeFile openUncached(Path file) throws IOException {
        return direct ? NativeFile.openDirect(file) : NativeFile.open(file);
    }

    /** Opens a new file that has no name, for direct I/O. If the process dies before the unlink, the next scan removes it. */
    NativeFile openTemporaryFile() throws IOException {
        Path file = path.resolve(DiskSegment.FILE_PREFIX + DiskAddress.SEGMENT_ID_BOUND);
        Files.deleteIfExists(file);
        NativeFile.create(file).close();
        NativeFile opened = openUncached(file);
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

    synchronized boolean hasFreedRanges() {
        return !segmentsWithFreedRanges.isEmpty() || releasing;
    }

    synchronized long getOccupiedBytes() {
        return occupiedBytes;
    }

    /** Ends appends to the segments that had none for {@code idleTime}. */
    synchronized void sealIdleSegments(Duration idleTime) {
        long nowNanos = System.nanoTime();
        activeSegmentsByStream.values().removeIf(segment -> nowNanos - segment.lastAppendNanos >= idleTime.toNanos());
    }

    private synchronized void sealSegment(DiskSegment segment) {
        activeSegmentsByStream.remove(segment.streamId, segment);
    }

    /**
     * Deletes the empty segments and, with {@code punchHoles}, frees the ranges in the others. The next call retries
     * what fails. Only one thread at a time may call it.
     */
    void releaseFreedSpace(boolean punchHoles) {
        List<DiskSegment> segments;
        synchronized (this) {
            segments = List.copyOf(segmentsWithFreedRanges);
            releasing = true;
        }
        IOException failure = null;
        for (DiskSegment segment : segments) {
            try {
                releaseSegmentSpace(segment, punchHoles);
            } catch (IOException e) {
                failure = e;
            }
        }
        releasing = false;
        if (failure != null && !releaseFailing) {
            LOG.warn("Cannot return freed space in {}: {}", path, failure.toString());
        }
        releaseFailing = failure != null;
    }

    private void releaseSegmentSpace(DiskSegment segment, boolean punchHoles) throws IOException {
        NavigableMap<Integer, Integer> ranges;
        boolean empty;
        synchronized (this) {
            empty = segment.liveBytes == 0;
            if (empty) {
                sealSegment(segment);
            } else if (!punchHoles) {
                return;
            }
            segmentsWithFreedRanges.remove(segment);
            ranges = segment.takeFreedRanges();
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

    synchronized void addOccupiedBytes(DiskSegment segment, int delta) {
        segment.occupiedBytes += delta;
        occupiedBytes += delta;
    }

    synchronized int getLength(DiskSegment segment) {
        return segment.appendOffset;
    }

    DiskSegment getSegment(DiskAddress range) {
        return requireNonNull(segmentsById.get(range.segmentId()));
    }
}

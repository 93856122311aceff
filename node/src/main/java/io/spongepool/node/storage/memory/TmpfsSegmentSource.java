package io.spongepool.node.storage.memory;

import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Segments in sparse tmpfs files, which outlive the process. */
public final class TmpfsSegmentSource implements SegmentSource {
    private static final String FILE_PREFIX = "segment-";
    private static final Path ZERO_DEVICE = Path.of("/dev/zero");

    private final Path directory;
    private final TmpfsReserve reserve;
    private final AtomicLong populatingBytes = new AtomicLong();

    public TmpfsSegmentSource(Path directory) throws IOException {
        Directories.createPrivateDirectory(directory);
        this.directory = directory;
        this.reserve = new TmpfsReserve(directory);
    }

    @Override
    public Segment createSegment(long index) throws IOException {
        deleteSegment(index);
        try (NativeFile file = NativeFile.create(getPath(index))) {
            file.setLength(SEGMENT_BYTES);
            return new FileSegment(file);
        }
    }

    @Override
    public Map<Long, Segment> openExistingSegments() throws IOException {
        Map<Long, Segment> segments = new HashMap<>();
        for (long index : Directories.listFileNumbers(directory, FILE_PREFIX)) {
            if (index <= Integer.MAX_VALUE && Files.size(getPath(index)) == SEGMENT_BYTES) {
                try (NativeFile file = NativeFile.open(getPath(index))) {
                    segments.put(index, new FileSegment(file));
                }
            } else {
                deleteSegment(index);
            }
        }
        return segments;
    }

    @Override
    public void deleteSegment(long index) throws IOException {
        Files.deleteIfExists(getPath(index));
    }

    private Path getPath(long index) {
        return directory.resolve(FILE_PREFIX + index);
    }

    private final class FileSegment implements Segment {
        private final MemoryMapping mapping;

        FileSegment(NativeFile file) throws IOException {
            mapping = MemoryMapping.mapFile(file, SEGMENT_BYTES);
        }

        @Override
        public MemoryMapping getMapping() {
            return mapping;
        }

        /**
         * Lets the kernel touch the pages, so that a full tmpfs causes EFAULT and not SIGBUS. fallocate would serialize
         * threads on the inode lock, and MADV_POPULATE_WRITE needs Linux 5.14.
         */
        @Override
        public void populateRange(int offset, int length) throws IOException {
            long requestedBytes = populatingBytes.addAndGet(length);
            try {
                reserve.checkSegmentSpace(requestedBytes);
                fillWithZeros(offset, length);
            } finally {
                populatingBytes.addAndGet(-length);
            }
        }

        private void fillWithZeros(int offset, int length) throws IOException {
            try (NativeFile zeros = NativeFile.open(ZERO_DEVICE)) {
                zeros.readFully(mapping.slice(offset, length), 0);
            } catch (IOException e) {
                throw new IOException("the file system of " + directory + " supplied no pages: " + e.getMessage(), e);
            }
        }

        @Override
        public void releaseRange(int offset, int length) {
            mapping.adviseRange(offset, length, MemoryMapping.Advice.REMOVE);
        }
    }
}

package io.spongepool.node.storage.disk;

import static io.spongepool.core.port.DiskStore.BLOCK_BYTES;

import io.spongepool.core.port.SegmentFiles.Range;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.memory.MemoryDirectoryAccess;
import io.spongepool.node.storage.memory.TmpfsReserve;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies on tmpfs of the blocks that a disk has refused. The kernel cannot evict them, and they outlive the process.
 * Thread-safe, if the calls that change one segment are serial. See journal/evicted-refused-pages-lose-chunks.md.
 */
final class RetainedSegments {
    private static final Logger LOG = LoggerFactory.getLogger(RetainedSegments.class);
    private static final String FILE_PREFIX = "retained-";
    private static final int BUFFER_BYTES = 1 << 20;

    private final Path memoryDirectory;
    private final TmpfsReserve reserve;
    private final Map<Long, RetainedBlocks> blocksById = new ConcurrentHashMap<>();

    RetainedSegments(Path memoryDirectory) throws IOException {
        this.memoryDirectory = memoryDirectory;
        reserve = new TmpfsReserve(memoryDirectory);
        for (long id : Directories.listFileNumbers(memoryDirectory, FILE_PREFIX)) {
            try {
                if (FileModes.isOwnFile(getPath(id))) {
                    blocksById.put(id, new RetainedBlocks(getPath(id)));
                }
            } catch (IOException e) {
                LOG.warn("Ignoring {}: {}", getPath(id), e.getMessage());
            }
        }
    }

    Set<Long> listIds() {
        return Set.copyOf(blocksById.keySet());
    }

    boolean containsSegment(long id) {
        return blocksById.containsKey(id);
    }

    /** Frees the copies outside {@code ranges}. */
    void removeOtherRanges(long id, List<Range> ranges) throws IOException {
        RetainedBlocks blocks = ranges.isEmpty() ? blocksById.remove(id) : blocksById.get(id);
        if (blocks != null && ranges.isEmpty()) {
            blocks.deleteFile();
        } else if (blocks != null) {
            blocks.removeOtherBlocks(ranges);
        }
    }

    /** Copies the cached blocks of {@code range} that have no copy yet. Throws if that would fill the tmpfs. */
    void addCachedBlocks(long id, NativeFile segment, Range range) throws IOException {
        RetainedBlocks blocks = blocksById.get(id);
        if (blocks == null) {
            MemoryDirectoryAccess.ensureDirectory(memoryDirectory);
            blocks = new RetainedBlocks(getPath(id));
            blocksById.put(id, blocks);
        }
        boolean[] cached = SlotCopier.findCachedBlocks(segment, range);
        try (MemoryMapping buffer = MemoryMapping.mapAnonymous(BUFFER_BYTES, MemoryMapping.PAGE_BYTES)) {
            for (int index = 0; index < cached.length; ) {
                int offset = range.offset() + index * BLOCK_BYTES;
                int length = 0;
                while (length < BUFFER_BYTES
                        && index < cached.length
                        && cached[index]
                        && !blocks.containsBlock(offset + length)) {
                    length += BLOCK_BYTES;
                    index++;
                }
                if (length == 0) {
                    index++;
                    continue;
                }
                reserve.checkSharedMemorySpace(length);
                segment.readFully(buffer.slice(0, length), offset);
                blocks.addBlocks(buffer.slice(0, length), offset);
            }
        }
    }

    /** See {@link RetainedBlocks#readRange}. */
    List<Range> readRange(long id, Range range, ByteBuffer target) throws IOException {
        RetainedBlocks blocks = blocksById.get(id);
        return blocks == null ? List.of(range) : blocks.readRange(range, target);
    }

    /** Writes the copies within {@code range} to the page cache of {@code segment}. */
    void restoreBlocks(long id, NativeFile segment, Range range) throws IOException {
        try (MemoryMapping buffer = MemoryMapping.mapAnonymous(BLOCK_BYTES, MemoryMapping.PAGE_BYTES)) {
            for (int offset = range.offset(); offset < range.getEnd(); offset += BLOCK_BYTES) {
                if (readRange(id, new Range(offset, BLOCK_BYTES), buffer.slice(0, BLOCK_BYTES))
                        .isEmpty()) {
                    segment.writeFully(List.of(buffer.slice(0, BLOCK_BYTES)), offset);
                }
            }
        }
    }

    /** Rewrites the files that another program has removed. */
    void restoreFiles() throws IOException {
        for (RetainedBlocks blocks : blocksById.values()) {
            blocks.restoreFile(reserve);
        }
    }

    /** Keeps the files for the next process. */
    void closeFiles() {
        blocksById.values().forEach(RetainedBlocks::closeFile);
        blocksById.clear();
    }

    private Path getPath(long id) {
        return memoryDirectory.resolve(FILE_PREFIX + id);
    }
}

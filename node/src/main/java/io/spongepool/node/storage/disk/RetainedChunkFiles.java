package io.spongepool.node.storage.disk;

import static io.spongepool.core.port.DiskStore.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import io.spongepool.core.port.ChunkFiles.Range;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.MemoryFiles;
import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.memory.MemoryDirectoryAccess;
import io.spongepool.node.storage.memory.TmpfsReserve;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies on tmpfs of the blocks that a disk has refused. The kernel cannot evict them, and they outlive the process.
 * Those for which the tmpfs has no room are in the memory of this process.
 * Thread-safe, if the calls that change one chunk file are serial. See journal/bugs/evicted-refused-pages-lose-chunks.md.
 */
final class RetainedChunkFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RetainedChunkFiles.class);
    private static final String FILE_PREFIX = "retained-";
    private static final int BUFFER_BYTES = 1 << 20;

    private final Path memoryDirectory;
    private final TmpfsReserve reserve;
    private final Map<Long, RetainedBlocks> blocksById = new ConcurrentHashMap<>();
    private final Map<Long, RetainedBlocks> overflowById = new ConcurrentHashMap<>();

    RetainedChunkFiles(Path memoryDirectory) throws IOException {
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
        return Stream.concat(blocksById.keySet().stream(), overflowById.keySet().stream())
                .collect(Collectors.toUnmodifiableSet());
    }

    boolean containsChunkFile(long id) {
        return blocksById.containsKey(id) || overflowById.containsKey(id);
    }

    /** Frees the copies outside {@code ranges}. */
    void removeOtherRanges(long id, List<Range> ranges) throws IOException {
        for (Map<Long, RetainedBlocks> files : List.of(blocksById, overflowById)) {
            RetainedBlocks blocks = ranges.isEmpty() ? files.remove(id) : files.get(id);
            if (blocks != null && ranges.isEmpty()) {
                blocks.deleteFile();
            } else if (blocks != null) {
                blocks.removeOtherBlocks(ranges);
            }
        }
    }

    /** Copies the cached blocks of {@code range} that have no copy yet. */
    void addCachedBlocks(long id, NativeFile chunkFile, Range range) throws IOException {
        boolean[] cached = SlotCopier.findCachedBlocks(chunkFile, range);
        try (MemoryMapping buffer = MemoryMapping.mapAnonymous(BUFFER_BYTES, MemoryMapping.PAGE_BYTES)) {
            for (int index = 0; index < cached.length; ) {
                int offset = range.offset() + index * BLOCK_BYTES;
                int length = 0;
                while (length < BUFFER_BYTES
                        && index < cached.length
                        && cached[index]
                        && !containsBlock(id, offset + length)) {
                    length += BLOCK_BYTES;
                    index++;
                }
                if (length == 0) {
                    index++;
                    continue;
                }
                chunkFile.readFully(buffer.slice(0, length), offset);
                addBlocks(id, buffer.slice(0, length), offset);
            }
        }
    }

    private void addBlocks(long id, ByteBuffer source, int offset) throws IOException {
        try {
            reserve.checkSharedMemorySpace(source.remaining());
            if (!blocksById.containsKey(id)) {
                MemoryDirectoryAccess.ensureDirectory(memoryDirectory);
                blocksById.put(id, new RetainedBlocks(getPath(id)));
            }
            requireNonNull(blocksById.get(id)).addBlocks(source.duplicate(), offset);
        } catch (IOException e) {
            if (!overflowById.containsKey(id)) {
                LOG.warn("Keeping refused pages of chunk file {} only until this process ends: {}", id, e.getMessage());
                overflowById.put(id, new RetainedBlocks(null, MemoryFiles.createFile(FILE_PREFIX + id)));
            }
            requireNonNull(overflowById.get(id)).addBlocks(source, offset);
        }
    }

    private boolean containsBlock(long id, int offset) {
        return listFiles(id).stream().anyMatch(blocks -> blocks.containsBlock(offset));
    }

    private List<RetainedBlocks> listFiles(long id) {
        return Stream.of(blocksById.get(id), overflowById.get(id))
                .filter(Objects::nonNull)
                .toList();
    }

    /** See {@link RetainedBlocks#readRange}. */
    List<Range> readRange(long id, Range range, ByteBuffer target) throws IOException {
        List<Range> missingRanges = List.of(range);
        for (RetainedBlocks blocks : listFiles(id)) {
            List<Range> parts = missingRanges;
            missingRanges = new ArrayList<>();
            for (Range part : parts) {
                missingRanges.addAll(
                        blocks.readRange(part, target.slice(part.offset() - range.offset(), part.length())));
            }
        }
        return missingRanges;
    }

    /** Writes the copies within {@code range} to the page cache of {@code chunkFile}. */
    void restoreBlocks(long id, NativeFile chunkFile, Range range) throws IOException {
        try (MemoryMapping buffer = MemoryMapping.mapAnonymous(BLOCK_BYTES, MemoryMapping.PAGE_BYTES)) {
            for (int offset = range.offset(); offset < range.getEnd(); offset += BLOCK_BYTES) {
                if (readRange(id, new Range(offset, BLOCK_BYTES), buffer.slice(0, BLOCK_BYTES))
                        .isEmpty()) {
                    chunkFile.writeFully(List.of(buffer.slice(0, BLOCK_BYTES)), offset);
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
        for (Map<Long, RetainedBlocks> files : List.of(blocksById, overflowById)) {
            files.values().forEach(RetainedBlocks::closeFile);
            files.clear();
        }
    }

    private Path getPath(long id) {
        return memoryDirectory.resolve(FILE_PREFIX + id);
    }
}

package io.spongepool.core.owner;

/** The bytes of {@code chunk} from {@code offset}, which is relative to the chunk. */
record ChunkRange(Chunk chunk, int offset, int length) {
    static ChunkRange ofWholeChunk(Chunk chunk) {
        return new ChunkRange(chunk, 0, chunk.length);
    }

    static ChunkRange ofFileRange(Chunk chunk, long start, long end) {
        return new ChunkRange(chunk, (int) (start - chunk.offset), (int) (end - start));
    }

    boolean isWholeChunk() {
        return length == chunk.length;
    }

    long getFileStart() {
        return chunk.offset + offset;
    }

    long getFileEnd() {
        return getFileStart() + length;
    }
}

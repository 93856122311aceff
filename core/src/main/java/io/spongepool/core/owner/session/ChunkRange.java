package io.spongepool.core.owner.session;

/** The bytes of {@code chunk} from {@code offset}, which is relative to the chunk. */
public record ChunkRange(Chunk chunk, int offset, int length) {
    public static ChunkRange ofWholeChunk(Chunk chunk) {
        return new ChunkRange(chunk, 0, chunk.getLength());
    }

    public static ChunkRange ofFileRange(Chunk chunk, long start, long end) {
        return new ChunkRange(chunk, (int) (start - chunk.getOffset()), (int) (end - start));
    }

    public boolean isWholeChunk() {
        return length == chunk.getLength();
    }

    public long getFileStart() {
        return chunk.getOffset() + offset;
    }

    public long getFileEnd() {
        return getFileStart() + length;
    }
}

package io.spongepool.core.owner.session;

/** The plaintext of {@code chunk} from {@code offset}, which is relative to the chunk. */
public record ChunkRange(Chunk chunk, int offset, int length) {

    public static ChunkRange ofFileRange(Chunk chunk, long start, long end) {
        return new ChunkRange(chunk, (int) (start - chunk.getOffset()), (int) (end - start));
    }

    public long getFileStart() {
        return chunk.getOffset() + offset;
    }

    public long getFileEnd() {
        return getFileStart() + length;
    }
}

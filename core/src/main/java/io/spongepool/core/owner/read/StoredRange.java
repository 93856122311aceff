package io.spongepool.core.owner.read;

import io.spongepool.core.api.Payload;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;

/** A range of the stored bytes of {@code chunk}, which are what its copies and its stripe's parity consist of. */
public record StoredRange(Chunk chunk, int offset, int length) {
    public static StoredRange ofWholeChunk(Chunk chunk) {
        return new StoredRange(chunk, 0, chunk.getStoredLength());
    }

    /** Returns the stored bytes of the blocks that contain {@code range}. */
    static StoredRange ofEnclosingBlocks(ChunkRange range) {
        ChunkEncoding encoding = range.chunk().getEncoding();
        if (encoding == null) {
            return new StoredRange(range.chunk(), range.offset(), range.length());
        }
        int start = encoding.getStoredOffset(range.offset() / encoding.getBlockBytes());
        int end = encoding.getStoredOffset(
                ChunkEncoding.countBlocks(range.offset() + range.length(), encoding.getBlockBytes()));
        return new StoredRange(range.chunk(), start, end - start);
    }

    public boolean isWholeChunk() {
        return length == chunk.getStoredLength();
    }

    boolean endsChunk() {
        return offset + length == chunk.getStoredLength();
    }

    /** Returns this range of {@code wholeChunk}, and releases that. */
    Payload extractFrom(Payload wholeChunk) {
        Payload slice = wholeChunk.slice(offset, length);
        wholeChunk.release();
        return slice;
    }
}

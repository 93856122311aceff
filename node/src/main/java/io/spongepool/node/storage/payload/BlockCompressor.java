package io.spongepool.node.storage.payload;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;

/** Zstandard for the blocks of chunks. It skips ever more blocks after those that do not shrink. Not thread-safe. */
final class BlockCompressor {
    /** The fastest level with entropy coding, which nearly doubles the ratio of rows. */
    private static final int LEVEL = 1;
    /** A block must shrink by this fraction of its length to repay its decompression. */
    private static final int MIN_SAVING_DIVISOR = 8;

    private static final int BACKOFF_FACTOR = 4;
    private static final int MAX_BACKOFF_BYTES = 4 << 20;
    private static final int MAX_INHERITED_SKIP_BYTES = 1 << 20;
    /** A failed attempt costs about as much as one on this many bytes, even if the block is shorter. */
    private static final int MIN_BACKOFF_BYTES = 64 << 10;

    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private int backoffBytes;
    private int skipBytes;

    static int getMaxOutputBytes(int blockBytes) {
        return (int) Zstd.compressBound(blockBytes);
    }

    /** Forgets the failed attempts, before unrelated data. */
    void resetBackoff() {
        backoffBytes = 0;
        skipBytes = 0;
    }

    /** Keeps the failed attempts for the next chunks of the same session, which may be of another file. */
    void limitBackoff() {
        skipBytes = Math.min(skipBytes, MAX_INHERITED_SKIP_BYTES);
    }

    /** Returns the start of {@code output} with the compressed {@code block}, or {@code block} if that does not pay. */
    ByteBuffer tryCompressBlock(ByteBuffer block, ByteBuffer output) {
        int length = block.remaining();
        if (skipBytes > 0) {
            skipBytes -= length;
            return block;
        }
        int compressedLength =
                compressor.compressDirectByteBuffer(output, 0, output.capacity(), block, block.position(), length);
        if (compressedLength >= length - length / MIN_SAVING_DIVISOR) {
            backoffBytes = Math.min(MAX_BACKOFF_BYTES, Math.max(MIN_BACKOFF_BYTES, backoffBytes) * BACKOFF_FACTOR);
            skipBytes = backoffBytes - length;
            return block;
        }
        backoffBytes = 0;
        return output.slice(0, compressedLength);
    }

    /** Fills exactly the remaining bytes of {@code output}. */
    void decompressBlock(ByteBuffer block, ByteBuffer output) throws DataFormatException {
        int length;
        try {
            length = decompressor.decompressDirectByteBuffer(
                    output, output.position(), output.remaining(), block, block.position(), block.remaining());
        } catch (ZstdException e) {
            throw new DataFormatException(e.getMessage());
        }
        if (length != output.remaining()) {
            throw new DataFormatException("it has " + length + " bytes; expected " + output.remaining());
        }
    }
}

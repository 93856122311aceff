package io.spongepool.core.log;

import java.util.Arrays;
import java.util.Objects;

/**
 * How a chunk's plaintext maps to its stored bytes: blocks that are compressed and encrypted separately, so that each can
 * be read alone. The authentication tags are here and not in the stored bytes, which are therefore never longer than the
 * plaintext. Immutable; it takes ownership of the arrays.
 */
public final class ChunkEncoding {
    public static final int MIN_BLOCK_BYTES = 4 << 10;
    public static final int TAG_BYTES = 16;
    public static final int[] UNCOMPRESSED = {};
    public static final byte[] UNENCRYPTED = {};

    private static final int OBJECT_BYTES = 80;

    private final int plainLength;
    private final int blockBytes;
    private final int[] storedEndOffsets;
    private final long nonce;
    private final byte[] tags;

    /**
     * Describes a chunk of {@code plainLength} bytes.
     *
     * @param blockBytes the plaintext length of each block but the last, a power of two
     * @param storedEndOffsets where each stored block ends, or {@link #UNCOMPRESSED}. A block is compressed if it is
     *     shorter than its plaintext
     * @param nonce the number that no other encoding under the same key has
     * @param tags the tag of each block, or {@link #UNENCRYPTED}
     */
    public ChunkEncoding(int plainLength, int blockBytes, int[] storedEndOffsets, long nonce, byte[] tags) {
        this.plainLength = plainLength;
        this.blockBytes = blockBytes;
        this.storedEndOffsets = storedEndOffsets;
        this.nonce = nonce;
        this.tags = tags;
    }

    public static int countBlocks(int plainLength, int blockBytes) {
        return (plainLength + blockBytes - 1) / blockBytes;
    }

    public int getBlockBytes() {
        return blockBytes;
    }

    public int getBlockCount() {
        return countBlocks(plainLength, blockBytes);
    }

    public boolean isCompressed() {
        return storedEndOffsets.length > 0;
    }

    public boolean isEncrypted() {
        return tags.length > 0;
    }

    public long getNonce() {
        return nonce;
    }

    /** Returns the tags of all blocks. The caller must not change them. */
    public byte[] getTags() {
        return tags;
    }

    /** Returns where a block starts in the plaintext. {@code blockIndex} may be the block count. */
    public int getPlainOffset(int blockIndex) {
        return Math.min(plainLength, blockIndex * blockBytes);
    }

    /** Returns where a block starts in the stored bytes. {@code blockIndex} may be the block count. */
    public int getStoredOffset(int blockIndex) {
        return isCompressed() && blockIndex > 0 ? storedEndOffsets[blockIndex - 1] : getPlainOffset(blockIndex);
    }

    public int getStoredLength() {
        return getStoredOffset(getBlockCount());
    }

    /** Returns an upper estimate of the heap that this object takes. */
    public int getHeapBytes() {
        return OBJECT_BYTES + storedEndOffsets.length * Integer.BYTES + tags.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ChunkEncoding encoding
                && plainLength == encoding.plainLength
                && blockBytes == encoding.blockBytes
                && nonce == encoding.nonce
                && Arrays.equals(storedEndOffsets, encoding.storedEndOffsets)
                && Arrays.equals(tags, encoding.tags);
    }

    @Override
    public int hashCode() {
        return Objects.hash(plainLength, blockBytes, nonce);
    }
}

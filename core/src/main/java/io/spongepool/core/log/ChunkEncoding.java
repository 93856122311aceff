package io.spongepool.core.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

    private static final int OBJECT_BYTES = 56;

    /** The metadata log's share of a further tag, which exceeds the heap's. */
    private static final int TAG_CHARGE_BYTES = 4 * TAG_BYTES;

    private static final int END_OFFSET_CHARGE_BYTES = 12;

    private final int plainLength;
    private final int blockBytes;
    private final int storedLength;
    private final long nonce;

    // With one block, as in a small file, the arrays would be half of the heap that this takes.

    /** Null if one block is compressed. */
    private final int @Nullable [] storedEndOffsets;

    /** Null if one block is encrypted. */
    private final byte @Nullable [] tags;

    private final long onlyTagHigh;
    private final long onlyTagLow;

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
        this.nonce = nonce;
        this.storedEndOffsets = storedEndOffsets.length == 1 ? null : storedEndOffsets;
        storedLength = storedEndOffsets.length == 0 ? plainLength : storedEndOffsets[storedEndOffsets.length - 1];
        ByteBuffer onlyTag = tags.length == TAG_BYTES ? ByteBuffer.wrap(tags) : null;
        this.tags = onlyTag == null ? tags : null;
        onlyTagHigh = onlyTag == null ? 0 : onlyTag.getLong();
        onlyTagLow = onlyTag == null ? 0 : onlyTag.getLong();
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
        return storedEndOffsets == null || storedEndOffsets.length > 0;
    }

    public boolean isEncrypted() {
        return tags == null || tags.length > 0;
    }

    public long getNonce() {
        return nonce;
    }

    /** Returns the tags of all blocks. The caller must not change them. */
    public byte[] getTags() {
        return tags != null
                ? tags
                : ByteBuffer.allocate(TAG_BYTES)
                        .putLong(onlyTagHigh)
                        .putLong(onlyTagLow)
                        .array();
    }

    /** Returns where a block starts in the plaintext. {@code blockIndex} may be the block count. */
    public int getPlainOffset(int blockIndex) {
        return Math.min(plainLength, blockIndex * blockBytes);
    }

    /** Returns where a block starts in the stored bytes. {@code blockIndex} may be the block count. */
    public int getStoredOffset(int blockIndex) {
        if (!isCompressed() || blockIndex == 0) {
            return getPlainOffset(blockIndex);
        }
        return storedEndOffsets == null ? storedLength : storedEndOffsets[blockIndex - 1];
    }

    public int getStoredLength() {
        return storedLength;
    }

    /** Returns what the metadata budget counts for this object. */
    public int getChargedBytes() {
        return OBJECT_BYTES
                + (storedEndOffsets == null ? 0 : storedEndOffsets.length * END_OFFSET_CHARGE_BYTES)
                + (tags == null ? 0 : Math.max(0, tags.length / TAG_BYTES - 1) * TAG_CHARGE_BYTES);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ChunkEncoding encoding
                && plainLength == encoding.plainLength
                && blockBytes == encoding.blockBytes
                && nonce == encoding.nonce
                && Arrays.equals(storedEndOffsets, encoding.storedEndOffsets)
                && storedLength == encoding.storedLength
                && Arrays.equals(getTags(), encoding.getTags());
    }

    @Override
    public int hashCode() {
        return Objects.hash(plainLength, blockBytes, nonce);
    }
}

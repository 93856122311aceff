package io.spongepool.node.storage.payload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.port.ChunkCodec;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.buffer.NodeAllocator;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/** Takes each block through compression and the cipher while it is in the CPU cache. Not thread-safe. */
final class BlockCoder {
    private static final int TAG_BYTES = ChunkEncoding.TAG_BYTES;

    private final ByteBufAllocator allocator;
    private final BlockCipher cipher = new BlockCipher();
    private final BlockCompressor compressor = new BlockCompressor();
    private ByteBuffer firstScratch = ByteBuffer.allocateDirect(0);
    private ByteBuffer secondScratch = firstScratch;

    /** Identifies the session of the last encoding. */
    private ChunkCodec.@Nullable KeyMaterial lastKey;

    BlockCoder(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    List<ChunkCodec.Output> encodeChunks(List<ChunkCodec.Input> inputs, ChunkCodec.Options options) {
        reserveScratch(options.blockBytes());
        if (options.key() != null && options.key().equals(lastKey)) {
            compressor.limitBackoff();
        } else {
            compressor.resetBackoff();
        }
        lastKey = options.key();
        List<ChunkCodec.Output> outputs = new ArrayList<>(inputs.size() + 1);
        if (!options.addParity()) {
            for (ChunkCodec.Input input : inputs) {
                outputs.add(encodeChunk(input, options));
            }
            return outputs;
        }
        List<ByteBuf> members = new ArrayList<>(inputs.size());
        for (ChunkCodec.Input input : inputs) {
            ChunkCodec.Output output = encodeChunk(input, options);
            members.add(BufferPayload.unwrap(output.data()));
            outputs.add(output);
        }
        ByteBuf parity = ParityMath.computeParity(allocator, members);
        outputs.add(new ChunkCodec.Output(new BufferPayload(parity), null, ParityMath.computeChecksum(parity)));
        return outputs;
    }

    /** Borrows {@code blocks}, and returns a new reference. It overwrites them if nothing else refers to them. */
    ByteBuf decodeRange(ByteBuf blocks, ChunkEncoding encoding, ChunkCodec.KeyMaterial key, int offset, int length)
            throws DataFormatException {
        reserveScratch(encoding.getBlockBytes());
        // Each block passes through the scratch buffer, and its own bytes are then in the CPU cache.
        boolean inPlace =
                !encoding.isCompressed() && length == blocks.readableBytes() && NodeAllocator.isExclusive(blocks);
        ByteBuf result = inPlace
                ? blocks.retain()
                : allocator.directBuffer(length, length).writerIndex(length);
        ByteBuffer output = result.nioBuffer().slice();
        int storedIndex = blocks.readerIndex();
        int blockIndex = offset / encoding.getBlockBytes();
        try {
            for (; encoding.getPlainOffset(blockIndex) < offset + length; blockIndex++) {
                int storedLength = encoding.getStoredOffset(blockIndex + 1) - encoding.getStoredOffset(blockIndex);
                blocks.getBytes(storedIndex, firstScratch.clear().limit(storedLength));
                storedIndex += storedLength;
                decodeBlock(encoding, key, blockIndex, output, encoding.getPlainOffset(blockIndex) - offset);
            }
        } catch (GeneralSecurityException | DataFormatException e) {
            result.release();
            throw new DataFormatException("block " + blockIndex + " cannot be decoded: " + e.getMessage());
        }
        return result;
    }

    /** Decodes the block that has been put in {@link #firstScratch}. {@code outputIndex} is where it starts. */
    private void decodeBlock(
            ChunkEncoding encoding, ChunkCodec.KeyMaterial key, int blockIndex, ByteBuffer output, int outputIndex)
            throws GeneralSecurityException, DataFormatException {
        int plainLength = encoding.getPlainOffset(blockIndex + 1) - encoding.getPlainOffset(blockIndex);
        int storedLength = firstScratch.position();
        boolean compressed = storedLength < plainLength;
        boolean contained = outputIndex >= 0 && outputIndex + plainLength <= output.capacity();
        ByteBuffer block = firstScratch.slice(0, storedLength);
        if (encoding.isEncrypted()) {
            firstScratch.limit(storedLength + TAG_BYTES).put(encoding.getTags(), blockIndex * TAG_BYTES, TAG_BYTES);
            block = contained && !compressed
                    ? output.slice(outputIndex, plainLength)
                    : secondScratch.slice(0, storedLength);
            cipher.decryptBlock(key, encoding.getNonce(), blockIndex, firstScratch.flip(), block.duplicate());
        }
        if (compressed) {
            ByteBuffer scratch = encoding.isEncrypted() ? firstScratch.clear() : secondScratch;
            ByteBuffer plaintext = contained ? output.slice(outputIndex, plainLength) : scratch.slice(0, plainLength);
            compressor.decompressBlock(block, plaintext);
            block = plaintext;
        }
        if (!contained || !(compressed || encoding.isEncrypted())) {
            int start = Math.max(0, outputIndex);
            int end = Math.min(output.capacity(), outputIndex + plainLength);
            output.put(start, block, start - outputIndex, end - start);
        }
    }

    private ChunkCodec.Output encodeChunk(ChunkCodec.Input input, ChunkCodec.Options options) {
        ByteBuffer plaintext = BufferPayload.unwrap(input.data()).nioBuffer().slice();
        int plainLength = plaintext.capacity();
        int blockBytes = options.blockBytes();
        int[] endOffsets = new int[ChunkEncoding.countBlocks(plainLength, blockBytes)];
        ChunkCodec.KeyMaterial key = options.key();
        byte[] tags = key == null ? ChunkEncoding.UNENCRYPTED : new byte[endOffsets.length * TAG_BYTES];
        ByteBuf result = allocator.directBuffer(plainLength, plainLength);
        ByteBuffer output = result.nioBuffer(0, plainLength).slice();
        // A prefix that needs no change is copied only once a later block does.
        boolean unchanged = key == null;
        int storedOffset = 0;
        CRC32C checksum = new CRC32C();
        for (int blockIndex = 0; blockIndex < endOffsets.length; blockIndex++) {
            int plainOffset = blockIndex * blockBytes;
            int blockLength = Math.min(blockBytes, plainLength - plainOffset);
            ByteBuffer block = plaintext.slice(plainOffset, blockLength);
            if (options.compress()) {
                block = compressor.tryCompressBlock(block, firstScratch.clear());
            }
            int storedLength = block.remaining();
            if (unchanged && storedLength < blockLength) {
                unchanged = false;
                output.put(0, plaintext, 0, plainOffset);
            }
            if (key != null) {
                encryptBlock(key, input.nonce(), blockIndex, block, output.position(storedOffset), tags);
            } else if (!unchanged) {
                output.put(storedOffset, block, 0, storedLength);
            }
            if (options.addParity()) {
                checksum.update((unchanged ? plaintext : output.clear()).slice(storedOffset, storedLength));
            }
            storedOffset += storedLength;
            endOffsets[blockIndex] = storedOffset;
        }
        if (unchanged) {
            result.release();
            return new ChunkCodec.Output(input.data(), null, (int) checksum.getValue());
        }
        input.data().release();
        return new ChunkCodec.Output(
                new BufferPayload(result.writerIndex(storedOffset)),
                new ChunkEncoding(
                        plainLength,
                        blockBytes,
                        storedOffset < plainLength ? endOffsets : ChunkEncoding.UNCOMPRESSED,
                        input.nonce(),
                        tags),
                (int) checksum.getValue());
    }

    /** Writes the ciphertext at the position of {@code output}, and the tag to {@code tags}. */
    private void encryptBlock(
            ChunkCodec.KeyMaterial key, long nonce, int blockIndex, ByteBuffer block, ByteBuffer output, byte[] tags) {
        int length = block.remaining();
        // The cipher appends the tag, which the next block overwrites. After the last there may be no room.
        boolean fits = length + TAG_BYTES <= output.remaining();
        ByteBuffer target = fits ? output.slice() : secondScratch.slice();
        cipher.encryptBlock(key, nonce, blockIndex, block, target);
        target.get(length, tags, blockIndex * TAG_BYTES, TAG_BYTES);
        if (!fits) {
            output.put(output.position(), target, 0, length);
        }
    }

    private void reserveScratch(int blockBytes) {
        // The bound of compression exceeds the block by more than a tag.
        if (firstScratch.capacity() <= blockBytes + TAG_BYTES) {
            firstScratch = ByteBuffer.allocateDirect(BlockCompressor.getMaxOutputBytes(blockBytes));
            secondScratch = ByteBuffer.allocateDirect(firstScratch.capacity());
        }
    }
}

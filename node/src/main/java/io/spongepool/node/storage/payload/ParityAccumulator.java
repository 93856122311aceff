package io.spongepool.node.storage.payload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.zip.CRC32C;

/** The XOR of buffers, each padded with zeros to the longest, which are added one at a time. Not thread-safe. */
final class ParityAccumulator {
    /** A piece of the input and one of the parity together fit in the L1 cache. */
    private static final int PIECE_WORDS = 1024;

    private static final ThreadLocal<long[][]> PIECES = ThreadLocal.withInitial(() -> new long[2][PIECE_WORDS]);

    private final ByteBuf parity;

    ParityAccumulator(ByteBufAllocator allocator, int maxLength) {
        parity = allocator.directBuffer(maxLength, maxLength);
    }

    static int computeChecksum(ByteBuf buffer) {
        CRC32C crc = new CRC32C();
        for (ByteBuffer part : buffer.nioBuffers()) {
            crc.update(part);
        }
        return (int) crc.getValue();
    }

    /** Adds the borrowed {@code input}, and returns its CRC32C. */
    int addInput(ByteBuf input) {
        int overlapLength = Math.min(parity.writerIndex(), input.readableBytes());
        int offset = 0;
        for (ByteBuffer part : input.nioBuffers(input.readerIndex(), overlapLength)) {
            xorInto(parity.nioBuffer(offset, part.remaining()), part.slice());
            offset += part.remaining();
        }
        parity.writeBytes(input, input.readerIndex() + overlapLength, input.readableBytes() - overlapLength);
        return computeChecksum(input);
    }

    /** Returns the parity, which the caller must release. */
    ByteBuf getParity() {
        return parity;
    }

    private static void xorInto(ByteBuffer target, ByteBuffer source) {
        LongBuffer targetWords = target.order(ByteOrder.nativeOrder()).asLongBuffer();
        LongBuffer sourceWords = source.order(ByteOrder.nativeOrder()).asLongBuffer();
        long[][] pieces = PIECES.get();
        int wordCount = sourceWords.remaining();
        for (int index = 0; index < wordCount; index += PIECE_WORDS) {
            int count = Math.min(PIECE_WORDS, wordCount - index);
            targetWords.get(index, pieces[0], 0, count);
            sourceWords.get(index, pieces[1], 0, count);
            xorWords(pieces[0], pieces[1], count);
            targetWords.put(index, pieces[0], 0, count);
        }
        for (int index = wordCount * Long.BYTES; index < source.remaining(); index++) {
            int targetIndex = target.position() + index;
            target.put(targetIndex, (byte) (target.get(targetIndex) ^ source.get(index)));
        }
    }

    /** The JIT vectorizes this loop over arrays, but not one over direct buffers. */
    private static void xorWords(long[] target, long[] source, int count) {
        for (int index = 0; index < count; index++) {
            target[index] ^= source[index];
        }
    }
}

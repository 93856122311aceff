package io.spongepool.node.storage.payload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The XOR of buffers, each padded with zeros to the longest, which are added one at a time. Not thread-safe. */
final class ParityAccumulator {
    private static final int STEP_BYTES = 64;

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
            xorInto(parity.nioBuffer(offset, part.remaining()).slice(), part.slice());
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
        int index = 0;
        if (target.isDirect() && source.isDirect()) {
            long targetAddress = PlatformDependent.directBufferAddress(target);
            long sourceAddress = PlatformDependent.directBufferAddress(source);
            for (int endIndex = source.limit() & -STEP_BYTES; index < endIndex; index += STEP_BYTES) {
                xorStep(targetAddress + index, sourceAddress + index);
            }
        }
        for (; index < source.limit(); index++) {
            target.put(index, (byte) (target.get(index) ^ source.get(index)));
        }
    }

    /** The node's compiler, C1, neither unrolls loops nor removes the bounds checks of buffers. */
    private static void xorStep(long target, long source) {
        xorWord(target, source);
        xorWord(target + 8, source + 8);
        xorWord(target + 16, source + 16);
        xorWord(target + 24, source + 24);
        xorWord(target + 32, source + 32);
        xorWord(target + 40, source + 40);
        xorWord(target + 48, source + 48);
        xorWord(target + 56, source + 56);
    }

    private static void xorWord(long target, long source) {
        PlatformDependent.putLong(target, PlatformDependent.getLong(target) ^ PlatformDependent.getLong(source));
    }
}

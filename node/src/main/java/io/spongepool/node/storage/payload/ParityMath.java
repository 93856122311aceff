package io.spongepool.node.storage.payload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The XOR and the CRC32C of buffers. The node's compiler, C1, neither vectorizes loops nor removes bounds checks. */
final class ParityMath {
    private static final int STEP_BYTES = 64;
    /** This many inputs take one pass, which has half of the loads and an eighth of the stores of separate passes. */
    private static final int GROUP_SIZE = 8;

    /** From this count on, a padded group is faster than separate passes. */
    private static final int MIN_GROUP_SIZE = 4;

    private ParityMath() {}

    static int computeChecksum(ByteBuf buffer) {
        CRC32C crc = new CRC32C();
        for (ByteBuffer part : buffer.nioBuffers()) {
            crc.update(part);
        }
        return (int) crc.getValue();
    }

    /** Returns a new buffer with the XOR of the borrowed {@code inputs}, each padded with zeros to the longest. */
    static ByteBuf computeParity(ByteBufAllocator allocator, List<ByteBuf> inputs) {
        int maxLength = 0;
        for (ByteBuf input : inputs) {
            maxLength = Math.max(maxLength, input.readableBytes());
        }
        ByteBuf parity = allocator.directBuffer(maxLength, maxLength);
        // Two copies of an input cancel out, so a group is padded with pairs, and an odd input gets a pass of its own.
        int groupSize = Math.min(GROUP_SIZE, inputs.size() & -2);
        int groupLength = inputs.size() < MIN_GROUP_SIZE ? 0 : writeGroupPrefix(parity, inputs.subList(0, groupSize));
        for (int index = 0; index < inputs.size(); index++) {
            addInput(parity, inputs.get(index), index < groupSize ? groupLength : 0);
        }
        return parity;
    }

    /** Writes the XOR of the whole words that all of {@code group} have, and returns their length. */
    private static int writeGroupPrefix(ByteBuf parity, List<ByteBuf> group) {
        long[] addresses = new long[GROUP_SIZE];
        int length = parity.hasMemoryAddress() ? parity.capacity() : 0;
        for (int index = 0; index < GROUP_SIZE; index++) {
            ByteBuf input = group.get(index < group.size() ? index : 0);
            length = input.hasMemoryAddress() ? Math.min(length, input.readableBytes() & -Long.BYTES) : 0;
            if (length == 0) {
                return 0;
            }
            addresses[index] = input.memoryAddress() + input.readerIndex();
        }
        xorGroup(parity.memoryAddress(), addresses, length);
        parity.writerIndex(length);
        return length;
    }

    private static void xorGroup(long target, long[] sources, int length) {
        long source0 = sources[0];
        long source1 = sources[1];
        long source2 = sources[2];
        long source3 = sources[3];
        long source4 = sources[4];
        long source5 = sources[5];
        long source6 = sources[6];
        long source7 = sources[7];
        for (long offset = 0; offset < length; offset += Long.BYTES) {
            PlatformDependent.putLong(
                    target + offset,
                    PlatformDependent.getLong(source0 + offset)
                            ^ PlatformDependent.getLong(source1 + offset)
                            ^ PlatformDependent.getLong(source2 + offset)
                            ^ PlatformDependent.getLong(source3 + offset)
                            ^ PlatformDependent.getLong(source4 + offset)
                            ^ PlatformDependent.getLong(source5 + offset)
                            ^ PlatformDependent.getLong(source6 + offset)
                            ^ PlatformDependent.getLong(source7 + offset));
        }
    }

    /** Adds the bytes of {@code input} from {@code startOffset} on, which is at most the length of {@code parity}. */
    private static void addInput(ByteBuf parity, ByteBuf input, int startOffset) {
        int overlapLength = Math.min(parity.writerIndex(), input.readableBytes());
        int offset = startOffset;
        for (ByteBuffer part : input.nioBuffers(input.readerIndex() + startOffset, overlapLength - startOffset)) {
            xorInto(parity.nioBuffer(offset, part.remaining()).slice(), part.slice());
            offset += part.remaining();
        }
        parity.writeBytes(input, input.readerIndex() + overlapLength, input.readableBytes() - overlapLength);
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

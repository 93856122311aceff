package io.spongepool.node.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.node.os.NativeFile;
import java.nio.ByteBuffer;

/** Buffers for direct I/O. */
final class AlignedBuffers {
    private AlignedBuffers() {}

    static int roundUpToBlock(int length) {
        return (length + NativeFile.BLOCK_BYTES - 1) & -NativeFile.BLOCK_BYTES;
    }

    /** Allocates a buffer of {@code length} readable, uninitialized bytes that starts at a block boundary. */
    static ByteBuf allocateBuffer(ByteBufAllocator allocator, int length) {
        ByteBuf exact = allocator.directBuffer(length).writerIndex(length);
        if (length == 0 || isAligned(exact)) {
            return exact;
        }
        exact.release();
        ByteBuf padded = allocator.directBuffer(length + NativeFile.BLOCK_BYTES);
        return padded.slice(NativeFile.BLOCK_BYTES - getMisalignment(padded.nioBuffer(0, length)), length);
    }

    /** Returns whether direct I/O can write the readable bytes of {@code buffer} without a copy. */
    static boolean isAligned(ByteBuf buffer) {
        return buffer.isDirect()
                && buffer.nioBufferCount() == 1
                && buffer.isReadable()
                && buffer.readableBytes() % NativeFile.BLOCK_BYTES == 0
                && getMisalignment(buffer.nioBuffer()) == 0;
    }

    private static int getMisalignment(ByteBuffer buffer) {
        return buffer.alignmentOffset(buffer.position(), NativeFile.BLOCK_BYTES);
    }
}

package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Provides the buffers for one socket's reads. Netty does not let a channel replace this after its first read. */
final class ReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int MAX_READS_PER_TURN = 8;

    private final int readBytes;
    private @Nullable Supplier<ByteBuf> bufferSupplier;

    ReadAllocator(int readBytes) {
        super(MAX_READS_PER_TURN);
        this.readBytes = readBytes;
    }

    /** Lets {@code supplier} choose the buffers of all later reads. */
    void setBufferSupplier(Supplier<ByteBuf> supplier) {
        bufferSupplier = supplier;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return readBytes;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                return bufferSupplier == null ? allocator.directBuffer(readBytes) : bufferSupplier.get();
            }
        };
    }
}

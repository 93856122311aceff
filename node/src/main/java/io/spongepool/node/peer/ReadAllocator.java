package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Provides the buffers for one socket's reads. Netty does not allow a channel to change its allocator later. */
final class ReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int MAX_READS_PER_TURN = 8;

    private final int maxReadBytes;
    private @Nullable RecordDecryptor decryptor;

    ReadAllocator(int maxReadBytes) {
        super(MAX_READS_PER_TURN);
        this.maxReadBytes = maxReadBytes;
    }

    /** Lets {@code decryptor} choose the buffers of all later reads. */
    void setDecryptor(RecordDecryptor decryptor) {
        this.decryptor = decryptor;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return maxReadBytes;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                return decryptor == null
                        ? allocator.directBuffer(maxReadBytes)
                        : decryptor.allocateReadBuffer(allocator, maxReadBytes);
            }
        };
    }
}

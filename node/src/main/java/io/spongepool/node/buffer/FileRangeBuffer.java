package io.spongepool.node.buffer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.channel.DefaultFileRegion;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** An experiment: a mapped range of a file, which a plain socket takes with {@code sendfile}. */
public final class FileRangeBuffer extends UnpooledUnsafeDirectByteBuf {
    private final FileChannel file;
    private final long fileOffset;

    public FileRangeBuffer(FileChannel file, long fileOffset, ByteBuffer mapping) {
        super(UnpooledByteBufAllocator.DEFAULT, mapping, mapping.remaining());
        this.file = file;
        this.fileOffset = fileOffset;
    }

    /** Consumes {@code slice}, and returns the message that writes it to a channel. */
    public static Object createMessage(ByteBuf slice) {
        if (!(slice.unwrap() instanceof FileRangeBuffer range)) {
            return slice;
        }
        long offset = range.fileOffset + slice.memoryAddress() + slice.readerIndex() - range.memoryAddress();
        int length = slice.readableBytes();
        slice.release();
        return new DefaultFileRegion(range.file, offset, length) {
            @Override
            protected void deallocate() {}
        };
    }
}

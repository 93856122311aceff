package io.spongepool.node.storage.memory;

import io.netty.buffer.ByteBuf;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.PrefetchStore;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.buffer.CopyablePayload;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.os.MemoryMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Applies {@code MADV_FREE} to the buffer that already holds the bytes. The allocator reuses that buffer afterwards, so a
 * prefetched byte costs neither a copy nor a page fault. See journal/design/read-path.md.
 */
public final class LazyFreePrefetchStore implements PrefetchStore {

    private static final Failure REFUSED = new Failure(Failure.Kind.NO_SPACE, "MADV_FREE was refused");

    private final boolean supported = LazyFreePages.isSupported();
    private final NodeAllocator allocator;
    private final Executor workers;
    private final Executor core;

    public LazyFreePrefetchStore(NodeAllocator allocator, Executor workers, Executor core) throws IOException {
        this.allocator = allocator;
        this.workers = workers;
        this.core = core;
    }

    @Override
    public boolean isSupported() {
        return supported;
    }

    @Override
    public void makeDiscardable(Payload data, Callback<Payload> callback) {
        workers.execute(() -> {
            ByteBuf buffer = takeMapping(data);
            if (NodeAllocator.freeLazily(buffer)) {
                Payload result = new DiscardableRange(
                        allocator, buffer, buffer.nioBuffer().slice(), 0, data.length());
                core.execute(() -> callback.onSuccess(result));
            } else {
                buffer.release();
                core.execute(() -> callback.onFailure(REFUSED));
            }
        });
    }

    /** Consumes {@code data}, and returns its bytes at a page boundary of a mapping that nothing else uses. */
    private ByteBuf takeMapping(Payload data) {
        ByteBuf buffer = BufferPayload.unwrap(data);
        if (NodeAllocator.isExclusive(buffer)
                && (buffer.memoryAddress() + buffer.readerIndex()) % MemoryMapping.PAGE_BYTES == 0) {
            return buffer;
        }
        ByteBuf copy = allocator
                .directBuffer(Math.max(NodeAllocator.MIN_MAPPED_BYTES, data.length()))
                .writeBytes(buffer, buffer.readerIndex(), data.length());
        data.release();
        return copy;
    }

    /** A range of {@code pages}, which is a view of {@code buffer}. It owns one reference count. */
    private record DiscardableRange(NodeAllocator allocator, ByteBuf buffer, ByteBuffer pages, int offset, int length)
            implements CopyablePayload {

        @Override
        public Payload slice(int sliceOffset, int sliceLength) {
            Objects.checkFromIndexSize(sliceOffset, sliceLength, length);
            return new DiscardableRange(allocator, buffer.retain(), pages, offset + sliceOffset, sliceLength);
        }

        @Override
        public void copyTo(ByteBuffer target) {
            target.put(target.position(), pages, offset, length);
        }

        @Override
        public boolean isIntact() {
            if (LazyFreePages.isIntact(pages, offset, length)) {
                return true;
            }
            allocator.recordLazyLoss();
            return false;
        }

        @Override
        public void release() {
            buffer.release();
        }
    }
}

package io.spongepool.node.buffer;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The node's shared allocator. Thread-safe. Netty's pools and malloc both keep their peak size, so direct buffers of
 * {@link #MIN_MAPPED_BYTES} or more are page-aligned anonymous mappings that return to the OS when they are idle.
 */
public final class NodeAllocator extends AbstractByteBufAllocator implements AutoCloseable {
    public static final int MIN_MAPPED_BYTES = 16 << 10;

    private static final int SMALL_ARENA_COUNT = 8;
    private static final int SMALL_PAGE_BYTES = 8 << 10;
    private static final int SMALL_CHUNK_ORDER = 4;
    private static final ByteBuffer EMPTY = ByteBuffer.allocateDirect(0);

    private final PooledByteBufAllocator smallBuffers =
            new PooledByteBufAllocator(true, 0, SMALL_ARENA_COUNT, SMALL_PAGE_BYTES, SMALL_CHUNK_ORDER, 0, 0, false);
    private final RegionPool regions = new RegionPool();

    public NodeAllocator() {
        super(true);
    }

    /** Returns the size of the mapped buffers that are not yet released. */
    public long getUsedBytes() {
        return regions.getUsedBytes();
    }

    /** Returns the size of the idle mappings and of the pool of small buffers. */
    public long getCachedBytes() {
        return regions.getIdleBytes() + smallBuffers.metric().usedDirectMemory();
    }

    /** Returns whether any direct buffer is not yet released. */
    public boolean hasLiveBuffers() {
        return getUsedBytes() > 0
                || smallBuffers.metric().directArenas().stream().anyMatch(arena -> arena.numActiveAllocations() > 0);
    }

    /** Returns whether {@code buffer} is in a mapping to which the caller has the only reference, so that it may change it. */
    public static boolean isExclusive(ByteBuf buffer) {
        return findRoot(buffer) instanceof MappedBuffer && buffer.refCnt() == 1;
    }

    /**
     * Lets the kernel take the pages of the {@linkplain #isExclusive exclusive} {@code buffer}, until they are written
     * again. Returns false if it refuses, as it does for locked memory.
     */
    public static boolean freeLazily(ByteBuf buffer) {
        return requireNonNull(((MappedBuffer) findRoot(buffer)).allocation).freeLazily();
    }

    /** Records that the kernel has taken needed pages after {@link #freeLazily}. */
    public void recordLazyLoss() {
        regions.lazyReuseLimit.recordLoss(System.nanoTime());
    }

    private static ByteBuf findRoot(ByteBuf buffer) {
        return buffer.unwrap() == null ? buffer : findRoot(buffer.unwrap());
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return initialCapacity < MIN_MAPPED_BYTES
                ? smallBuffers.directBuffer(initialCapacity, maxCapacity)
                : new MappedBuffer(maxCapacity).capacity(initialCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return true;
    }

    /** Unmaps idle memory. Live buffers stay valid and are unmapped on release. */
    @Override
    public void close() {
        regions.close();
    }

    private final class MappedBuffer extends UnpooledUnsafeDirectByteBuf {
        RegionPool.@Nullable Allocation allocation;

        MappedBuffer(int maxCapacity) {
            super(NodeAllocator.this, EMPTY, maxCapacity);
        }

        @Override
        protected CleanableDirectBuffer allocateDirectBuffer(int capacity) {
            allocation = regions.acquireRegion(capacity);
            return allocation;
        }
    }
}

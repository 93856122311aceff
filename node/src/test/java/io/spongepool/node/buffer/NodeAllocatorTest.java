package io.spongepool.node.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NodeAllocatorTest {
    @AutoClose
    private final NodeAllocator allocator = new NodeAllocator();

    @Test
    void reusesMappingAndUnmapsItWhenIdle() {
        ByteBuf first = allocator.directBuffer(1 << 20);
        long address = first.memoryAddress();
        first.release();
        ByteBuf second = allocator.directBuffer(1_000_000);
        assertThat(second.memoryAddress()).isEqualTo(address);
        assertThat(allocator.getUsedBytes()).isEqualTo(1 << 20);
        second.release();
        await().atMost(Duration.ofSeconds(30)).until(() -> allocator.getCachedBytes() == 0);
    }

    @Test
    void keepsContentWhenBufferGrows() {
        for (int capacity : new int[] {8, NodeAllocator.MIN_MAPPED_BYTES}) {
            ByteBuf buffer = allocator.directBuffer(capacity).writeLong(42).writeZero(100_000);
            assertThat(buffer.readLong()).isEqualTo(42);
            assertThat(allocator.hasLiveBuffers()).isTrue();
            buffer.release();
            assertThat(allocator.hasLiveBuffers()).isFalse();
        }
    }
}

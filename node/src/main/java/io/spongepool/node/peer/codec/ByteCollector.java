package io.spongepool.node.peer.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects a byte range that spans reads. Large fragments are referenced. Small ones are copied, so that a range has few
 * components and references no buffer of more than twice its fragment's size.
 */
final class ByteCollector {
    private static final int MIN_COMPONENT_BYTES = 16 << 10;

    private final ByteBufAllocator allocator;
    private final List<ByteBuf> components = new ArrayList<>();
    private ByteBuf copyTarget = Unpooled.EMPTY_BUFFER;
    private int collectedBytes;

    ByteCollector(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Like {@link #collectBytes}, for a range that the caller releases soon and that is therefore not worth a copy. */
    @Nullable
    ByteBuf collectTransientBytes(ByteBuf input, int length) {
        return isEmpty() && input.readableBytes() >= length
                ? input.readSlice(length).retain()
                : collectBytes(input, length);
    }

    /** Consumes from the borrowed {@code input}; returns an owned buffer once {@code length} bytes have arrived. */
    @Nullable
    ByteBuf collectBytes(ByteBuf input, int length) {
        while (collectedBytes < length) {
            int missingBytes = length - collectedBytes;
            int fragmentBytes = Math.min(input.readableBytes(), missingBytes);
            if (fragmentBytes == 0) {
                return null;
            }
            if (fragmentBytes >= Math.max(MIN_COMPONENT_BYTES, input.capacity() / 2)) {
                components.add(input.readSlice(fragmentBytes).retain());
                copyTarget = Unpooled.EMPTY_BUFFER;
            } else {
                if (!copyTarget.isWritable()) {
                    copyTarget = allocator.directBuffer(
                            Math.min(missingBytes, Math.max(fragmentBytes, MIN_COMPONENT_BYTES)));
                    components.add(copyTarget);
                }
                fragmentBytes = Math.min(fragmentBytes, copyTarget.writableBytes());
                copyTarget.writeBytes(input, fragmentBytes);
            }
            collectedBytes += fragmentBytes;
        }
        ByteBuf result = switch (components.size()) {
            case 0 -> Unpooled.EMPTY_BUFFER;
            case 1 -> components.get(0);
            default -> allocator.compositeDirectBuffer(components.size()).addComponents(true, components);
        };
        resetState();
        return result;
    }

    boolean isEmpty() {
        return collectedBytes == 0;
    }

    void release() {
        components.forEach(ByteBuf::release);
        resetState();
    }

    private void resetState() {
        components.clear();
        copyTarget = Unpooled.EMPTY_BUFFER;
        collectedBytes = 0;
    }
}

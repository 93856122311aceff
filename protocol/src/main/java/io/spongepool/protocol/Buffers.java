package io.spongepool.protocol;

import java.nio.ByteBuffer;

/** Buffer operations that Java 8 lacks. */
public final class Buffers {
    private Buffers() {}

    /** Returns a view of {@code length} bytes at {@code index}, without changing the position of {@code buffer}. */
    public static ByteBuffer sliceRange(ByteBuffer buffer, int index, int length) {
        ByteBuffer view = buffer.duplicate();
        view.limit(index + length).position(index);
        return view.slice();
    }

    /** Throws {@link IndexOutOfBoundsException} unless {@code array} has {@code length} bytes at {@code offset}. */
    public static void checkRange(byte[] array, int offset, int length) {
        if ((offset | length) < 0 || length > array.length - offset) {
            throw new IndexOutOfBoundsException("offset " + offset + " and length " + length
                    + " are outside an array of " + array.length + " bytes");
        }
    }

    /** Flips and returns {@code buffer}. */
    public static ByteBuffer flipBuffer(ByteBuffer buffer) {
        buffer.flip();
        return buffer;
    }
}

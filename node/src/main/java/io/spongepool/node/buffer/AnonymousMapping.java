package io.spongepool.node.buffer;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Private memory that goes back to the OS on close. */
final class AnonymousMapping {
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;

    static {
        Native.register(AnonymousMapping.class, Platform.C_LIBRARY_NAME);
    }

    private final long address;
    private final int length;

    private AnonymousMapping(long address, int length) {
        this.address = address;
        this.length = length;
    }

    static AnonymousMapping mapAnonymous(int length) throws IOException {
        try {
            return new AnonymousMapping(mmap(0, length, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0), length);
        } catch (LastErrorException e) {
            throw new IOException("mmap failed: " + e.getMessage(), e);
        }
    }

    ByteBuffer getBuffer() {
        return new Pointer(address).getByteBuffer(0, length);
    }

    void close() {
        munmap(address, length);
    }

    private static native long mmap(long address, long length, int protection, int flags, int descriptor, long offset)
            throws LastErrorException;

    private static native int munmap(long address, long length) throws LastErrorException;
}

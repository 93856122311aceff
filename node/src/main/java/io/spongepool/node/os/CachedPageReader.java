package io.spongepool.node.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads a file's cached pages without waiting for its disk. It needs Linux 6.5 and a file system that supports
 * {@code RWF_NOWAIT}, and otherwise reads nothing. A page that is dropped during a call causes a read request, so the
 * caller must exclude its own drops. Not thread-safe.
 */
public final class CachedPageReader {
    private static final int SYS_CACHESTAT = 451;
    private static final int SYS_PREADV2 = Platform.isARM() ? 286 : 327;
    private static final int RWF_NOWAIT = 8;
    private static final int O_NOATIME = 0x40000;

    /** A {@code cachestat_range} or an {@code iovec} precedes the five counters of {@code cachestat}. */
    private static final int COUNTERS_OFFSET = 2 * Long.BYTES;

    private static final ThreadLocal<Arguments> ARGUMENTS = ThreadLocal.withInitial(() -> {
        ByteBuffer bytes =
                ByteBuffer.allocateDirect(COUNTERS_OFFSET + 5 * Long.BYTES).order(ByteOrder.nativeOrder());
        return new Arguments(bytes, Pointer.nativeValue(Native.getDirectBufferPointer(bytes)));
    });

    private record Arguments(ByteBuffer bytes, long address) {}

    private final int descriptor;
    private boolean supported;

    /** Borrows {@code file}, and turns off its access time, whose update can wait for the file system's journal. */
    public CachedPageReader(NativeFile file) {
        descriptor = file.descriptor;
        supported = Libc.fcntl(descriptor, NativeFile.F_SETFL, O_NOATIME) == 0;
    }

    /** Copies a non-empty range to {@code targetAddress}, and returns false unless that was possible for all of it. */
    public boolean tryReadRange(long offset, int length, long targetAddress) {
        if (!supported) {
            return false;
        }
        Arguments arguments = ARGUMENTS.get();
        // For a missing page, RWF_NOWAIT still submits a read, which blocks while the disk's queue is full.
        long result = countPages(descriptor, offset, length, arguments);
        if (result == 0 && hasAllPages(offset, length, arguments)) {
            arguments.bytes.putLong(0, targetAddress);
            result = Libc.syscall(SYS_PREADV2, descriptor, arguments.address, 1, offset, 0, RWF_NOWAIT);
        }
        supported = result >= 0 || Native.getLastError() == NativeFile.EAGAIN;
        return result == length;
    }

    /** Returns whether all pages of a non-empty range are known to be cached or being read. */
    static boolean isRangeCached(NativeFile file, long offset, int length) {
        Arguments arguments = ARGUMENTS.get();
        return countPages(file.descriptor, offset, length, arguments) == 0 && hasAllPages(offset, length, arguments);
    }

    private static boolean hasAllPages(long offset, int length, Arguments arguments) {
        long pageCount = (offset + length - 1) / MemoryMapping.PAGE_BYTES - offset / MemoryMapping.PAGE_BYTES + 1;
        return arguments.bytes.getLong(COUNTERS_OFFSET) == pageCount;
    }

    /** Returns the dirty pages of a non-empty range that are not yet submitted to the device, or -1 if unknown. */
    static long countDirtyPages(NativeFile file, long offset, int length) {
        Arguments arguments = ARGUMENTS.get();
        return countPages(file.descriptor, offset, length, arguments) == 0
                ? arguments.bytes.getLong(COUNTERS_OFFSET + Long.BYTES)
                : -1;
    }

    /** Returns the result of {@code cachestat}, which stores its counters in {@code arguments}. */
    private static long countPages(int descriptor, long offset, int length, Arguments arguments) {
        arguments.bytes.putLong(0, offset).putLong(Long.BYTES, length);
        return Libc.syscall(SYS_CACHESTAT, descriptor, arguments.address, arguments.address + COUNTERS_OFFSET, 0, 0, 0);
    }
}

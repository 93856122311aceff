package io.spongepool.node.os;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;

/** A file descriptor with the operations that {@code FileChannel} lacks. An interrupt does not close it. */
public final class NativeFile implements AutoCloseable {
    /** The alignment of buffers, offsets and lengths in direct I/O. */
    public static final int BLOCK_BYTES = 4096;

    private static final int O_RDONLY = 0;
    private static final int O_RDWR = 0x2;
    private static final int O_CREAT = 0x40;
    private static final int O_EXCL = 0x80;
    private static final int O_DIRECT = Platform.isARM() ? 0x10000 : 0x4000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int OWNER_READ_WRITE = 0x180;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int FALLOC_FL_PUNCH_HOLE = 2;
    private static final int SEEK_END = 2;
    static final int SEEK_DATA = 3;
    static final int SEEK_HOLE = 4;
    private static final int ENXIO = 6;
    static final int EAGAIN = 11;
    static final int EINVAL = 22;
    static final int F_SETFL = 4;
    private static final int F_OFD_SETLK = 37;
    private static final int LOCK_EX_NB = 6;
    private static final int SYNC_FILE_RANGE_WRITE = 2;
    static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int PROT_NONE = 0;
    private static final int MAP_SHARED = 1;
    /** The kernel cuts a longer request to the device's read-ahead size, which is this by default. */
    private static final int MAX_PREFETCH_BYTES = 128 << 10;

    private static final ByteBuffer DISCARDED_BYTE = ByteBuffer.allocateDirect(1);

    final Path path;
    final int descriptor;

    private NativeFile(Path path, int flags) throws IOException {
        this.path = path;
        this.descriptor = (int)
                Libc.invokeChecked("open", path, () -> Libc.open(path.toString(), flags | O_CLOEXEC, OWNER_READ_WRITE));
    }

    /** Returns the most descriptors that this process may have. */
    public static int getDescriptorLimit() {
        return Libc.getdtablesize();
    }

    /** Creates a file that only this user can access. It must not exist. */
    public static NativeFile create(Path path) throws IOException {
        return new NativeFile(path, O_RDWR | O_CREAT | O_EXCL);
    }

    /** Opens a file, or creates one that only this user can access. */
    public static NativeFile openOrCreate(Path path) throws IOException {
        return new NativeFile(path, O_RDWR | O_CREAT);
    }

    public static NativeFile open(Path path) throws IOException {
        return new NativeFile(path, O_RDWR);
    }

    public static NativeFile openReadOnly(Path path) throws IOException {
        return new NativeFile(path, O_RDONLY);
    }

    /**
     * Takes a write lock on a range, unless another descriptor has one. It excludes POSIX locks, but unlike them it
     * outlasts the closing of other descriptors of the file.
     */
    boolean tryLockRange(long offset, long length) throws IOException {
        try (Memory lock = FileLockOwner.createWriteLock(offset, length)) {
            return tryLockCall("fcntl", () -> Libc.fcntl(descriptor, F_OFD_SETLK, Pointer.nativeValue(lock)));
        }
    }

    /** Takes an exclusive lock on the file, unless another descriptor has one. It does not exclude POSIX locks. */
    boolean tryFlock() throws IOException {
        return tryLockCall("flock", () -> Libc.flock(descriptor, LOCK_EX_NB));
    }

    private boolean tryLockCall(String functionName, LongSupplier call) throws IOException {
        try {
            Libc.invokeChecked(functionName, path, call);
            return true;
        } catch (ErrnoException e) {
            if (e.getErrno() == EAGAIN) {
                return false;
            }
            throw e;
        }
    }

    /** Returns the path that the kernel has for this file, which follows renames. It may lead elsewhere after a removal or an unmount. */
    public Path readCurrentPath() throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
    }

    public long getLength() throws IOException {
        return seekTo(0, SEEK_END);
    }

    /** Returns the first offset from {@code offset} on that is not in a hole, or -1. */
    public long findData(long offset) throws IOException {
        try {
            return seekTo(offset, SEEK_DATA);
        } catch (ErrnoException e) {
            if (e.getErrno() == ENXIO) {
                return -1;
            }
            throw e;
        }
    }

    /** Returns the first offset from {@code offset} on that is in a hole, or the length. */
    public long findHole(long offset) throws IOException {
        return seekTo(offset, SEEK_HOLE);
    }

    private long seekTo(long offset, int whence) throws ErrnoException {
        return Libc.invokeChecked("lseek", path, () -> Libc.lseek(descriptor, offset, whence));
    }

    public void setLength(long length) throws IOException {
        Libc.invokeChecked("ftruncate", path, () -> Libc.ftruncate(descriptor, length));
    }

    /** Writes all dirty pages of the file's file system to the device, and commits its metadata. */
    public void syncFileSystem() throws IOException {
        Libc.invokeChecked("syncfs", path, () -> Libc.syncfs(descriptor));
    }

    /** Reserves space for a range, and extends the file to include it. */
    public void allocateRange(long offset, long length) throws IOException {
        Libc.invokeChecked("fallocate", path, () -> Libc.fallocate(descriptor, 0, offset, length));
    }

    /** Reserves space for a range, and keeps the file's length. */
    public void preallocateRange(long offset, long length) throws IOException {
        Libc.invokeChecked("fallocate", path, () -> Libc.fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, length));
    }

    /** Returns the space of a range to the file system. The range then reads as zeros. */
    public void punchHole(long offset, long length) throws IOException {
        Libc.invokeChecked(
                "fallocate(PUNCH_HOLE)",
                path,
                () -> Libc.fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length));
    }

    /** Writes the dirty pages of a range to the device and waits for them. It does not survive a power loss. */
    public void writeBackRange(long offset, long length) throws IOException {
        Libc.invokeChecked(
                "sync_file_range",
                path,
                () -> Libc.sync_file_range(descriptor, offset, length, SYNC_FILE_RANGE_WRITE_AND_WAIT));
    }

    /** Submits the dirty pages of a range to the device. It leaves their errors to a later call. */
    public void startWriteBack(long offset, long length) throws IOException {
        Libc.invokeChecked(
                "sync_file_range", path, () -> Libc.sync_file_range(descriptor, offset, length, SYNC_FILE_RANGE_WRITE));
    }

    public void syncData() throws IOException {
        Libc.invokeChecked("fdatasync", path, () -> Libc.fdatasync(descriptor));
    }

    /** Moves the cached pages of a range to the active list by accessing them twice, without a copy. */
    public void activateRange(long offset, long length) throws IOException {
        try (NativeFile sink = open(Path.of("/dev/null"))) {
            for (int pass = 0; pass < 2; pass++) {
                Libc.invokeChecked(
                        "sendfile",
                        path,
                        () -> Libc.sendfile(sink.descriptor, descriptor, new long[] {offset}, length));
            }
        }
    }

    /** Returns the bytes of a range that are in the page cache. */
    public int countCachedBytes(int offset, int length) throws IOException {
        int start = offset & -MemoryMapping.PAGE_BYTES;
        int mappedBytes = offset + length - start;
        byte[] vector = new byte[(mappedBytes - 1) / MemoryMapping.PAGE_BYTES + 1];
        long address = Libc.invokeChecked(
                "mmap", path, () -> Libc.mmap(0, mappedBytes, PROT_NONE, MAP_SHARED, descriptor, start));
        try {
            Libc.invokeChecked("mincore", path, () -> Libc.mincore(address, mappedBytes, vector));
        } finally {
            Libc.munmap(address, mappedBytes);
        }
        return Math.min(length, MemoryMapping.countResidentPages(vector) * MemoryMapping.PAGE_BYTES);
    }

    /** Makes reads through this descriptor fetch only the pages that they ask for. */
    public void disableReadAhead() {
        Libc.posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    }

    /** Starts to read a range into the page cache. */
    public void prefetchRange(long offset, long length) {
        for (long position = 0; position < length; position += MAX_PREFETCH_BYTES) {
            Libc.posix_fadvise(
                    descriptor,
                    offset + position,
                    Math.min(MAX_PREFETCH_BYTES, length - position),
                    POSIX_FADV_WILLNEED);
        }
    }

    /** Blocks until the page at {@code offset} has been read. */
    public void waitForPage(long offset) throws IOException {
        Libc.invokeChecked("pread", path, () -> Libc.pread(descriptor, getAddress(DISCARDED_BYTE), 1, offset));
    }

    /** Drops the clean pages of a range from the page cache. */
    public void dropRange(long offset, long length) {
        Libc.posix_fadvise(descriptor, offset, length, POSIX_FADV_DONTNEED);
    }

    /** Returns whether the page at each of {@code offsets}, which are below {@code fileLength}, is in the page cache. */
    public boolean[] findCachedPages(int[] offsets, long fileLength) throws IOException {
        long address =
                Libc.invokeChecked("mmap", path, () -> Libc.mmap(0, fileLength, PROT_NONE, MAP_SHARED, descriptor, 0));
        try {
            boolean[] cached = new boolean[offsets.length];
            byte[] vector = new byte[1];
            for (int index = 0; index < offsets.length; index++) {
                long page = address + (offsets[index] & -MemoryMapping.PAGE_BYTES);
                Libc.invokeChecked("mincore", path, () -> Libc.mincore(page, 1, vector));
                cached[index] = (vector[0] & 1) != 0;
            }
            return cached;
        } finally {
            Libc.munmap(address, fileLength);
        }
    }

    /** Fills the remaining bytes of the direct buffer {@code target} from {@code offset}. */
    public void readFully(ByteBuffer target, long offset) throws IOException {
        long origin = offset - target.position();
        while (target.hasRemaining()) {
            long count = Libc.invokeChecked(
                    "pread",
                    path,
                    () -> Libc.pread(descriptor, getAddress(target), target.remaining(), origin + target.position()));
            if (count == 0) {
                throw new IOException(path + " ends before offset " + (origin + target.limit()));
            }
            target.position(target.position() + (int) count);
        }
    }

    /**
     * Like {@link #readFully}, but bypasses the page cache unless that is refused. It replaces the descriptor's status
     * flags, so the descriptor must have no other user. The position of {@code target} stays.
     */
    public void readDirectly(ByteBuffer target, long offset) throws IOException {
        try {
            setStatusFlags(O_DIRECT);
            readFully(target.duplicate(), offset);
        } catch (ErrnoException e) {
            if (e.getErrno() != EINVAL) {
                throw e;
            }
            setStatusFlags(0);
            disableReadAhead();
            readFully(target.duplicate(), offset);
        }
    }

    /** Writes the remaining bytes of up to 1,024 direct buffers consecutively at {@code offset}. */
    public void writeFully(List<ByteBuffer> sources, long offset) throws IOException {
        long[] vectors = new long[2 * sources.size()];
        long endOffset =
                offset + sources.stream().mapToLong(ByteBuffer::remaining).sum();
        for (long nextOffset = offset; nextOffset < endOffset; ) {
            for (int index = 0; index < sources.size(); index++) {
                vectors[2 * index] = getAddress(sources.get(index));
                vectors[2 * index + 1] = sources.get(index).remaining();
            }
            long writeOffset = nextOffset;
            long count = Libc.invokeChecked(
                    "pwritev", path, () -> Libc.pwritev(descriptor, vectors, sources.size(), writeOffset));
            nextOffset += count;
            for (ByteBuffer source : sources) {
                int consumedBytes = (int) Math.min(count, source.remaining());
                source.position(source.position() + consumedBytes);
                count -= consumedBytes;
            }
        }
    }

    /**
     * Like {@link #writeFully}, but bypasses the page cache, or waits for the device where that is refused. It replaces
     * the descriptor's status flags, so the descriptor must have no other user. The positions of {@code sources} stay.
     */
    public void writeDirectly(List<ByteBuffer> sources, long offset) throws IOException {
        try {
            setStatusFlags(O_DIRECT);
            writeFully(sources.stream().map(ByteBuffer::duplicate).toList(), offset);
        } catch (ErrnoException e) {
            // tmpfs before Linux 6.6 and ZFS before 0.8 reject the flag. A larger block size rejects the write.
            if (e.getErrno() != EINVAL) {
                throw e;
            }
            setStatusFlags(0);
            writeFully(sources.stream().map(ByteBuffer::duplicate).toList(), offset);
            syncData();
        }
    }

    private void setStatusFlags(int flags) throws ErrnoException {
        Libc.invokeChecked("fcntl", path, () -> Libc.fcntl(descriptor, F_SETFL, flags));
    }

    @Override
    public void close() {
        Libc.close(descriptor);
    }

    private static long getAddress(ByteBuffer buffer) {
        return Pointer.nativeValue(Native.getDirectBufferPointer(buffer)) + buffer.position();
    }
}

package io.spongepool.node.storage.memory;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A mapped file of a {@link MemoryDirectory}. Its content can move to another file while the mapping keeps its address,
 * so readers need no lock. Writers use {@link #writeRange} or {@link #storeLong}, which also update its mirror. Thread-safe,
 * but a file that is not sparse has one writer.
 */
public final class MappedFile implements AutoCloseable {
    /** An operation that takes pages from the file system. */
    interface Allocation {
        void allocatePages(BackingFile backing) throws IOException;
    }

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final Path ZERO_DEVICE = Path.of("/dev/zero");
    private static final int MIRROR_GROWTH_BYTES = 128 << 10;

    private final MemoryDirectory directory;
    private final Path path;
    private final boolean sparse;
    private final MemoryMapping mapping;
    private final int mappedBytes;

    /** Writers share the read lock, and a move or a replacement of the mirror takes the write lock. */
    private final ReadWriteLock moveLock = new ReentrantReadWriteLock();

    private volatile BackingFile backing;
    private volatile @Nullable MirrorDirectory mirrorDirectory;
    private volatile @Nullable MirrorFile mirror;

    /** Why the file has no mirror although it should. */
    private volatile @Nullable IOException mirrorFailure;

    /** The length of the mirror, unless the file is sparse. No write reaches beyond it. */
    private volatile int mirroredBytes;

    private boolean closed;

    /** The holes of a {@code sparse} file stay holes when it moves. */
    MappedFile(MemoryDirectory directory, Path path, BackingFile backing, int mappedBytes, boolean sparse)
            throws IOException {
        this.directory = directory;
        this.path = path;
        this.backing = backing;
        this.sparse = sparse;
        this.mappedBytes = mappedBytes;
        mapping = MemoryMapping.mapFile(backing.file(), mappedBytes);
    }

    public MemoryMapping getMapping() {
        return mapping;
    }

    /** Lets {@code writer} fill a range, which must have pages. */
    public void writeRange(int offset, int length, Consumer<ByteBuffer> writer) {
        if (!sparse && mirrorDirectory != null && offset + length > mirroredBytes) {
            resizeMirror(offset + length);
        }
        moveLock.readLock().lock();
        try {
            writer.accept(mapping.slice(offset, length));
            MirrorFile current = mirror;
            if (current != null) {
                current.mapping.slice(offset, length).put(mapping.slice(offset, length));
            }
        } finally {
            moveLock.readLock().unlock();
        }
    }

    /** Stores a big-endian value in the first page, atomically and after all earlier writes. */
    public void storeLong(int offset, long value) {
        moveLock.readLock().lock();
        try {
            LONG_VIEW.setRelease(mapping.slice(offset, Long.BYTES), 0, value);
            MirrorFile current = mirror;
            if (current != null) {
                LONG_VIEW.setRelease(current.mapping.slice(offset, Long.BYTES), 0, value);
            }
            VarHandle.storeStoreFence();
        } finally {
            moveLock.readLock().unlock();
        }
    }

    /**
     * Mirrors the file from now on, if its directory has a mirror. Call it before the first write. Unless the file is sparse,
     * only its first {@code contentBytes} are in use.
     */
    public void startMirror(int contentBytes) {
        mirroredBytes = roundMirrorLength(contentBytes);
        mirrorDirectory = directory.getMirrorDirectory();
        restoreMirror();
    }

    /** Sizes the mirror of a file that is not sparse for its first {@code contentBytes}. The others are no longer in use. */
    public void resizeMirror(int contentBytes) {
        moveLock.writeLock().lock();
        try {
            int previousBytes = mirroredBytes;
            mirroredBytes = roundMirrorLength(contentBytes);
            MirrorFile current = mirror;
            if (current != null && mirroredBytes > previousBytes) {
                checkMirrorSpace(mirroredBytes - previousBytes);
                current.getFile().allocateRange(previousBytes, mirroredBytes - previousBytes);
            } else if (current != null) {
                current.getFile().setLength(mirroredBytes);
            }
        } catch (IOException e) {
            deleteMirror(e);
        } finally {
            moveLock.writeLock().unlock();
        }
    }

    /** Backs a range of a sparse file with zeroed pages, after {@code check} has accepted their file system. */
    void populateRange(int offset, int length, Allocation check) throws IOException {
        runAllocation(target -> {
            check.allocatePages(target);
            fillWithZeros(mapping, offset, length);
        });
        try {
            runAsWriter(unused -> {
                MirrorFile current = mirror;
                if (current != null) {
                    checkMirrorSpace(length);
                    fillWithZeros(current.mapping, offset, length);
                }
            });
        } catch (IOException e) {
            deleteMirror(e);
        }
    }

    void releaseRange(int offset, int length) {
        moveLock.readLock().lock();
        try {
            mapping.adviseRange(offset, length, MemoryMapping.Advice.REMOVE);
            MirrorFile current = mirror;
            if (current != null) {
                current.mapping.adviseRange(offset, length, MemoryMapping.Advice.REMOVE);
            }
        } finally {
            moveLock.readLock().unlock();
        }
    }

    public void setLength(long length) throws IOException {
        runAllocation(target -> target.file().setLength(length));
    }

    /** Reserves pages for a range, and extends the file to include it. */
    public void allocateRange(long offset, long length) throws IOException {
        runAllocation(target -> target.file().allocateRange(offset, length));
    }

    /** Runs {@code allocation}. After a failure, moves the file to a disk and runs it again. */
    private void runAllocation(Allocation allocation) throws IOException {
        BackingFile failed = backing;
        try {
            runAsWriter(allocation);
        } catch (IOException e) {
            moveLock.writeLock().lock();
            try {
                if (backing.equals(failed)) {
                    moveToDisk(e);
                }
            } finally {
                moveLock.writeLock().unlock();
            }
            runAsWriter(allocation);
        }
    }

    /** Throws if the allocation of {@code bytes} would take the reserve of a disk. */
    void checkDiskReserve(long bytes) throws IOException {
        directory.checkDiskReserve(backing, bytes);
    }

    Path getPath() {
        return path;
    }

    @Nullable
    IOException getMirrorFailure() {
        return mirrorFailure;
    }

    boolean isSparse() {
        return sparse;
    }

    boolean isOnDisk() {
        return backing.isOnDisk();
    }

    /** Gives the file its name again if that was removed, and moves it back from a disk if the tmpfs has room. */
    void restoreFile() throws IOException {
        if (!backing.isOnDisk() && backing.isAt(path)) {
            return;
        }
        moveLock.writeLock().lock();
        try {
            if (!closed) {
                restoreLocked();
            }
        } finally {
            moveLock.writeLock().unlock();
        }
    }

    /** Writes the mirror again if it was removed or has lacked room. */
    void restoreMirror() {
        MirrorDirectory target = mirrorDirectory;
        MirrorFile checked = mirror;
        if (target == null || (checked != null && checked.hasName())) {
            return;
        }
        Path mirrorPath = target.getPath().resolve(path.getFileName());
        moveLock.writeLock().lock();
        try {
            if (!closed) {
                deleteMirror(mirrorFailure);
                // The second half keeps a growing mirror from being deleted and written again at once.
                checkMirrorSpace(2 * (sparse ? countDataBytes(backing.file()) : mirroredBytes));
                mirror = MirrorFile.create(mirrorPath, mappedBytes, this::copyToMirror);
                mirrorFailure = null;
            }
        } catch (IOException e) {
            // The previous process's mirror is about to become outdated.
            MirrorFile.deletePath(mirrorPath);
            mirrorFailure = e;
        } finally {
            moveLock.writeLock().unlock();
        }
    }

    /** Keeps the file and its mirror in their directories. */
    @Override
    public void close() {
        moveLock.writeLock().lock();
        try {
            closed = true;
            directory.unregisterFile(this);
            MirrorFile current = mirror;
            mirror = null;
            if (current != null) {
                current.close();
            }
            mapping.close();
            backing.file().close();
            if (backing.isOnDisk() && !backing.isAt(path)) {
                // Without its link, nothing would find or delete it.
                var unused = backing.path().toFile().delete();
            }
        } finally {
            moveLock.writeLock().unlock();
        }
    }

    private void restoreLocked() throws IOException {
        try {
            if (backing.isOnDisk()) {
                directory.checkSpaceForReturn(backing.file().getLength());
            }
            switchTo(MemoryDirectory.createOnTmpfs(path, this::copyContent));
        } catch (IOException e) {
            if (!backing.isOnDisk() || !backing.isAt(backing.path())) {
                moveToDisk(e);
            }
            if (!backing.isAt(path)) {
                directory.linkToDisk(path, backing);
            }
        }
    }

    private void moveToDisk(IOException cause) throws IOException {
        switchTo(directory.createOnDisk(path, backing.path(), this::copyContent, cause));
    }

    private void switchTo(BackingFile target) throws IOException {
        BackingFile previous = backing;
        mapping.remapFile(target.file());
        backing = target;
        previous.file().close();
        if (previous.isOnDisk()) {
            Files.deleteIfExists(previous.path());
        }
    }

    private void copyContent(NativeFile target) throws IOException {
        copyPrefix(backing.file(), mapping, target, backing.file().getLength(), sparse);
    }

    /** Skips the holes of {@code source}, because reading one through {@code sourceMapping} would allocate it. */
    static void copyPrefix(
            NativeFile source, MemoryMapping sourceMapping, NativeFile target, long length, boolean sparse)
            throws IOException {
        target.setLength(length);
        if (!sparse && length > 0) {
            target.allocateRange(0, length);
        }
        for (long offset = source.findData(0); offset >= 0 && offset < length; ) {
            long endOffset = Math.min(length, source.findHole(offset));
            target.writeFully(List.of(sourceMapping.slice((int) offset, (int) (endOffset - offset))), offset);
            offset = source.findData(endOffset);
        }
    }

    private static long countDataBytes(NativeFile file) throws IOException {
        long bytes = 0;
        for (long offset = file.findData(0); offset >= 0; ) {
            long endOffset = file.findHole(offset);
            bytes += endOffset - offset;
            offset = file.findData(endOffset);
        }
        return bytes;
    }

    private void copyToMirror(NativeFile target) throws IOException {
        copyPrefix(backing.file(), mapping, target, sparse ? mappedBytes : mirroredBytes, sparse);
    }

    private int roundMirrorLength(int contentBytes) {
        return (int) Math.min(mappedBytes, (contentBytes + MIRROR_GROWTH_BYTES - 1L) & -MIRROR_GROWTH_BYTES);
    }

    private void checkMirrorSpace(long bytes) throws IOException {
        requireNonNull(mirrorDirectory).checkSpace(bytes, sparse);
    }

    private void deleteMirror(@Nullable IOException cause) {
        moveLock.writeLock().lock();
        try {
            MirrorFile current = mirror;
            mirror = null;
            mirrorFailure = cause;
            if (current != null) {
                current.delete();
            }
        } finally {
            moveLock.writeLock().unlock();
        }
    }

    /**
     * Lets the kernel touch the pages, so that a full tmpfs causes EFAULT and not SIGBUS. fallocate would serialize threads on
     * the inode lock, and MADV_POPULATE_WRITE needs Linux 5.14.
     */
    private void fillWithZeros(MemoryMapping target, int offset, int length) throws IOException {
        try (NativeFile zeros = NativeFile.open(ZERO_DEVICE)) {
            zeros.readFully(target.slice(offset, length), 0);
        } catch (IOException e) {
            throw new IOException("the file system supplied no pages for " + path + ": " + e.getMessage(), e);
        }
    }

    private void runAsWriter(Allocation allocation) throws IOException {
        moveLock.readLock().lock();
        try {
            allocation.allocatePages(backing);
        } finally {
            moveLock.readLock().unlock();
        }
    }
}

package io.spongepool.client;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.BitSet;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One file in which a task keeps pages of its spill files. It uses no channel, which an interrupt would close. The I/O
 * methods are thread-safe; the store's monitor guards the pages.
 */
final class LocalSegment {
    static final int PAGE_BYTES = 4096;

    final int maxPageCount;

    /** The length of the file, and the part of it that is in use. */
    int pageCount;

    int usedPageCount;

    /** Who allocated last, and when. The kernel serializes the writes to a file. */
    long writerThreadId;

    long allocationNanos;

    /** Set after a failed write. The pages in use stay readable. */
    volatile boolean failed;

    private final File path;
    private final RandomAccessFile file;
    private final ReentrantLock lock = new ReentrantLock();
    private final BitSet freePages = new BitSet();

    /** The offset of {@link #file}, or -1 after an error. */
    private long fileOffset;

    /**
     * Creates the file. A {@code shared} one keeps its secret name and is writable for the node, which truncates it when
     * the session ends: a child process that native code has started may have inherited the descriptor.
     */
    LocalSegment(File path, int maxPageCount, boolean shared) throws IOException {
        this.path = path;
        this.maxPageCount = maxPageCount;
        file = new RandomAccessFile(path, "rw");
        if (shared) {
            path.setReadable(false, false);
            path.setReadable(true, true);
            path.setWritable(true, false);
        } else {
            path.delete();
        }
    }

    /** Returns the first free page, or {@link #pageCount}. */
    int findFreePage() {
        return usedPageCount == pageCount ? pageCount : freePages.nextSetBit(0);
    }

    /** Takes up to {@code maxCount} pages from the result of {@link #findFreePage} on, and returns their count. */
    int allocatePages(int startPage, int maxCount) {
        int count;
        if (startPage < pageCount) {
            count = Math.min(maxCount, freePages.nextClearBit(startPage) - startPage);
            freePages.clear(startPage, startPage + count);
        } else {
            count = Math.min(maxCount, maxPageCount - pageCount);
            pageCount += count;
        }
        usedPageCount += count;
        return count;
    }

    void freePages(int startPage, int count) {
        freePages.set(startPage, startPage + count);
        usedPageCount -= count;
    }

    void writeBytes(long offset, byte[] source, int index, int length) throws IOException {
        lock.lock();
        try {
            seekTo(offset);
            file.write(source, index, length);
            fileOffset = offset + length;
        } finally {
            lock.unlock();
        }
    }

    void readBytes(long offset, byte[] target, int index, int length) throws IOException {
        if (!lock.tryLock()) {
            // A descriptor has one offset, so a concurrent reader opens its own.
            try (RandomAccessFile ownFile = new RandomAccessFile(path, "r")) {
                ownFile.seek(offset);
                ownFile.readFully(target, index, length);
                return;
            } catch (IOException e) {
                lock.lock();
            }
        }
        try {
            seekTo(offset);
            file.readFully(target, index, length);
            fileOffset = offset + length;
        } finally {
            lock.unlock();
        }
    }

    /** Frees the file's space, whoever has its descriptor. */
    void delete() {
        lock.lock();
        try (RandomAccessFile closedFile = file) {
            path.delete();
            closedFile.setLength(0);
        } catch (IOException e) {
            // The bytes are no longer needed, and the descriptor is closed in any case.
        } finally {
            lock.unlock();
        }
    }

    private void seekTo(long offset) throws IOException {
        boolean positioned = fileOffset == offset;
        fileOffset = -1;
        if (!positioned) {
            file.seek(offset);
        }
    }
}

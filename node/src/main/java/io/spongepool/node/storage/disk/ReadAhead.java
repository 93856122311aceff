package io.spongepool.node.storage.disk;

import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;

/**
 * Reads long ranges of one directory's segments into the page cache, so that a merge of many streams seeks rarely. The
 * kernel's own read-ahead is too short for that, and forgets its state when a file is closed. Thread-safe.
 */
final class ReadAhead {
    private static final long WINDOW_MILLIS = 200;
    private static final int MIN_WINDOW_BYTES = 128 << 10;
    private static final int MAX_WINDOW_BYTES = 16 << 20;
    /** The windows of a merge's first runs leave room for at least this many others. */
    private static final int MIN_SHARE_COUNT = 8;
    /** Windows shrink only as readers arrive, so together they may exceed the budget by this factor. */
    private static final int MAX_OVERCOMMIT_FACTOR = 3;

    private static final Duration IDLE_TIME = Duration.ofSeconds(30);
    /** Requests arrive slightly out of order, so a window outlives the read of its last byte. */
    private static final Duration FINISHED_IDLE_TIME = Duration.ofSeconds(1);

    private static final class Window {
        final int startOffset;
        final int endOffset;
        final List<Runnable> waitingReads = new ArrayList<>();
        boolean loaded;
        boolean finished;
        int unreadBytes;
        long lastUseNanos = System.nanoTime();

        Window(int startOffset, int endOffset) {
            this.startOffset = startOffset;
            this.endOffset = endOffset;
            this.unreadBytes = endOffset - startOffset;
        }
    }

    private final DiskVolume volume;
    private final Executor cachedReaders;
    /** One window is in the device and one behind it. More would only delay other I/O. */
    private final ExecutorService loaders = ThreadPools.createPool("disk-read-ahead", 2);

    private final Object submissionLock = new Object();
    private final Map<DiskSegment, NavigableMap<Integer, Window>> windowsBySegment = new HashMap<>();
    private volatile long budgetBytes = MAX_WINDOW_BYTES;
    private int unfinishedCount;
    private long unreadBytes;

    ReadAhead(DiskVolume volume, Executor cachedReaders) {
        this.volume = volume;
        this.cachedReaders = cachedReaders;
    }

    void setBudget(long bytes) {
        budgetBytes = bytes;
    }

    /**
     * Runs {@code read} of a range once that is in the page cache. Returns false, and does not run it, if the range
     * neither starts its slot nor continues a window.
     */
    synchronized boolean trySchedule(DiskSegment segment, int offset, int length, boolean startsSlot, Runnable read) {
        NavigableMap<Integer, Window> windows = windowsBySegment.computeIfAbsent(segment, unused -> new TreeMap<>());
        Window window = null;
        for (int position = offset; position < offset + length; position = window.endOffset) {
            Map.Entry<Integer, Window> previous = windows.floorEntry(position);
            int previousEndOffset = previous == null ? -1 : previous.getValue().endOffset;
            if (previous != null && previousEndOffset > position) {
                window = previous.getValue();
            } else if (startsSlot || previousEndOffset == position) {
                window = startWindow(segment, windows, position, offset + length);
            } else {
                return false;
            }
            consumeRange(window, position, Math.min(window.endOffset, offset + length));
        }
        if (window == null || window.loaded) {
            cachedReaders.execute(read);
        } else {
            window.waitingReads.add(read);
        }
        return true;
    }

    /** Forgets idle windows. The kernel reclaims the pages that nobody has read. */
    synchronized void expireWindows() {
        long nowNanos = System.nanoTime();
        windowsBySegment.values().removeIf(windows -> {
            windows.values().removeIf(window -> {
                Duration idleTime = window.finished ? FINISHED_IDLE_TIME : IDLE_TIME;
                boolean expired = window.loaded && nowNanos - window.lastUseNanos > idleTime.toNanos();
                if (expired) {
                    finishWindow(window);
                }
                return expired;
            });
            return windows.isEmpty();
        });
    }

    void close() {
        ThreadPools.stopPool(loaders);
    }

    private Window startWindow(
            DiskSegment segment, NavigableMap<Integer, Window> windows, int offset, int minEndOffset) {
        long shareBytes = unreadBytes > MAX_OVERCOMMIT_FACTOR * budgetBytes
                ? 0
                : budgetBytes / Math.max(MIN_SHARE_COUNT, unfinishedCount);
        long bytes = Math.min(
                shareBytes, Math.min(MAX_WINDOW_BYTES, volume.getWriteBytesPerSecond() * WINDOW_MILLIS / 1000));
        int endOffset =
                Math.max(minEndOffset, offset + ((int) Math.max(MIN_WINDOW_BYTES, bytes) & -NativeFile.BLOCK_BYTES));
        Integer nextOffset = windows.higherKey(offset);
        Window window = new Window(
                offset, Math.min(endOffset, nextOffset == null ? segment.directory.getLength(segment) : nextOffset));
        windows.put(offset, window);
        unfinishedCount++;
        unreadBytes += window.unreadBytes;
        loaders.execute(() -> loadWindow(segment, window));
        return window;
    }

    private void consumeRange(Window window, int startOffset, int endOffset) {
        int bytes = Math.min(window.unreadBytes, endOffset - startOffset);
        window.unreadBytes -= bytes;
        unreadBytes -= bytes;
        window.lastUseNanos = System.nanoTime();
        if (endOffset == window.endOffset) {
            finishWindow(window);
        }
    }

    private void finishWindow(Window window) {
        unfinishedCount -= window.finished ? 0 : 1;
        unreadBytes -= window.unreadBytes;
        window.unreadBytes = 0;
        window.finished = true;
    }

    private void loadWindow(DiskSegment segment, Window window) {
        int length = window.endOffset - window.startOffset;
        DiskDevice device = volume.getDevice();
        device.recordReadStart(length);
        try (NativeFile file = NativeFile.openReadOnly(segment.path)) {
            // Two windows that were submitted at once would alternate in the device's queue.
            synchronized (submissionLock) {
                file.prefetchRange(window.startOffset, length);
            }
            file.disableReadAhead();
            file.waitForPage(window.endOffset - 1);
        } catch (IOException ignored) {
            // The waiting reads report an error in their own ranges.
        } finally {
            device.recordTransferEnd(length);
        }
        synchronized (this) {
            window.loaded = true;
            window.lastUseNanos = System.nanoTime();
            window.waitingReads.forEach(cachedReaders::execute);
            window.waitingReads.clear();
        }
    }
}

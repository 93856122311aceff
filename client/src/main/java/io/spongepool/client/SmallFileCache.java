package io.spongepool.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The contents of small files whose close has not waited for the node. A file is pinned until the node has acknowledged
 * it, and for good if the node refuses it. Afterwards it serves reads until its memory is needed. The client's memory
 * lives as long as the session, so this is as durable as an acknowledgment. Guarded by the memory's lock.
 */
final class SmallFileCache {
    static final int MAX_FILE_BYTES = 1 << 20;

    private final int limitBytes;
    private final Set<SpillFile> pinnedFiles = new HashSet<>();

    /** Oldest first. */
    private final Set<SpillFile> acknowledgedFiles = new LinkedHashSet<>();

    private int usedBytes;
    private long lastAdditionNanos;

    SmallFileCache(int limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Pins {@code contents} as those of {@code file}, and returns false if the cache is full of pinned files. */
    boolean addFile(SpillFile file, List<TransferBuffer> contents) {
        while (usedBytes + sumCapacities(contents) > limitBytes) {
            if (!evictFile()) {
                return false;
            }
        }
        for (TransferBuffer buffer : contents) {
            buffer.retain();
        }
        file.cachedContents = contents;
        usedBytes += sumCapacities(contents);
        pinnedFiles.add(file);
        lastAdditionNanos = System.nanoTime();
        return true;
    }

    boolean isPinned(SpillFile file) {
        return pinnedFiles.contains(file);
    }

    void unpinFile(SpillFile file) {
        if (pinnedFiles.remove(file)) {
            acknowledgedFiles.add(file);
        }
    }

    /** Removes the oldest acknowledged file, and returns whether there was one. */
    boolean evictFile() {
        if (acknowledgedFiles.isEmpty()) {
            return false;
        }
        removeFile(acknowledgedFiles.iterator().next());
        return true;
    }

    /** Lets the segments of an idle task become empty. */
    void evictIdleFiles() {
        while (System.nanoTime() - lastAdditionNanos > TimeUnit.SECONDS.toNanos(2) && evictFile()) {
            // Each call evicts one.
        }
    }

    void removeFile(SpillFile file) {
        List<TransferBuffer> contents = file.cachedContents;
        if (!contents.isEmpty()) {
            file.cachedContents = Collections.emptyList();
            pinnedFiles.remove(file);
            acknowledgedFiles.remove(file);
            usedBytes -= sumCapacities(contents);
            for (TransferBuffer buffer : contents) {
                buffer.release();
            }
        }
    }

    private static int sumCapacities(List<TransferBuffer> buffers) {
        int bytes = 0;
        for (TransferBuffer buffer : buffers) {
            bytes += buffer.getCapacity();
        }
        return bytes;
    }

    void removeFiles(SpillSession session) {
        List<SpillFile> files = new ArrayList<>(pinnedFiles);
        files.addAll(acknowledgedFiles);
        for (SpillFile file : files) {
            if (file.session.equals(session)) {
                removeFile(file);
            }
        }
    }
}

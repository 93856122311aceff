package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves the remaining files out of mostly deleted segments. Java cannot punch holes, so only the deletion of a segment
 * returns its space to the disk and to the quotas. See journal/deleted-own-files-keep-space.md.
 */
final class SegmentCompactor implements Runnable {
    /** Free pages that last for fewer ticks are left to the task's next files or deletes. */
    private static final int MIN_SPARSE_TICKS = 3;

    private final SpillSession session;
    private final LocalStore store;
    private final SerialExecutor executor = new SerialExecutor("spongepool-compact");
    private int sparseTickCount;
    private volatile boolean running;

    SegmentCompactor(SpillSession session) {
        this.session = session;
        this.store = session.store;
    }

    /** Call it about once a second, on one thread at a time. It does not wait for a disk. */
    void onTick() {
        sparseTickCount = !running && store.mayBeSparse() ? sparseTickCount + 1 : 0;
        if (sparseTickCount >= MIN_SPARSE_TICKS) {
            running = true;
            try {
                executor.execute(this);
            } catch (OutOfMemoryError e) {
                running = false;
            }
        }
    }

    @Override
    public void run() {
        try {
            byte[] buffer = new byte[LocalFile.MAX_CALL_BYTES];
            while (store.isSparse() && evacuateSegment(buffer)) {
                session.reportUsage();
            }
        } catch (IOException | Error e) {
            // The files stay where they are, and a later tick tries again.
        } finally {
            running = false;
        }
    }

    /** Returns whether a segment has become empty. */
    private boolean evacuateSegment(byte[] buffer) throws IOException {
        Map<LocalSegment, List<LocalFile>> filesBySegment = new HashMap<>();
        Map<LocalSegment, Long> movablePageCounts = new HashMap<>();
        for (LocalFile file : store.listFinishedFiles()) {
            for (LocalExtent extent : file.getExtents()) {
                if (!filesBySegment.containsKey(extent.segment)) {
                    filesBySegment.put(extent.segment, new ArrayList<>());
                }
                List<LocalFile> files = requireNonNull(filesBySegment.get(extent.segment));
                files.add(file);
                movablePageCounts.put(
                        extent.segment, movablePageCounts.getOrDefault(extent.segment, 0L) + extent.pageCount);
            }
        }
        LocalSegment source = store.startEvacuation(movablePageCounts);
        if (source == null) {
            return false;
        }
        try {
            for (LocalFile file : requireNonNull(filesBySegment.get(source))) {
                if (!file.moveExtents(source, buffer)) {
                    return false;
                }
            }
        } finally {
            store.finishEvacuation();
        }
        return true;
    }
}

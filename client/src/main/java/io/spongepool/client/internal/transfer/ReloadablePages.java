package io.spongepool.client.internal.transfer;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The streams whose current page is a copy from an unmapped range that they still have, oldest first. Such a page can be
 * released without a new request. Guarded by the memory's lock.
 */
final class ReloadablePages {
    private final Set<ReadPipeline> readers = new LinkedHashSet<>();
    private final int maxPageCount;

    ReloadablePages(int maxBytes) {
        maxPageCount = maxBytes / TransferSegment.PAGE_BYTES;
    }

    /** Adds the page of {@code reader}, and releases the oldest one if they exceed {@link #maxPageCount}. */
    void addReader(ReadPipeline reader) {
        readers.add(reader);
        if (readers.size() > maxPageCount) {
            releaseOldestPage();
        }
    }

    void removeReader(ReadPipeline reader) {
        readers.remove(reader);
    }

    /** Returns false if every stream with such a page is in a call. */
    boolean releaseOldestPage() {
        for (ReadPipeline reader : readers) {
            if (!reader.streamLock.isHeldByCurrentThread() && reader.streamLock.tryLock()) {
                try {
                    reader.discardFirstRead();
                } finally {
                    reader.streamLock.unlock();
                }
                return true;
            }
        }
        return false;
    }
}

package io.spongepool.client;

import java.util.concurrent.atomic.AtomicInteger;

/** Frees a deleted segment's pages off the task's threads. */
final class BackgroundTruncation extends Thread {
    /** Beyond this, the task does the work, so that it cannot allocate faster than a slow disk frees. */
    private static final int MAX_THREAD_COUNT = 4;

    private static final AtomicInteger THREAD_COUNT = new AtomicInteger();

    private final LocalSegment segment;

    private BackgroundTruncation(LocalSegment segment) {
        super("spongepool-truncate");
        this.segment = segment;
        setDaemon(true);
    }

    static boolean tryStart(LocalSegment segment) {
        boolean started = false;
        try {
            if (THREAD_COUNT.incrementAndGet() <= MAX_THREAD_COUNT) {
                new BackgroundTruncation(segment).start();
                started = true;
            }
        } catch (OutOfMemoryError e) {
            // At the thread limit, the task does the work.
        } finally {
            THREAD_COUNT.addAndGet(started ? 0 : -1);
        }
        return started;
    }

    @Override
    public void run() {
        segment.truncateAndClose();
        THREAD_COUNT.decrementAndGet();
    }
}

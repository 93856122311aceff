package io.spongepool.node.storage.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Reads that share one thread's turn, and return to the core executor together. */
final class ReadBatch implements Runnable {
    /** About 0.1 ms of copying, so that larger amounts are spread over threads. */
    private static final int MAX_BYTES = 512 << 10;

    private final Executor core;
    private final List<Supplier<Runnable>> reads = new ArrayList<>();
    private int byteCount;
    private boolean started;

    ReadBatch(Executor core) {
        this.core = core;
    }

    /** {@code read} returns a task for the core. Returns false if the batch is full or has started. */
    synchronized boolean tryAddRead(Supplier<Runnable> read, int length) {
        if (started || (!reads.isEmpty() && byteCount + length > MAX_BYTES)) {
            return false;
        }
        byteCount += length;
        return reads.add(read);
    }

    @Override
    public void run() {
        synchronized (this) {
            started = true;
        }
        List<Runnable> completions = reads.stream().map(Supplier::get).toList();
        reads.clear();
        core.execute(() -> completions.forEach(Runnable::run));
    }
}

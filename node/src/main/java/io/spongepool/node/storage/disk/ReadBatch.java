package io.spongepool.node.storage.disk;

import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads that share one thread's turn, open each segment once, and return to the core executor together. */
final class ReadBatch implements Runnable {
    /** About 0.1 ms of copying, so that larger amounts are spread over threads. */
    private static final int MAX_BYTES = 512 << 10;

    /** One read, whose two steps run on the batch's thread. */
    interface Read {
        void transferBytes(ReadBatch batch);

        /** Runs after all transfers, so that one that hangs times out the others too. Returns a task for the core. */
        @Nullable
        Runnable finishRead();
    }

    private final Executor core;
    private final List<Read> reads = new ArrayList<>();
    private final Map<DiskSegment, NativeFile> openFiles = new HashMap<>();
    private int byteCount;
    private boolean started;

    ReadBatch(Executor core) {
        this.core = core;
    }

    /** Returns false if the batch is full or has started. The first read always fits. */
    synchronized boolean tryAddRead(Read read, int length) {
        if (started || (!reads.isEmpty() && byteCount + length > MAX_BYTES)) {
            return false;
        }
        byteCount += length;
        return reads.add(read);
    }

    /** Returns a read-only descriptor, which the batch closes. */
    NativeFile openSegment(DiskSegment segment) throws IOException {
        NativeFile file = openFiles.get(segment);
        if (file == null) {
            file = NativeFile.openReadOnly(segment.path);
            openFiles.put(segment, file);
        }
        return file;
    }

    @Override
    public void run() {
        synchronized (this) {
            started = true;
        }
        reads.forEach(read -> read.transferBytes(this));
        openFiles.values().forEach(NativeFile::close);
        List<Runnable> completions = new ArrayList<>(reads.size());
        for (Read read : reads) {
            Runnable completion = read.finishRead();
            if (completion != null) {
                completions.add(completion);
            }
        }
        reads.clear();
        core.execute(() -> completions.forEach(Runnable::run));
    }
}

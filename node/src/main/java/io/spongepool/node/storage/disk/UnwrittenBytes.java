package io.spongepool.node.storage.disk;

import io.spongepool.core.port.DiskStore;
import io.spongepool.node.storage.ThreadPools;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the bytes of all directories that are only in memory, and tells the core when they shrink. Thread-safe. */
final class UnwrittenBytes {
    private final Executor core;
    private final Executor notifier = ThreadPools.createPool("disk-events", 1);
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicLong unreportedBytes = new AtomicLong();
    private volatile long thresholdBytes = Long.MAX_VALUE;
    private volatile DiskStore.@Nullable Listener listener;

    UnwrittenBytes(Executor core) {
        this.core = core;
    }

    void setListener(DiskStore.Listener listener) {
        this.listener = listener;
    }

    void setThreshold(long bytes) {
        thresholdBytes = bytes;
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    boolean exceedsThreshold() {
        return totalBytes.get() > thresholdBytes;
    }

    void addBytes(long bytes) {
        totalBytes.addAndGet(bytes);
    }

    void releaseBytes(long bytes) {
        totalBytes.addAndGet(-bytes);
        if (unreportedBytes.getAndAdd(bytes) == 0) {
            notifyListener(target -> target.onWriteBack(unreportedBytes.getAndSet(0)));
        }
    }

    void reportFailure(List<DiskAddress> slots) {
        Set<Long> addresses = new HashSet<>();
        slots.forEach(slot -> addresses.add(slot.encode()));
        notifyListener(target -> target.onWriteBackFailure(addresses));
    }

    /** The caller may hold a lock, and the core executor may run a task on the thread that submits it. */
    private void notifyListener(Consumer<DiskStore.Listener> notification) {
        DiskStore.Listener target = listener;
        if (target != null) {
            notifier.execute(() -> core.execute(() -> notification.accept(target)));
        }
    }
}

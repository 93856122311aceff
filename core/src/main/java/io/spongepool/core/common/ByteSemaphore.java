package io.spongepool.core.common;

import java.util.ArrayDeque;
import java.util.Queue;

/** Starts operations in arrival order while their buffers fit a limit. One operation is always allowed. */
public final class ByteSemaphore {
    private record Waiter(long bytes, Runnable operation) {}

    private final long limitBytes;
    private final ByteCounter acquired;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private boolean starting;

    public ByteSemaphore(String name, long limitBytes) {
        this.limitBytes = limitBytes;
        this.acquired = new ByteCounter(name);
    }

    /** Runs {@code operation}, now or later. It must lead to one {@link #release} of {@code bytes}. */
    public void acquire(long bytes, Runnable operation) {
        waiters.add(new Waiter(bytes, operation));
        startWaiters();
    }

    public void release(long bytes) {
        acquired.subtract(bytes);
        startWaiters();
    }

    /** Returns the bytes that an operation can acquire without waiting. */
    public long getFreeBytes() {
        return waiters.isEmpty() ? Math.max(0, limitBytes - acquired.get()) : 0;
    }

    public int getWaiterCount() {
        return waiters.size();
    }

    private void startWaiters() {
        // An operation may release at once; recursion would then be as deep as the queue.
        if (starting) {
            return;
        }
        starting = true;
        while (!waiters.isEmpty()
                && (acquired.get() == 0 || acquired.get() + waiters.element().bytes() <= limitBytes)) {
            Waiter waiter = waiters.remove();
            acquired.add(waiter.bytes());
            waiter.operation().run();
        }
        starting = false;
    }
}

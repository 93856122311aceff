package io.spongepool.core.owner.read;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.owner.session.Session;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Starts operations while their bytes fit a limit. One operation is always allowed. A session's operations start in
 * order, and waiting sessions get equal bytes, so a session with nothing queued goes ahead of another's backlog.
 */
final class FairQueue {
    private record Waiter(long bytes, Runnable operation) {}

    private static final class Backlog {
        final Session session;
        final Queue<Waiter> waiters = new ArrayDeque<>();

        /** The virtual time, in bytes, at which the first waiter is due. */
        long dueBytes;

        Backlog(Session session, long dueBytes) {
            this.session = session;
            this.dueBytes = dueBytes;
        }
    }

    private final LongSupplier limitBytes;
    private final ByteCounter acquiredBytes;
    private final Map<Session, Backlog> backlogsBySession = new HashMap<>();
    private final Queue<Backlog> backlogs = new PriorityQueue<>(Comparator.comparingLong(backlog -> backlog.dueBytes));
    private long virtualBytes;
    private boolean starting;

    FairQueue(String name, LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
        this.acquiredBytes = new ByteCounter(name);
    }

    /** Runs {@code operation}, now or later. It must lead to one {@link #releaseBytes} of {@code bytes}. */
    void acquireBytes(Session session, long bytes, Runnable operation) {
        if (backlogs.isEmpty() && !starting && hasCapacity(bytes)) {
            acquiredBytes.add(bytes);
            operation.run();
            return;
        }
        Backlog backlog = backlogsBySession.get(session);
        if (backlog == null) {
            backlog = new Backlog(session, virtualBytes + bytes);
            backlogsBySession.put(session, backlog);
            backlogs.add(backlog);
        }
        backlog.waiters.add(new Waiter(bytes, operation));
        startWaiters();
    }

    void releaseBytes(long bytes) {
        acquiredBytes.subtract(bytes);
        startWaiters();
    }

    long getAcquiredBytes() {
        return acquiredBytes.get();
    }

    private boolean hasCapacity(long bytes) {
        return acquiredBytes.get() == 0 || acquiredBytes.get() + bytes <= limitBytes.getAsLong();
    }

    private void startWaiters() {
        // An operation may release at once; recursion would then be as deep as the queue.
        if (starting) {
            return;
        }
        starting = true;
        while (!backlogs.isEmpty()
                && hasCapacity(backlogs.element().waiters.element().bytes())) {
            Backlog backlog = backlogs.remove();
            Waiter waiter = backlog.waiters.remove();
            virtualBytes = backlog.dueBytes;
            if (backlog.waiters.isEmpty()) {
                backlogsBySession.remove(backlog.session);
            } else {
                backlog.dueBytes += backlog.waiters.element().bytes();
                backlogs.add(backlog);
            }
            acquiredBytes.add(waiter.bytes());
            waiter.operation().run();
        }
        starting = false;
    }
}

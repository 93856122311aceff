package io.spongepool.core.owner.read;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.session.Session;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the backlog of tasks' remote fetches on this node, where sessions take turns, and out of the sockets, where one
 * session's fetch waits behind all of another's. See journal/design/read-isolation.md.
 */
final class FetchWindow {

    /** The time that the link needs for the fetches in flight, for which a new session's first fetch waits. */
    private static final long EXCLUSIVE_NANOS = 100 * Durations.MILLISECOND;

    /** The same while several sessions fetch. A short read needs several round trips until its prefetch is deep. */
    private static final long SHARED_NANOS = 40 * Durations.MILLISECOND;

    private static final long SHARING_EXPIRY_NANOS = Durations.SECOND;

    /** Twice the deepest prefetch of one file, so that one file can take half of the link. */
    private static final long MAX_SHARED_LIMIT_BYTES = 96 << 20;

    private static final int MIN_CHUNK_COUNT = 4;

    private final class Fetch {
        final long startNanos = context.getNanos();
        final int bytes;

        Fetch(int bytes) {
            this.bytes = bytes;
        }
    }

    private record Request(Session session, int bytes, Consumer<Runnable> starter) {}

    private final NodeContext context;
    private final FairQueue queue;

    /** Oldest first. */
    private final Set<Fetch> countedFetches = new LinkedHashSet<>();

    private long lastSessionNumber = -1;
    private long lastSessionChangeNanos = Durations.NEVER;
    private boolean timerScheduled;

    /** The requests of the running {@link #runAsBatch} action. */
    private @Nullable List<Request> batch;

    FetchWindow(NodeContext context) {
        this.context = context;
        this.queue = new FairQueue("fetch window", this::getLimitBytes);
    }

    /** Returns the bytes that may be in flight while several sessions fetch. */
    static long getSharedLimitBytes(CoreSettings settings) {
        long bytes = Durations.getBytesIn(SHARED_NANOS, settings.getLinkBytesPerSecond());
        return Math.max(Math.min(MAX_SHARED_LIMIT_BYTES, bytes), (long) MIN_CHUNK_COUNT * settings.getChunkBytes());
    }

    /** Runs {@code starter}, now or later. It receives the action that ends its fetch, after a failure too. */
    void enqueueFetch(Session session, int bytes, Consumer<Runnable> starter) {
        Request request = new Request(session, bytes, starter);
        if (batch == null) {
            enqueueRequests(List.of(request));
        } else {
            batch.add(request);
        }
    }

    /** The fetches that {@code action} enqueues, all of one session, start together once the window has room for all. */
    void runAsBatch(Runnable action) {
        List<Request> requests = new ArrayList<>();
        batch = requests;
        action.run();
        batch = null;
        if (!requests.isEmpty()) {
            enqueueRequests(requests);
        }
    }

    private void enqueueRequests(List<Request> requests) {
        Session session = requests.get(0).session();
        if (session.getNumber() != lastSessionNumber) {
            lastSessionChangeNanos = lastSessionNumber < 0 ? Durations.NEVER : context.getNanos();
            lastSessionNumber = session.getNumber();
        }
        long bytes = 0;
        for (Request request : requests) {
            bytes += request.bytes();
        }
        queue.acquireBytes(session, bytes, () -> requests.forEach(this::startFetch));
    }

    private void startFetch(Request request) {
        Fetch fetch = new Fetch(request.bytes());
        countedFetches.add(fetch);
        scheduleExpiry();
        request.starter().accept(() -> releaseFetch(fetch));
    }

    private void releaseFetch(Fetch fetch) {
        if (countedFetches.remove(fetch)) {
            queue.releaseBytes(fetch.bytes);
        }
    }

    private void scheduleExpiry() {
        if (!timerScheduled && !countedFetches.isEmpty()) {
            timerScheduled = true;
            context.schedule(getRemainingNanos(countedFetches.iterator().next()), this::releaseExpiredFetches);
        }
    }

    private void releaseExpiredFetches() {
        countedFetches.stream()
                .takeWhile(fetch -> getRemainingNanos(fetch) <= 0)
                .toList()
                .forEach(this::releaseFetch);
        timerScheduled = false;
        scheduleExpiry();
    }

    /**
     * An old fetch waits for its holder or a disk, and no longer counts. So however slow the holders are, fetches start at
     * 80% of the link's rate or more.
     */
    private long getRemainingNanos(Fetch fetch) {
        long maxAgeNanos =
                Durations.getTransferNanos(getLimitBytes(), context.settings.getLinkBytesPerSecond()) / 4 * 5;
        return fetch.startNanos + maxAgeNanos - context.getNanos();
    }

    private long getLimitBytes() {
        long sharedBytes = getSharedLimitBytes(context.settings);
        return context.getNanos() - lastSessionChangeNanos < SHARING_EXPIRY_NANOS
                ? sharedBytes
                : Math.max(
                        sharedBytes, Durations.getBytesIn(EXCLUSIVE_NANOS, context.settings.getLinkBytesPerSecond()));
    }
}

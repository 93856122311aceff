package io.spongepool.mount.store;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.os.ProcessUsers;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the segments of one job: in a session of the job's user while the node takes bytes, and otherwise on a local
 * disk. A session ends shortly after its last segment. Thread-safe.
 */
public final class JobStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobStorage.class);

    /** After a failure the pool is not tried for this many times the failed call's duration, and at least the minimum. */
    private static final int RETRY_DELAY_FACTOR = 10;

    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Executor IDLE_SESSION_CLOSER = CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS);

    final Storage storage;
    final MetadataBudget.Account account;
    final String name;

    private final int userId;
    private final IntSupplier processId;
    private @Nullable SharedSession current;
    private long retryNanos = System.nanoTime();
    private boolean fallbackLogged;

    /** {@code name} is the task name of the sessions, which belong to the tenant of the process that {@code processId} returns. */
    public JobStorage(Storage storage, int userId, String name, IntSupplier processId) {
        this.processId = processId;
        this.storage = storage;
        this.userId = userId;
        this.name = name;
        account = storage.getBudget().getAccount(userId);
    }

    /** Blocks for up to 5 s if the node hangs. */
    synchronized LogSegment createSegment() {
        long startNanos = System.nanoTime();
        if (startNanos - retryNanos >= 0) {
            try {
                return createPoolSegment();
            } catch (IOException e) {
                deferRetry(System.nanoTime() - startNanos, e.getMessage());
            }
        }
        return new LogSegment(storage);
    }

    private LogSegment createPoolSegment() throws IOException {
        SharedSession shared = current;
        if (shared == null) {
            // Only the mount of root serves several users, and may name their processes.
            shared = new SharedSession(
                    userId == ProcessUsers.OWN_USER_ID && userId != 0
                            ? SpillSession.open(storage.socket, name)
                            : SpillSession.openForUser(storage.socket, name, userId, processId.getAsInt()));
            current = shared;
        }
        shared.segmentCount++;
        try {
            SpillFile file = shared.createFile();
            if (shared.isDisconnected()) {
                throw new IOException("the node is not connected");
            }
            return new LogSegment(storage, shared, file);
        } catch (IOException e) {
            shared.releaseSegment();
            throw e;
        }
    }

    private void deferRetry(long failedCallNanos, @Nullable String reason) {
        retryNanos = System.nanoTime() + Math.max(MIN_RETRY_DELAY_NANOS, RETRY_DELAY_FACTOR * failedCallNanos);
        if (!fallbackLogged) {
            fallbackLogged = true;
            LOGGER.warn("{} writes to local disk: {}", name, reason);
        }
    }

    /** A session, and the number of segments in it. */
    final class SharedSession {
        private final SpillSession session;
        private int segmentCount;
        private boolean closeScheduled;

        private SharedSession(SpillSession session) {
            this.session = session;
        }

        boolean isDisconnected() {
            return session.isDisconnected();
        }

        /** Reports that the node has not taken bytes, after a call that took {@code callNanos}. */
        void recordOverflow(long callNanos) {
            synchronized (JobStorage.this) {
                if (session.isRegistered()) {
                    deferRetry(callNanos, "the node refused a write for lack of space or quota");
                } else {
                    retireSession();
                    deferRetry(callNanos, "the node has not opened its session");
                }
            }
        }

        void releaseSegment() {
            synchronized (JobStorage.this) {
                if (--segmentCount == 0 && !closeScheduled) {
                    closeScheduled = true;
                    IDLE_SESSION_CLOSER.execute(this::closeIdleSession);
                }
            }
        }

        private SpillFile createFile() throws IOException {
            try {
                return session.createFile();
            } catch (IOException e) {
                retireSession();
                throw e;
            }
        }

        private void retireSession() {
            if (equals(current)) {
                current = null;
            }
        }

        private void closeIdleSession() {
            synchronized (JobStorage.this) {
                closeScheduled = false;
                if (segmentCount > 0) {
                    return;
                }
                retireSession();
            }
            try {
                session.close();
            } catch (IOException e) {
                LOGGER.warn("Cannot close the session of {}: {}", name, e.toString());
            }
        }
    }
}

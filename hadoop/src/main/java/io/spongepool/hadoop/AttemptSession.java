package io.spongepool.hadoop;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.client.SpillStatistics;
import io.spongepool.protocol.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task attempt's session, counters and first spill failure, and its one-time choice between Spongepool and local
 * disk. Thread-safe.
 */
final class AttemptSession {
    private static final Logger LOG = LoggerFactory.getLogger(AttemptSession.class);

    private final TaskAttemptID attemptId;
    private final Path socket;
    private final Reporter reporter;
    private @Nullable Runnable openListener;
    private boolean openAttempted;
    private @Nullable SpillSession session;
    private volatile @Nullable Throwable failure;
    private String failureMessage = "";

    interface Operation<T> {
        T run() throws IOException;
    }

    AttemptSession(TaskAttemptID attemptId, Configuration configuration, Reporter reporter) {
        this.attemptId = attemptId;
        this.socket = SpongepoolProperties.getSocket(configuration);
        this.reporter = reporter;
    }

    /** Sets an action that runs when the session opens, before any call of {@link #tryOpen} returns true. */
    synchronized void setOpenListener(Runnable listener) {
        openListener = listener;
    }

    /** Opens the session on the first call, and returns whether the attempt spills to Spongepool. */
    synchronized boolean tryOpen() {
        if (!openAttempted) {
            openAttempted = true;
            try {
                SpillPathAllocator.installInMerger();
                session = SpillSession.open(socket, attemptId.toString());
                LOG.info("{} spills to Spongepool through {}", attemptId, socket);
                if (openListener != null) {
                    openListener.run();
                }
            } catch (IOException | ReflectiveOperationException e) {
                recordFallback(e);
            }
        }
        return session != null;
    }

    synchronized boolean isOpen() {
        return session != null;
    }

    void recordFallback(Exception cause) {
        LOG.warn("{} spills to local disk because Spongepool is unavailable: {}", attemptId, cause.toString());
        setCounter(SpongepoolCounter.FALLBACK_TASKS, 1);
    }

    synchronized SpillFile createFile() throws IOException {
        if (session == null) {
            throw new IOException("The Spongepool session of " + attemptId + " is closed");
        }
        return session.createFile();
    }

    /**
     * Runs an operation on a spill file. The first failure also fails all later operations and {@link #checkFailure},
     * because mappers, combiners and reducers perform spill I/O and may ignore what it throws.
     */
    <T> T runOperation(String messageOnFailure, Operation<T> operation) throws IOException {
        if (failure != null) {
            throw describeFailure();
        }
        try {
            return operation.run();
        } catch (IOException e) {
            recordFailure(messageOnFailure, e);
            throw describeFailure();
        } catch (RuntimeException | Error e) {
            recordFailure(messageOnFailure, e);
            throw e;
        }
    }

    /** Call this before the attempt commits. */
    void checkFailure() {
        if (failure != null) {
            throw new UncheckedIOException(describeFailure());
        }
    }

    synchronized void updateCounters() {
        if (session == null) {
            return;
        }
        SpillStatistics statistics = session.getStatistics();
        setCounter(SpongepoolCounter.SPILLED_BYTES, statistics.writtenBytes().getTotal());
        for (Tier tier : Tier.values()) {
            setCounter(
                    SpongepoolCounter.valueOf(tier + "_BYTES"),
                    statistics.writtenBytes().get(tier));
        }
        setCounter(SpongepoolCounter.BLOCKED_MILLIS, TimeUnit.NANOSECONDS.toMillis(statistics.blockedNanos()));
    }

    /** Frees the attempt's files. A failure is only logged, because the attempt has read all that it needs. */
    synchronized void close() {
        openAttempted = true;
        if (session == null) {
            return;
        }
        try {
            session.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the Spongepool session of {}; it ends with this process", attemptId, e);
        }
        updateCounters();
        session = null;
    }

    /** Allocates nothing, because {@code cause} may be an OutOfMemoryError. */
    private synchronized void recordFailure(String message, Throwable cause) {
        if (failure == null) {
            failureMessage = message;
            failure = cause;
        }
    }

    private synchronized IOException describeFailure() {
        return new IOException(failureMessage + ": " + failure, failure);
    }

    private void setCounter(SpongepoolCounter counter, long value) {
        // Every counter that exists counts toward mapreduce.job.counters.max.
        if (value != 0) {
            reporter.getCounter(SpongepoolCounter.GROUP, counter.name()).setValue(value);
        }
    }
}

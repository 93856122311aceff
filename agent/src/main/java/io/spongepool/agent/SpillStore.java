package io.spongepool.agent;

import io.spongepool.client.SpillSession;
import io.spongepool.client.SpillStatistics;
import java.io.File;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.SwitchPoint;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The spill files of one task attempt. Its session is opened on the first spill. Thread-safe. */
public final class SpillStore implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillStore.class);

    /** Valid until any store fails. The JIT compiler treats it as a constant, so a check for each row is free. */
    private static final SwitchPoint NO_FAILURES = new SwitchPoint();

    private final @Nullable String socket;
    private final String taskName;
    private final ReadFailureType readFailureType;
    private final AtomicLong sealedBytes = new AtomicLong();
    private final AtomicLong sealedFileCount = new AtomicLong();
    private final AtomicLong deferredBytes = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private @Nullable SpillSession session;
    private boolean usesLocalDisk;
    private volatile boolean isClosed;
    private volatile @Nullable IOException latestFailure;

    /**
     * Creates a store without contacting the node.
     *
     * @param socket the agent's argument: the node's socket, or null or blank for the client's default
     */
    public SpillStore(@Nullable String socket, String taskName, ReadFailureType readFailureType) {
        this.socket = socket;
        this.taskName = taskName;
        this.readFailureType = readFailureType;
    }

    /** Returns the file to use instead of {@code localFile}, or nothing if the spill must go to local disk. */
    public synchronized Optional<RedirectedFile> createFile(File localFile) {
        if (usesLocalDisk || isClosed) {
            return Optional.empty();
        }
        try {
            if (session == null) {
                session = socket == null || socket.isBlank()
                        ? SpillSession.open(taskName)
                        : SpillSession.open(Path.of(socket.strip()), taskName);
            }
            return Optional.of(new RedirectedFile(localFile, this, session.createFile()));
        } catch (IOException e) {
            switchToLocalDisk(e);
            return Optional.empty();
        }
    }

    /** Returns a file that stays at {@code localFile} until the task's files of this kind become large. */
    public File createDeferredFile(File localFile) {
        return new DeferredFile(localFile, this, deferredBytes);
    }

    /** Frees the remaining files and logs the totals. It never throws, because the task's result is complete. */
    @Override
    public void close() {
        closeAndReport(LOGGER::info);
    }

    /** As {@link #close}, but passes the line with the totals to {@code output}. */
    public synchronized void closeAndReport(Consumer<String> output) {
        isClosed = true;
        if (session == null) {
            return;
        }
        try {
            session.close();
        } catch (IOException e) {
            LOGGER.warn("Spongepool could not close the session of {}: {}", taskName, e.toString());
        }
        SpillStatistics statistics = session.getStatistics();
        session = null;
        output.accept(taskName + " spilled " + sealedBytes + " bytes in " + sealedFileCount
                + " files to Spongepool and was blocked for " + TimeUnit.NANOSECONDS.toMillis(statistics.blockedNanos())
                + " ms; " + statistics.writtenBytes());
    }

    /** Throws if spilled data was lost. Call this before output is published: job code may have ignored the failure. */
    public void checkFailure() {
        IOException failure = NO_FAILURES.hasBeenInvalidated() ? latestFailure : null;
        if (failure != null) {
            throw new UncheckedIOException(failure.getMessage(), failure);
        }
    }

    /** Returns how often the store has reported lost data, for tasks that share it. */
    public long getFailureCount() {
        return failureCount.get();
    }

    String getTaskName() {
        return taskName;
    }

    void recordFailure(IOException failure) {
        latestFailure = failure;
        failureCount.incrementAndGet();
        SwitchPoint.invalidateAll(new SwitchPoint[] {NO_FAILURES});
    }

    /** Records {@code failure} and always throws it, as the store's {@link ReadFailureType}. */
    IOException throwReadFailure(IOException failure) throws IOException {
        recordFailure(failure);
        if (readFailureType == ReadFailureType.IO_ERROR) {
            throw new IOError(failure);
        }
        throw failure;
    }

    boolean isClosed() {
        return isClosed;
    }

    void recordSealedFile(long length) {
        sealedBytes.addAndGet(length);
        sealedFileCount.incrementAndGet();
    }

    /** Sends all later spills to local disk. Otherwise Pig would retry a failed spill for every added tuple. */
    synchronized void switchToLocalDisk(Throwable cause) {
        if (!usesLocalDisk) {
            usesLocalDisk = true;
            LOGGER.warn("Spongepool is unavailable, so {} spills to local disk: {}", taskName, cause.toString());
        }
    }
}

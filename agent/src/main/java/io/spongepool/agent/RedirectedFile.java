package io.spongepool.agent;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A spill file in Spongepool, with the type in which engines pass their spill files around. Thread-safe. */
@SuppressWarnings("serial") // Engines do not serialize their spill files.
public final class RedirectedFile extends File {
    private static final Logger LOGGER = LoggerFactory.getLogger(RedirectedFile.class);

    private final SpillStore store;
    private final SpillFile content;
    private final SpillOutputStream output;
    private volatile long length;
    private volatile boolean isDeleted;
    private volatile boolean isRecoverable;
    private boolean isSealed;
    /** Engines log and ignore a failed close, so the failure is thrown again when they read. */
    private @Nullable Throwable writeFailure;
    /** Spark reopens a file for each batch of records. Reusing the stream keeps what it has prefetched. */
    private @Nullable SpillInputStream idleInput;

    RedirectedFile(File localFile, SpillStore store, SpillFile content) throws IOException {
        super(localFile.getPath());
        this.store = store;
        this.content = content;
        this.output = content.openOutputStream();
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public boolean exists() {
        return !isDeleted;
    }

    @Override
    public void deleteOnExit() {
        // The node frees a session's files when its process exits.
    }

    @Override
    public synchronized boolean delete() {
        if (isDeleted) {
            return false;
        }
        isDeleted = true;
        // Spark creates an empty local file when the external shuffle service needs special permissions.
        super.delete();
        if (store.isClosed()) {
            return true;
        }
        try {
            if (idleInput != null) {
                idleInput.close();
                idleInput = null;
            }
            content.delete();
            return true;
        } catch (IOException e) {
            LOGGER.warn("Spongepool could not delete spill file {}; it is freed when the task ends", getName(), e);
            return false;
        }
    }

    /** Sets whether the writer still has all of the content elsewhere, so that a failed write loses no data. */
    public void setRecoverable(boolean isRecoverable) {
        this.isRecoverable = isRecoverable;
    }

    synchronized void appendBytes(byte[] bytes, int offset, int count) throws IOException {
        checkWriteFailure();
        try {
            output.write(bytes, offset, count);
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            throw recordWriteFailure(e);
        }
        length += count;
    }

    synchronized void sealContent() throws IOException {
        checkWriteFailure();
        if (isSealed || isDeleted) {
            return;
        }
        try {
            output.close();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            throw recordWriteFailure(e);
        }
        isSealed = true;
        store.recordSealedFile(length);
    }

    /** Returns a stream at an unspecified position, which the caller passes to {@link #releaseInput}. */
    synchronized SpillInputStream acquireInput() throws IOException {
        if (writeFailure != null) {
            throw throwReadFailure("write", writeFailure);
        }
        SpillInputStream input = idleInput;
        idleInput = null;
        try {
            return input != null ? input : content.openInputStream();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            throw throwReadFailure("open", e);
        }
    }

    synchronized void releaseInput(SpillInputStream input) throws IOException {
        if (idleInput == null && !isDeleted && input.getPosition() < length) {
            idleInput = input;
        } else {
            input.close();
        }
    }

    IOException throwReadFailure(String failedOperation, Throwable cause) throws IOException {
        throw store.throwReadFailure(describeFailure(failedOperation, cause));
    }

    /**
     * The result is never an {@code EOFException}, which both engines take as the normal end of a spill file. It does
     * not refer to {@code cause}, because a Spark driver without the agent could not deserialize that.
     */
    IOException describeFailure(String operation, Throwable cause) {
        IOException failure = new IOException("Spongepool could not " + operation + " spill file " + getName() + " of "
                + store.getTaskName() + ": " + cause);
        failure.setStackTrace(cause.getStackTrace());
        return failure;
    }

    private void checkWriteFailure() throws IOException {
        if (writeFailure != null) {
            throw describeFailure("write", writeFailure);
        }
    }

    private IOException recordWriteFailure(Throwable cause) {
        writeFailure = cause;
        store.switchToLocalDisk(cause);
        // Pig drops a file that it could not write without deleting it.
        delete();
        IOException failure = describeFailure("write", cause);
        if (!isRecoverable) {
            store.recordFailure(failure);
        }
        return failure;
    }
}

package io.spongepool.client;

import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A byte array that is written once, sealed, and then read any number of times. Thread-safe. */
public final class SpillFile {
    enum State {
        CREATED,
        WRITING,
        SEALED,
        /** Closed after a failed write. */
        TRUNCATED,
        DELETED
    }

    final SpillSession session;
    final long id;

    /** The stored length, checksums included. */
    final AtomicLong endOffset = new AtomicLong();

    /** The streams in use. This and the next fields change under the memory's lock. */
    final Set<BufferHolder> holders = new HashSet<>(2);

    volatile State state = State.CREATED;

    /** Whether the node may know the file. */
    boolean submitted;

    /** The checksum of the partial block at the acknowledged length. */
    int tailChecksum;

    /** The stored bytes, one buffer for each started mebibyte, while {@link SmallFileCache} has them. */
    List<TransferBuffer> cachedContents = Collections.emptyList();

    SpillFile(SpillSession session, long id) {
        this.session = session;
        this.id = id;
    }

    /** Returns the file's only output stream. */
    public SpillOutputStream openOutputStream() throws IOException {
        return startWriting(null);
    }

    /**
     * Returns the file's only output stream, which does not fail when the node refuses bytes. It writes those and all
     * later bytes to {@code overflow}, and the file ends where they begin.
     *
     * @param overflow is neither flushed nor closed. A thread that needs the stream's buffers may write to it between
     *     the stream's calls, so it must not use a spill stream
     */
    public SpillOutputStream openOutputStream(OutputStream overflow) throws IOException {
        return startWriting(Objects.requireNonNull(overflow, "overflow"));
    }

    /** Returns a new independent stream at position 0. The output stream must have been closed without a failure. */
    public SpillInputStream openInputStream() throws IOException {
        return startReading(false);
    }

    /** Like {@link #openInputStream}, but after a failed write it reads the {@link #length} acknowledged bytes. */
    public SpillInputStream openAcknowledgedInputStream() throws IOException {
        return startReading(true);
    }

    /** Returns the number of bytes written or, after a failed write, the number acknowledged. */
    public long length() {
        return BlockFormat.toPosition(endOffset.get());
    }

    /**
     * Frees the file without waiting for the node. Its streams then fail. Does nothing if the file is deleted or its
     * session has ended.
     */
    public void delete() throws IOException {
        List<BufferHolder> streams;
        session.lock.lock();
        try {
            if (!isUsable()) {
                return;
            }
            state = State.DELETED;
            session.unreadFiles.removeFile(this);
            session.memory.cache.removeFile(this);
            streams = new ArrayList<>(holders);
            if (!streams.isEmpty()) {
                session.connection.signalProgress();
            }
            if (submitted) {
                session.refusalExpiryNanos = System.nanoTime();
                Request request = new Request(MessageType.DELETE);
                request.fileId = id;
                session.connection.submitRequest(request);
                if (length() > SmallFileCache.MAX_FILE_BYTES) {
                    session.connection.sendNow();
                } else {
                    session.connection.sendBatch();
                }
            }
        } finally {
            session.lock.unlock();
        }
        for (BufferHolder stream : streams) {
            stream.releaseResources();
        }
    }

    @Override
    public String toString() {
        return "spill file " + id;
    }

    void finishWriting(boolean whole) {
        session.lock.lock();
        try {
            if (state == State.WRITING) {
                state = whole ? State.SEALED : State.TRUNCATED;
                session.unreadFiles.addFile(this);
            }
        } finally {
            session.lock.unlock();
        }
    }

    boolean isUsable() {
        return state != State.DELETED && session.connection.isUsable();
    }

    void checkUsable() throws IOException {
        session.connection.checkUsable();
        if (state == State.DELETED) {
            throw new IOException("Cannot use " + this + ": it is deleted");
        }
    }

    private SpillOutputStream startWriting(@Nullable OutputStream overflow) throws IOException {
        session.lock.lock();
        try {
            checkUsable();
            if (state != State.CREATED) {
                throw new IOException("The output stream of " + this + " was already opened");
            }
            state = State.WRITING;
            AppendPipeline pipeline = new AppendPipeline(this, overflow);
            session.memory.addHolder(pipeline);
            return new SpillOutputStream(pipeline);
        } finally {
            session.lock.unlock();
        }
    }

    private SpillInputStream startReading(boolean acceptsTruncated) throws IOException {
        session.lock.lock();
        try {
            checkUsable();
            if (state == State.TRUNCATED && !acceptsTruncated) {
                throw new DataUnavailableException("Cannot read " + this + ": a write failed, so it has only its first "
                        + length() + " bytes; openAcknowledgedInputStream() reads those");
            }
            if (state != State.SEALED && state != State.TRUNCATED) {
                throw new IOException("Cannot read " + this + ": it is not sealed; close its output stream first");
            }
            return new SpillInputStream(session.unreadFiles.openReader(this));
        } finally {
            session.lock.unlock();
        }
    }
}

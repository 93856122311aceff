package io.spongepool.client;

import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;

/** A byte array that is written once, sealed, and then read any number of times. Thread-safe. */
public final class SpillFile {
    enum State {
        CREATED,
        WRITING,
        SEALED,
        DELETED
    }

    final SpillSession session;
    final long id;

    /** The streams that hold buffers. */
    final Set<BufferPool.Holder> bufferHolders = new HashSet<>(2);

    State state = State.CREATED;

    /** Whether the node may know the file. */
    boolean submitted;

    /** The stored length, checksums included. */
    long endOffset;

    /** The checksum of the partial block at the acknowledged length. */
    int tailChecksum;

    SpillFile(SpillSession session, long id) {
        this.session = session;
        this.id = id;
    }

    /** Returns the file's only output stream. */
    public SpillOutputStream openOutputStream() throws IOException {
        session.lock.lock();
        try {
            checkUsable();
            if (state != State.CREATED) {
                throw new IOException("The output stream of " + this + " was already opened");
            }
            setState(State.WRITING);
            return new SpillOutputStream(this);
        } finally {
            session.lock.unlock();
        }
    }

    /** Returns a new independent stream at position 0. The output stream must have been closed. */
    public SpillInputStream openInputStream() throws IOException {
        session.lock.lock();
        try {
            checkUsable();
            if (state != State.SEALED) {
                throw new IOException("Cannot read " + this + ": it is not sealed; close its output stream first");
            }
            return new SpillInputStream(this);
        } finally {
            session.lock.unlock();
        }
    }

    /** Returns the number of bytes written or, after a failed write, the number acknowledged. */
    public long length() {
        session.lock.lock();
        try {
            return BlockFormat.toPosition(endOffset);
        } finally {
            session.lock.unlock();
        }
    }

    /**
     * Frees the file without waiting for the node's reply. Its streams then fail. Does nothing if the file is deleted
     * or its session has ended.
     */
    public void delete() throws IOException {
        session.lock.lock();
        try {
            if (state == State.DELETED || !session.connection.isUsable()) {
                return;
            }
            setState(State.DELETED);
            for (BufferPool.Holder holder : new ArrayList<>(bufferHolders)) {
                holder.evictBuffers();
            }
            if (submitted) {
                Request request = new Request(MessageType.DELETE);
                request.fileId = id;
                session.connection.awaitSubmission(request);
                session.connection.awaitSent();
            }
        } finally {
            session.lock.unlock();
        }
    }

    @Override
    public String toString() {
        return "spill file " + id;
    }

    void setState(State newState) {
        session.openWriterCount += (newState == State.WRITING ? 1 : 0) - (state == State.WRITING ? 1 : 0);
        state = newState;
    }

    void checkUsable() throws IOException {
        session.connection.checkUsable();
        if (state == State.DELETED) {
            throw new IOException("Cannot use " + this + ": it is deleted");
        }
    }
}

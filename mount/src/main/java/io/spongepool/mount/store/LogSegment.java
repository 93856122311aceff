package io.spongepool.mount.store;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.mount.store.JobStorage.SharedSession;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A piece of one file's log, and the unit in which space is freed. Its head is a spill file, and its tail has the bytes
 * that the pool did not take. Buffers must be direct. Only reads and prefetches may be concurrent.
 */
final class LogSegment {
    static final int MAX_BYTES = 32 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogSegment.class);

    /** The bytes that the block map refers to, and a range of the file that contains them. */
    int liveBytes;

    long minFileOffset = Long.MAX_VALUE;
    long maxFileOffset;

    private final Storage storage;
    private final LocalTail tail;
    private final @Nullable SharedSession session;
    private final @Nullable SpillFile head;
    private final @Nullable HeadWriter writer;

    /** One stream for each read that was concurrent, the least recently used first. Guarded by the monitor. */
    private final List<SpillInputStream> idleInputs = new ArrayList<>();

    private boolean inputOpened;
    private int length;
    private long longestCallNanos;
    private volatile boolean overflowRecorded;

    /** Creates a segment without a head. */
    LogSegment(Storage storage) {
        this.storage = storage;
        tail = new LocalTail(storage);
        session = null;
        head = null;
        writer = null;
    }

    LogSegment(Storage storage, SharedSession session, SpillFile head) throws IOException {
        this.storage = storage;
        this.session = session;
        this.head = head;
        tail = new LocalTail(storage);
        writer = new HeadWriter(head.openOutputStream(tail), session, this::finishCall);
    }

    int getLength() {
        return length;
    }

    /** Returns whether a call may wait for the node to return. */
    boolean isDisconnected() {
        return session != null && session.isDisconnected();
    }

    boolean canAppend() {
        return length < MAX_BYTES && (writer == null || (writer.canAppend() && !overflowRecorded));
    }

    /**
     * Returns false if the node has gone down during the call, which then appends nothing and seals the segment. After
     * a failure, the earlier bytes of a segment with a head are unreadable too.
     */
    boolean tryAppend(ByteBuffer source) throws IOException {
        int count = source.remaining();
        if (writer == null) {
            tail.appendBytes(source);
        } else if (!writer.tryAppend(source)) {
            return false;
        }
        length += count;
        storage.storedBytes.addAndGet(count);
        return true;
    }

    /** Has the head sealed in the background. While the node is down, that is left to the first read. */
    void startSeal() {
        if (writer != null && !isDisconnected()) {
            writer.startSeal();
        }
    }

    /** Waits until the node has the head, which then cannot grow. If {@code optional}, it does so only while the node is up. */
    synchronized void sealHead(boolean optional) throws IOException {
        if (writer != null && !(optional && isDisconnected())) {
            writer.startSeal();
            writer.awaitCalls(() -> optional && isDisconnected());
        }
    }

    /** Fills {@code target} from {@code offset}. It seals the head, since an open spill file cannot be read. */
    void readBytes(int offset, ByteBuffer target) throws IOException {
        int headLength = 0;
        if (head != null) {
            // This throws if a write has failed, after which the tail's offset is unknown.
            SpillInputStream input = takeInput(head, offset);
            try {
                headLength = (int) head.length();
                if (offset < headLength) {
                    input.seek(offset);
                    offset += input.read(target);
                }
            } finally {
                releaseInput(input);
            }
        }
        if (target.hasRemaining()) {
            tail.readBytes(offset - headLength, target);
        }
    }

    /** Starts the client's read-ahead of the first bytes, if the head is sealed. */
    synchronized void prefetchHead() throws IOException {
        if (head != null && requireNonNull(writer).isSealed() && !inputOpened) {
            releaseInput(takeInput(head, 0));
        }
    }

    /** Releases the buffers of reads. */
    synchronized void closeInputs() throws IOException {
        inputOpened = false;
        while (!idleInputs.isEmpty()) {
            idleInputs.remove(0).close();
        }
    }

    /** Call it once. It does not wait for the node. */
    void deleteSegment() {
        try {
            if (head != null) {
                head.delete();
                requireNonNull(writer).startSeal();
                closeInputs();
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}; it is freed with its session: {}", head, e.toString());
        }
        tail.deleteBytes();
        storage.storedBytes.addAndGet(-length);
        if (session != null) {
            session.releaseSegment();
        }
    }

    /** Prefers a stream at {@code offset}, which keeps its read-ahead. */
    private synchronized SpillInputStream takeInput(SpillFile file, int offset) throws IOException {
        sealHead(/* optional= */ false);
        inputOpened = true;
        for (int index = 0; index < idleInputs.size(); index++) {
            if (idleInputs.get(index).getPosition() == offset) {
                return idleInputs.remove(index);
            }
        }
        return idleInputs.isEmpty() ? file.openInputStream() : idleInputs.remove(0);
    }

    private synchronized void releaseInput(SpillInputStream input) {
        idleInputs.add(input);
    }

    private void finishCall(long callNanos) {
        longestCallNanos = Math.max(longestCallNanos, callNanos);
        if (!overflowRecorded && tail.getLength() > 0) {
            overflowRecorded = true;
            requireNonNull(session).recordOverflow(longestCallNanos);
        }
    }
}

package io.spongepool.client;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.InvalidPathException;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a session shares with its node for one direction. It grows on demand, one segment at a time. A task
 * that cannot open the node's files, as in a container without that mount, does without. Guarded by the memory's lock.
 */
final class SharedSegmentPool extends SegmentPool {
    /** Up to here, a session's transfers cost less on the stream than the page faults of a segment. */
    private static final long THRESHOLD_BYTES = 1 << 20;

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    final NodeSession session;
    private final NodeConnection connection;
    private final boolean forAppends;
    private final BitSet usedIndexes = new BitSet();
    private boolean growing;
    private boolean unmappable;
    private boolean refused;
    private long refusalNanos;

    SharedSegmentPool(NodeSession session, boolean forAppends) {
        super(session.memory);
        this.session = session;
        this.connection = session.connection;
        this.forAppends = forAppends;
    }

    boolean isGrowing() {
        return growing;
    }

    /** Returns the pool's size if the node has recently refused more, and otherwise 0. */
    int getLimitedBytes() {
        return isRefused() ? segments.size() * ProtocolLimits.SEGMENT_BYTES : 0;
    }

    /** Asks the node for a segment if that is possible, and returns whether one is on its way. */
    boolean requestSegment() {
        if (!growing
                && !unmappable
                && session.transferredBytes >= THRESHOLD_BYTES
                && connection.getVersion() >= ProtocolVersion.SEGMENTS_VERSION
                && !isRefused()
                && memory.reserveSharedSegment()) {
            growing = true;
            int slot = usedIndexes.nextClearBit(0);
            usedIndexes.set(slot);
            // The two pools of a connection use the even and the odd indexes.
            connection.submitRequest(new CreateRequest(2 * slot + (forAppends ? 0 : 1)));
            connection.scheduleSend();
        }
        return growing;
    }

    /** Stops sharing, because shared memory belongs to one connection. Buffers keep their contents. */
    void retireSegments() {
        for (Segment segment : new ArrayList<>(segments)) {
            segment.retired = true;
            if (segment.isEmpty()) {
                freeSegment(segment);
            }
        }
        segments.clear();
        usedIndexes.clear();
        unmappable = false;
    }

    @Override
    void freeSegment(Segment segment) {
        super.freeSegment(segment);
        if (!segment.retired) {
            releaseIndex(segment.sharedIndex);
        }
    }

    private boolean isRefused() {
        return refused && System.nanoTime() - refusalNanos < RETRY_NANOS;
    }

    private void releaseIndex(int index) {
        usedIndexes.clear(index / 2);
        submitSegmentRequest(MessageType.RELEASE_SEGMENT, index);
    }

    private void submitSegmentRequest(MessageType type, int index) {
        Request request = new Request(type);
        request.sharedOffset = index * ProtocolLimits.SEGMENT_BYTES;
        connection.submitRequest(request);
        connection.scheduleSend();
    }

    private final class CreateRequest extends Request {
        private final int index;
        private @Nullable ByteBuffer mapping;

        CreateRequest(int index) {
            super(MessageType.CREATE_SEGMENT);
            this.index = index;
            flags = forAppends ? FrameHeader.WRITABLE : 0;
            sharedOffset = index * ProtocolLimits.SEGMENT_BYTES;
        }

        @Override
        void prepareSuccess(ByteBuffer path) {
            try {
                mapping = DirectMemory.mapSegment(Paths.get(WireText.decodeText(path)), forAppends);
            } catch (IOException | InvalidPathException e) {
                Logger.getLogger(SharedSegmentPool.class.getName())
                        .log(Level.FINE, "Cannot map the node's shared memory; transfers stay on the stream", e);
            }
        }

        @Override
        void onComplete() {
            growing = false;
            memory.cancelSharedReservation();
            if (mapping != null) {
                memory.addSegment(new Segment(SharedSegmentPool.this, mapping, index));
                submitSegmentRequest(MessageType.CONFIRM_SEGMENT, index);
            } else if (failure == null) {
                unmappable = true;
                releaseIndex(index);
            } else {
                usedIndexes.clear(index / 2);
                refused = true;
                refusalNanos = System.nanoTime();
            }
            if (failure == null && !forAppends) {
                session.readAhead.submitReads();
                connection.scheduleSend();
            }
        }
    }
}

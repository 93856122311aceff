package io.spongepool.client;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a session shares with its node for one direction. It grows on demand. A task
 * that cannot open the node's files, as in a container without that mount, does without. Guarded by the memory's lock.
 */
class SharedSegmentPool extends SegmentPool {
    /** Up to here, a session's transfers cost less on the stream than the page faults of a segment. */
    private static final long THRESHOLD_BYTES = 1 << 20;

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    final NodeSession session;
    private final NodeConnection connection;

    /** The flags of CREATE_SEGMENT. */
    private final int createFlags;

    private int pendingCount;
    private boolean unmappable;
    private boolean refused;
    private long refusalNanos;

    SharedSegmentPool(NodeSession session, int createFlags) {
        super(session.memory);
        this.session = session;
        this.connection = session.connection;
        this.createFlags = createFlags;
    }

    boolean isGrowing() {
        return pendingCount > 0;
    }

    /** Returns the pool's size if the node has recently refused more, and otherwise 0. */
    int getLimitedBytes() {
        return isRefused() ? segments.size() * ProtocolLimits.SEGMENT_BYTES : 0;
    }

    @Override
    @Nullable
    TransferBuffer allocateBuffer(NodeSession owner, int pageCount) {
        return isSuspended() ? null : super.allocateBuffer(owner, pageCount);
    }

    /** Asks the node for a segment if that is possible, and returns whether one is on its way. */
    boolean requestSegment() {
        while (pendingCount < getMaxPendingCount()
                && !unmappable
                && !isSuspended()
                && session.transferredBytes >= THRESHOLD_BYTES
                && connection.getVersion() >= ProtocolVersion.SEGMENTS_VERSION
                && !isRefused()
                && reserveSegment()) {
            pendingCount++;
            int index = session.segmentIndexes.nextClearBit(0);
            session.segmentIndexes.set(index);
            connection.submitRequest(new CreateRequest(index));
            connection.scheduleSend();
        }
        return isGrowing();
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
        unmappable = false;
    }

    @Override
    void freeSegment(Segment segment) {
        super.freeSegment(segment);
        if (!segment.retired) {
            releaseIndex(segment.sharedIndex);
        }
    }

    /** Returns how many segments may be requested at once. */
    int getMaxPendingCount() {
        return 1;
    }

    boolean reserveSegment() {
        return memory.reserveSharedSegment();
    }

    /** Runs on the receiving thread, without the lock. */
    Segment openSegment(Path path, int index) throws IOException {
        return new Segment(this, DirectMemory.mapSegment(path, createFlags == FrameHeader.WRITABLE), null, index);
    }

    /** Ends a reservation, with {@code segment} if it could be opened. */
    void finishReservation(@Nullable Segment segment) {
        memory.cancelSharedReservation();
        if (segment != null) {
            memory.addSegment(segment);
        }
    }

    /** Unmapped ranges are copied to private pages, for which the read-only mappings must make room. */
    private boolean isSuspended() {
        return createFlags == 0 && session.unmappedReadCount > 0;
    }

    private boolean isRefused() {
        return refused && System.nanoTime() - refusalNanos < RETRY_NANOS;
    }

    private void releaseIndex(int index) {
        session.segmentIndexes.clear(index);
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
        private @Nullable Segment segment;

        CreateRequest(int index) {
            super(MessageType.CREATE_SEGMENT);
            this.index = index;
            flags = createFlags;
            sharedOffset = index * ProtocolLimits.SEGMENT_BYTES;
        }

        @Override
        void prepareSuccess(ByteBuffer path) {
            try {
                segment = openSegment(Paths.get(WireText.decodeText(path)), index);
            } catch (IOException | InvalidPathException e) {
                Logger.getLogger(SharedSegmentPool.class.getName())
                        .log(Level.FINE, "Cannot map the node's shared memory; transfers stay on the stream", e);
            }
        }

        @Override
        void onComplete() {
            pendingCount--;
            finishReservation(segment);
            if (segment != null) {
                submitSegmentRequest(MessageType.CONFIRM_SEGMENT, index);
            } else if (failure == null) {
                unmappable = true;
                releaseIndex(index);
            } else {
                session.segmentIndexes.clear(index);
                refused = true;
                refusalNanos = System.nanoTime();
            }
            if (failure == null && createFlags != FrameHeader.WRITABLE) {
                session.readAhead.submitReads();
                connection.scheduleSend();
            }
        }
    }
}

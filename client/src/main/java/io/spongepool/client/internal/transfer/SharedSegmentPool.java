package io.spongepool.client.internal.transfer;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.internal.connection.NodeConnection;
import io.spongepool.client.internal.connection.Request;
import io.spongepool.client.internal.jvm.DirectMemory;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a session shares with its node for one direction. It grows on demand. A task
 * that cannot open the node's files, as in a container without that mount, does without. Guarded by the memory's lock.
 */
class SharedSegmentPool extends TransferSegmentPool {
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

    /** Returns whether the last request for a segment has failed, however long ago. */
    boolean hasFailedToGrow() {
        return refused || unmappable;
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
                && connection.getVersion() != 0
                && !isRefused()
                && reserveSegment()) {
            int index = session.segmentIndexes.nextClearBit(0);
            CreateRequest request;
            try {
                segments.ensureCapacity(segments.size() + pendingCount + 1);
                request = new CreateRequest(index);
                session.segmentIndexes.set(index);
            } catch (OutOfMemoryError e) {
                finishReservation(null);
                throw e;
            }
            pendingCount++;
            connection.submitRequest(request);
            connection.scheduleSend();
        }
        return isGrowing();
    }

    /** Stops sharing, because shared memory belongs to one connection. Buffers keep their contents. */
    void retireSegments() {
        for (int index = segments.size() - 1; index >= 0; index--) {
            TransferSegment segment = segments.get(index);
            segment.retired = true;
            if (segment.isEmpty()) {
                freeSegment(segment);
            }
        }
        segments.clear();
        unmappable = false;
    }

    @Override
    void freeSegment(TransferSegment segment) {
        super.freeSegment(segment);
        if (!segment.retired) {
            releaseIndex(requireNonNull(segment.releaseRequest));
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
    TransferSegment openSegment(Path path, int index) throws IOException {
        return new TransferSegment(
                this, DirectMemory.mapSegment(path, createFlags == FrameHeader.WRITABLE), null, index);
    }

    /** Ends a reservation, with {@code segment} if it could be opened. */
    void finishReservation(@Nullable TransferSegment segment) {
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

    private void releaseIndex(Request releaseRequest) {
        session.segmentIndexes.clear(releaseRequest.sharedOffset / ProtocolLimits.SEGMENT_BYTES);
        submitSegmentRequest(releaseRequest);
    }

    private void submitSegmentRequest(Request request) {
        connection.submitRequest(request);
        connection.scheduleSend();
    }

    private final class CreateRequest extends Request {
        private final int index;
        private final Request confirmRequest = new Request(MessageType.CONFIRM_SEGMENT);
        private final Request releaseRequest = new Request(MessageType.RELEASE_SEGMENT);
        private @Nullable TransferSegment segment;

        CreateRequest(int index) {
            super(MessageType.CREATE_SEGMENT);
            this.index = index;
            flags = createFlags;
            sharedOffset = index * ProtocolLimits.SEGMENT_BYTES;
            confirmRequest.sharedOffset = sharedOffset;
            releaseRequest.sharedOffset = sharedOffset;
        }

        @Override
        public void prepareSuccess(ByteBuffer path) {
            try {
                segment = openSegment(Paths.get(WireText.decodeText(path)), index);
                segment.releaseRequest = releaseRequest;
            } catch (IOException | RuntimeException e) {
                // Transfers stay on the stream. This is not logged, since the JDK's logging fails for good without a
                // descriptor.
            }
        }

        @Override
        public void onComplete() {
            pendingCount--;
            finishReservation(segment);
            refused = failure != null;
            if (refused) {
                session.segmentIndexes.clear(index);
                refusalNanos = System.nanoTime();
                if (segment != null) {
                    segment.retired = true;
                    freeSegment(segment);
                }
            } else if (segment != null) {
                submitSegmentRequest(confirmRequest);
            } else {
                unmappable = true;
                releaseIndex(releaseRequest);
            }
            if (failure == null && createFlags != FrameHeader.WRITABLE) {
                session.readAhead.submitReads();
                connection.scheduleSend();
            }
        }
    }
}

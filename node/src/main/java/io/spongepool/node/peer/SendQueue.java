package io.spongepool.node.peer;

import io.spongepool.node.peer.codec.Frame;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The unsent frames of one connection. Frames without a payload overtake the others. Thread-safe. */
final class SendQueue {
    static final long MAX_CONNECTION_BYTES = 32L << 20;

    private static final long MAX_NODE_BYTES = 512L << 20;

    /** Extra capacity for frames without a payload, so that a backlog of data does not drop lease renewals. */
    private static final long CONTROL_RESERVE_BYTES = 16L << 20;

    /** The approximate heap footprint of a queued frame. */
    private static final int FRAME_OVERHEAD_BYTES = 192;

    private final Queue<Frame> controlFrames = new ArrayDeque<>();
    private final Queue<Frame> dataFrames = new ArrayDeque<>();
    private final LongAdder nodeBytes;
    private long connectionBytes;

    SendQueue(LongAdder nodeBytes) {
        this.nodeBytes = nodeBytes;
    }

    /** Takes ownership of {@code frame} unless it exceeds a limit, in which case the result is false. */
    synchronized boolean offer(Frame frame) {
        boolean data = frame.type().hasPayload();
        long availableBytes = Math.min(MAX_CONNECTION_BYTES - connectionBytes, MAX_NODE_BYTES - nodeBytes.sum());
        if (frame.getLength() > availableBytes + (data ? 0 : CONTROL_RESERVE_BYTES)
                || frame.body().readableBytes() > Frame.MAX_BODY_BYTES) {
            return false;
        }
        addBytes(frame.getLength() + FRAME_OVERHEAD_BYTES);
        return (data ? dataFrames : controlFrames).add(frame);
    }

    synchronized @Nullable Frame poll() {
        Frame frame = (controlFrames.isEmpty() ? dataFrames : controlFrames).poll();
        if (frame != null) {
            addBytes(-frame.getLength() - FRAME_OVERHEAD_BYTES);
        }
        return frame;
    }

    /** Like {@link #poll}, but leaves the frames with a payload. */
    synchronized @Nullable Frame pollControlFrame() {
        return controlFrames.isEmpty() ? null : poll();
    }

    synchronized boolean isEmpty() {
        return controlFrames.isEmpty() && dataFrames.isEmpty();
    }

    void transferFrames(SendQueue target) {
        for (Frame frame = poll(); frame != null; frame = poll()) {
            if (!target.offer(frame)) {
                frame.release();
            }
        }
    }

    private void addBytes(int delta) {
        connectionBytes += delta;
        nodeBytes.add(delta);
    }

    void releaseFrames() {
        for (Frame frame = poll(); frame != null; frame = poll()) {
            frame.release();
        }
    }
}

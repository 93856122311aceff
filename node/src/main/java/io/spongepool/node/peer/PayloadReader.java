package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import io.spongepool.core.status.Metric;
import io.spongepool.node.peer.codec.Frame;
import io.spongepool.node.peer.codec.FrameType;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads each payload from a {@link PayloadLink}'s socket straight into its own buffer. Confined to the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // The socket's close future reports every outcome.
final class PayloadReader extends ChannelInboundHandlerAdapter {
    /** A sender writes a header only while the socket takes its payload, so socket buffers bound this count. */
    private static final int MAX_PENDING_FRAME_COUNT = 4096;

    private static final int EARLY_READ_BYTES = 4096;
    /** A put is checksummed after each read of up to this length, while the bytes are in the L2 cache. */
    private static final int PUT_READ_BYTES = 256 << 10;

    private record PendingFrame(Frame.Header header, ByteBuf body) {}

    private final PeerContext context;
    private final Connection connection;
    private final Route route;
    private final ReadThrottle throttle;
    private final ReceiveThreshold threshold;
    private final ReceivedPutBatch batch;
    private final Queue<PendingFrame> pendingFrames = new ArrayDeque<>();
    /** Bytes that arrived before their header. They are fewer than any payload's, and suspend reading. */
    private @Nullable ByteBuf earlyBytes;
    /** The payload of the first pending frame, from its first read on. */
    private @Nullable ByteBuf payload;

    private final CRC32C putChecksum = new CRC32C();
    private int checksummedBytes;
    /** Whether a threshold has been set for pending frames since the last read, and when that first happened. */
    private boolean waiting;

    private long waitStartNanos;
    private int stalledSeconds;
    private boolean released;

    PayloadReader(PeerContext context, Channel channel, Connection connection, Route route) {
        this.context = context;
        this.connection = connection;
        this.route = route;
        throttle = new ReadThrottle(context, channel);
        threshold = new ReceiveThreshold(channel);
        batch = new ReceivedPutBatch(context.receiveBudget);
        channel.config().<ReadAllocator>getRecvByteBufAllocator().setBufferSupplier(this::allocateReadBuffer);
    }

    /** Takes ownership of {@code body}. */
    void expectPayload(Frame.Header header, ByteBuf body) {
        // A copy, because the body is part of a long read buffer.
        pendingFrames.add(new PendingFrame(header, Unpooled.copiedBuffer(body)));
        body.release();
        if (pendingFrames.size() > MAX_PENDING_FRAME_COUNT) {
            throw new CorruptedFrameException("Over " + MAX_PENDING_FRAME_COUNT + " frames wait for their payloads");
        }
        updateThrottle(0);
        updateThreshold();
    }

    boolean hasPendingFrames() {
        return !pendingFrames.isEmpty();
    }

    private ByteBuf allocateReadBuffer() {
        if (pendingFrames.isEmpty()) {
            return context.allocator.directBuffer(EARLY_READ_BYTES);
        }
        if (payload == null) {
            int length = pendingFrames.element().header().payloadBytes();
            payload = context.allocator.directBuffer(length, length);
            batch.recordPayloadStart(System.nanoTime());
            putChecksum.reset();
            checksummedBytes = 0;
            if (earlyBytes != null) {
                payload.writeBytes(earlyBytes);
                earlyBytes.release();
                earlyBytes = null;
            }
        }
        int length = Math.min(payload.writableBytes(), context.receiveLimiter.getUncopiedTransferBytes());
        return payload.retainedSlice(
                        payload.writerIndex(), isReceivingPut() ? Math.min(length, PUT_READ_BYTES) : length)
                .clear();
    }

    private boolean isReceivingPut() {
        return pendingFrames.element().header().type() == FrameType.PUT;
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        ByteBuf input = (ByteBuf) message;
        int byteCount = input.readableBytes();
        if (released || (payload == null && earlyBytes != null)) {
            // Netty reads on despite the suspension only if the other side has closed the socket.
            input.release();
            handlerContext.close();
            return;
        }
        stalledSeconds = 0;
        if (waiting) {
            waiting = false;
            threshold.recordWait(System.nanoTime() - waitStartNanos);
        }
        context.getCounter(Metric.PEER_RECEIVED_BYTES_TOTAL).add(byteCount);
        if (payload == null) {
            earlyBytes = input;
            updateThrottle(byteCount);
            return;
        }
        input.release();
        ByteBuf completed = payload.writerIndex(payload.writerIndex() + byteCount);
        boolean put = isReceivingPut();
        if (put) {
            putChecksum.update(completed.nioBuffer(checksummedBytes, completed.writerIndex() - checksummedBytes));
            checksummedBytes = completed.writerIndex();
        }
        if (completed.isWritable()) {
            updateThrottle(byteCount);
            return;
        }
        PendingFrame frame = pendingFrames.remove();
        payload = null;
        throttle.releaseReservation();
        updateThrottle(byteCount);
        Frame.Header nextHeader =
                pendingFrames.isEmpty() ? null : pendingFrames.element().header();
        OptionalInt checksum = put ? OptionalInt.of((int) putChecksum.getValue()) : OptionalInt.empty();
        if (!batch.addFrame(
                new Frame(frame.header().type(), frame.body(), completed, checksum, null),
                nextHeader,
                System.nanoTime())) {
            connection.onDetachedFrames(batch.takeFrames());
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext handlerContext) {
        updateThreshold();
    }

    private void updateThreshold() {
        if (pendingFrames.isEmpty()) {
            return;
        }
        if (!waiting) {
            waiting = true;
            waitStartNanos = System.nanoTime();
        }
        int batchBytes = 0;
        for (PendingFrame frame : pendingFrames) {
            // Staging bounds the puts in flight, so their latency is the writer's rate.
            boolean joins = frame.header().type() == FrameType.GET_REPLY
                    && !isReceivingPut()
                    && batchBytes + frame.header().payloadBytes() <= threshold.getBatchBytes();
            if (batchBytes > 0 && !joins) {
                break;
            }
            batchBytes += frame.header().payloadBytes();
        }
        ByteBuf received = payload != null ? payload : earlyBytes;
        int missingBytes = batchBytes - (received == null ? 0 : received.readableBytes());
        threshold.setBytes(Math.min(missingBytes, context.receiveLimiter.getUncopiedTransferBytes()));
    }

    private void updateThrottle(int byteCount) {
        throttle.setPaused(pendingFrames.isEmpty() && earlyBytes != null);
        throttle.recordRead(
                byteCount,
                pendingFrames.isEmpty() ? 0 : pendingFrames.element().header().payloadBytes());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
        if (handlerContext.channel().isWritable()) {
            route.scheduleWrite();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
        if (!(cause instanceof IOException)) {
            connection.abortConnection(cause);
        }
        handlerContext.close();
    }

    /** Called once a second; returns how long an expected payload has made no progress. */
    int updateStalledSeconds() {
        stalledSeconds = pendingFrames.isEmpty() || throttle.isSuspended() ? 0 : stalledSeconds + 1;
        if (stalledSeconds > 0) {
            // On a slow path, only a read shows the progress.
            threshold.setBytes(1);
        }
        return stalledSeconds;
    }

    void release() {
        released = true;
        pendingFrames.forEach(frame -> frame.body().release());
        pendingFrames.clear();
        batch.takeFrames().forEach(Frame::release);
        ReferenceCountUtil.release(earlyBytes);
        ReferenceCountUtil.release(payload);
        earlyBytes = null;
        payload = null;
        throttle.releaseReservation();
    }
}

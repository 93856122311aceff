package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.spongepool.core.status.Metric;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes one payload at a time to a {@link PayloadLink}'s socket, without a copy. Confined to the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PayloadWriter {
    private final PeerContext context;
    private final Channel channel;
    private final SendProgress progress;
    private final Runnable resumeListener;
    private @Nullable ByteBuf unsentPayload;
    private boolean rateLimited;

    /** {@code resumeListener} runs after a wait for the rate cap, and must lead to {@link #writeSlices}. */
    PayloadWriter(PeerContext context, Channel channel, Runnable resumeListener) {
        this.context = context;
        this.channel = channel;
        this.progress = new SendProgress(channel);
        this.resumeListener = resumeListener;
    }

    /** Returns whether {@link #startPayload} may be called. */
    boolean isIdle() {
        return unsentPayload == null && !rateLimited && channel.isWritable();
    }

    /** Takes ownership of {@code payload}. */
    void startPayload(ByteBuf payload) {
        unsentPayload = payload;
    }

    void writeSlices() {
        while (unsentPayload != null && !rateLimited && channel.isWritable()) {
            progress.recordWrite();
            ByteBuf slice = unsentPayload;
            if (slice.readableBytes() > context.sendLimiter.getUncopiedTransferBytes()) {
                slice = slice.readRetainedSlice(context.sendLimiter.getUncopiedTransferBytes());
            } else {
                unsentPayload = null;
            }
            context.getCounter(Metric.PEER_SENT_BYTES_TOTAL).add(slice.readableBytes());
            context.getCounter(Metric.PEER_PAYLOAD_SOCKET_BYTES_TOTAL).add(slice.readableBytes());
            long delayNanos = context.sendLimiter.consumeBytes(slice.readableBytes());
            channel.writeAndFlush(slice);
            if (delayNanos > 0) {
                rateLimited = true;
                channel.eventLoop().schedule(this::resumeWriting, delayNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void resumeWriting() {
        rateLimited = false;
        resumeListener.run();
    }

    /** Called once a second; returns how long the socket has refused more bytes. */
    int updateStalledSeconds() {
        return progress.updateStalledSeconds();
    }

    void release() {
        if (unsentPayload != null) {
            unsentPayload.release();
            unsentPayload = null;
        }
    }
}

package io.spongepool.node.peer;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Suspends a channel's reads for the receive rate cap and the receive budget. Confined to the event loop. */
final class ReadThrottle {
    /** Shorter frames need no reservation: they are smaller than the read that any connection may hold. */
    private static final int MIN_RESERVED_FRAME_BYTES = 128 << 10;

    private final PeerContext context;
    private final Channel channel;
    private ReceiveBudget.@Nullable Reservation reservation;
    private boolean rateLimited;
    private boolean paused;
    private long resumeNanos;

    ReadThrottle(PeerContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
    }

    void recordRead(int byteCount, int partialFrameBytes) {
        if (reservation == null && partialFrameBytes >= MIN_RESERVED_FRAME_BYTES) {
            reservation = context.receiveBudget.reserveBytes(
                    partialFrameBytes, () -> channel.eventLoop().execute(this::updateAutoRead));
        }
        long delayNanos = context.receiveLimiter.consumeBytes(byteCount);
        if (delayNanos > 0) {
            resumeNanos = System.nanoTime() + delayNanos;
            if (!rateLimited) {
                updateRateLimit();
            }
        }
        updateAutoRead();
    }

    /** Takes effect with the next {@link #recordRead}. */
    void setPaused(boolean paused) {
        this.paused = paused;
    }

    void releaseReservation() {
        if (reservation != null) {
            context.receiveBudget.releaseReservation(reservation);
            reservation = null;
        }
    }

    boolean isSuspended() {
        return paused || rateLimited || (reservation != null && !reservation.isGranted());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    private void updateRateLimit() {
        long delayNanos = resumeNanos - System.nanoTime();
        rateLimited = delayNanos > 0;
        if (rateLimited) {
            channel.eventLoop().schedule(this::updateRateLimit, delayNanos, TimeUnit.NANOSECONDS);
        }
        updateAutoRead();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(!isSuspended());
    }
}

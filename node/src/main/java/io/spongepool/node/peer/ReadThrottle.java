package io.spongepool.node.peer;

import io.netty.channel.Channel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Suspends a channel's reads for the receive rate cap, the receive budget and batching. Confined to the event loop. */
final class ReadThrottle {
    /** Shorter frames need no reservation: they are smaller than the read that any connection may hold. */
    private static final int MIN_RESERVED_FRAME_BYTES = 128 << 10;

    private static final IntegerUnixChannelOption SO_RCVLOWAT = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

    /** The TLS engine may already have this much of the missing bytes, as an incomplete record. */
    private static final int TLS_RECORD_BYTES = 17 << 10;

    private final PeerContext context;
    private final Channel channel;
    private ReceiveBudget.@Nullable Reservation reservation;
    private int wakeUpBytes = 1;
    private boolean rateLimited;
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

    /** Has the kernel report the socket readable only when a large part of the payload is there, not for each packet. */
    void deferWakeUp(int missingBytes) {
        int bytes = Math.max(
                1, Math.min(missingBytes - TLS_RECORD_BYTES, context.receiveLimiter.getTransferBytes() * 3 / 4));
        if (bytes != wakeUpBytes && channel.isOpen()) {
            wakeUpBytes = bytes;
            channel.config().setOption(SO_RCVLOWAT, bytes);
        }
    }

    void releaseReservation() {
        if (reservation != null) {
            context.receiveBudget.releaseReservation(reservation);
            reservation = null;
        }
    }

    boolean isSuspended() {
        return rateLimited || (reservation != null && !reservation.isGranted());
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

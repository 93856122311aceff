package io.spongepool.node.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;

/** Tells a stalled socket from a slow one, which can take longer than the stall timeout to become writable again. */
final class SendProgress {
    private final Channel channel;
    private long lastUnsentBytes;
    private int stalledSeconds;

    SendProgress(Channel channel) {
        this.channel = channel;
    }

    /** Records that the channel is writable. */
    void recordWrite() {
        stalledSeconds = 0;
    }

    /** Called once a second on the event loop; returns how long the socket has refused more bytes. */
    int updateStalledSeconds() {
        // Netty's public counters change only when a whole buffer has been written.
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        long unsentBytes = buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
        stalledSeconds = channel.isWritable() || unsentBytes < lastUnsentBytes ? 0 : stalledSeconds + 1;
        lastUnsentBytes = unsentBytes;
        return stalledSeconds;
    }
}

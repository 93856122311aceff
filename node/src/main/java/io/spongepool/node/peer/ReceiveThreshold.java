package io.spongepool.node.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A socket's {@code SO_RCVLOWAT}, so that payloads wake their reader once and not for each packet. Confined to the event loop.
 */
final class ReceiveThreshold {
    private static final int SOL_SOCKET = 1;
    private static final ChannelOption<Integer> SO_RCVLOWAT =
            new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);
    /** Before Linux 4.18, a threshold above the receive window is never reached, and lowering one wakes no reader. */
    private static final boolean SUPPORTED = isSupported(System.getProperty("os.version"));

    private static final int MIN_BATCH_BYTES = 64 << 10;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /** A batch that takes longer halves the next one, because its first payloads have waited for its last. */
    private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Channel channel;
    private int thresholdBytes = 1;
    private int batchBytes = MAX_BATCH_BYTES / 4;

    ReceiveThreshold(Channel channel) {
        this.channel = channel;
    }

    static boolean isSupported(String kernelRelease) {
        Matcher version = Pattern.compile("(\\d+)\\.(\\d+)").matcher(kernelRelease);
        return version.lookingAt()
                && 1000 * Long.parseLong(version.group(1)) + Long.parseLong(version.group(2)) >= 4018;
    }

    /** Returns the length up to which consecutive payloads may share a wake-up. */
    int getBatchBytes() {
        return batchBytes;
    }

    /** Adapts {@link #getBatchBytes} to the time for which the reader has waited for the current threshold. */
    void recordWait(long waitNanos) {
        if (waitNanos > MAX_BATCH_NANOS) {
            batchBytes = Math.max(MIN_BATCH_BYTES, Math.min(batchBytes, thresholdBytes) / 2);
        } else if (waitNanos < MAX_BATCH_NANOS / 2) {
            batchBytes = Math.min(MAX_BATCH_BYTES, Math.max(batchBytes, 2 * thresholdBytes));
        }
    }

    /** Makes the socket readable once it has {@code byteCount} bytes, which the peer must be about to send. */
    void setBytes(int byteCount) {
        if (SUPPORTED && byteCount != thresholdBytes && channel.isOpen()) {
            channel.config().setOption(SO_RCVLOWAT, byteCount);
        }
        thresholdBytes = byteCount;
    }
}

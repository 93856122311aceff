package io.spongepool.core.owner.peer;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.NodeInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the payloads in flight in one direction of this node's link, over all holders, to what the link carries in about
 * {@link #TARGET_LATENCY_NANOS}. The limit grows with each prompt reply and shrinks with each late one.
 */
public final class LinkWindow {
    /** Below the timeout of probes and renewals, which can wait behind payloads. */
    private static final long TARGET_LATENCY_NANOS = 2 * Durations.SECOND;

    /** One holder gets, and is charged, at most this part of the limit, so three slow holders do not block the others. */
    private static final int HOLDER_SHARE_DIVISOR = 4;

    private static final long MIN_SHARE_BYTES = 1 << 20;
    private static final long INITIAL_LIMIT_BYTES = 16 << 20;

    private final NodeContext context;
    private final long minLimitBytes;
    private final ByteCounter inFlightBytes = new ByteCounter("link window");
    private final Map<NodeInfo, Long> bytesByHolder = new HashMap<>();
    private long limitBytes;

    public LinkWindow(NodeContext context) {
        this.context = context;
        minLimitBytes = HOLDER_SHARE_DIVISOR * Math.max(MIN_SHARE_BYTES, context.settings.getChunkBytes());
        limitBytes = Math.max(minLimitBytes, INITIAL_LIMIT_BYTES);
    }

    public long getHolderShareBytes() {
        return limitBytes / HOLDER_SHARE_DIVISOR;
    }

    /** Returns the limit for all holders together, plus the bytes by which they exceed their shares after it has shrunk. */
    public long getLimitBytes() {
        long bytes = limitBytes;
        if (inFlightBytes.get() > limitBytes / 2) {
            for (long holderBytes : bytesByHolder.values()) {
                bytes += Math.max(0, holderBytes - getHolderShareBytes());
            }
        }
        return bytes;
    }

    /** Returns whether {@code bytes} fit the limit and the share of {@code holder}. One transfer always fits. */
    public boolean hasRoom(NodeInfo holder, int bytes) {
        Long holderBytes = bytesByHolder.get(holder);
        return (holderBytes == null || holderBytes + bytes <= getHolderShareBytes())
                && (inFlightBytes.get() == 0 || inFlightBytes.get() + bytes <= getLimitBytes());
    }

    /** Counts a transfer of the positive {@code bytes}, and returns the action that ends it, after a failure too. */
    public Runnable startTransfer(NodeInfo holder, int bytes) {
        long startNanos = context.getRunningNanos();
        inFlightBytes.add(bytes);
        bytesByHolder.merge(holder, (long) bytes, Long::sum);
        return () -> {
            adjustLimit(bytes, context.getRunningNanos() - startNanos);
            inFlightBytes.subtract(bytes);
            bytesByHolder.computeIfPresent(holder, (unused, total) -> total == bytes ? null : total - bytes);
        };
    }

    private void adjustLimit(int bytes, long latencyNanos) {
        if (latencyNanos > TARGET_LATENCY_NANOS) {
            // The limit falls by a quarter for each late MiB, or for each late chunk if those are longer.
            limitBytes = Math.max(minLimitBytes, (long) (limitBytes * (1 - (double) bytes / minLimitBytes)));
        } else if (2 * inFlightBytes.get() >= getHolderShareBytes()) {
            // A limit that is far from being used has not been tested.
            limitBytes += bytes;
        }
    }
}

package io.spongepool.client;

import io.spongepool.protocol.TierBytes;
import org.jspecify.annotations.Nullable;

/**
 * A session's totals. Byte counts exclude checksums and parity.
 */
public final class SpillStatistics {
    private final TierBytes writtenBytes;
    private final long readBytes;
    private final long blockedNanos;

    public SpillStatistics(TierBytes writtenBytes, long readBytes, long blockedNanos) {
        this.writtenBytes = writtenBytes;
        this.readBytes = readBytes;
        this.blockedNanos = blockedNanos;
    }

    /** Returns acknowledged bytes by the tier of their first placement; staged bytes count as local memory. */
    public TierBytes writtenBytes() {
        return writtenBytes;
    }

    /** Returns bytes returned by input streams. */
    public long readBytes() {
        return readBytes;
    }

    /** Returns the time that calls spent sending to the node and waiting for it, summed over threads. */
    public long blockedNanos() {
        return blockedNanos;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        if (!(other instanceof SpillStatistics)) {
            return false;
        }
        SpillStatistics that = (SpillStatistics) other;
        return writtenBytes.equals(that.writtenBytes)
                && readBytes == that.readBytes
                && blockedNanos == that.blockedNanos;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * writtenBytes.hashCode() + Long.hashCode(readBytes)) + Long.hashCode(blockedNanos);
    }

    @Override
    public String toString() {
        return "SpillStatistics[writtenBytes=" + writtenBytes + ", readBytes=" + readBytes + ", blockedNanos="
                + blockedNanos + "]";
    }
}

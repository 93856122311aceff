package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;
import io.spongepool.core.message.Load;

/** The lent bytes that reclaims have moved to one holder's disks, according to the loads that it has reported. */
final class EvictionEstimate {
    private long evictedBytes;

    void recordLoad(Load previous, Load current) {
        long growthBytes = current.lendLimitBytes() - previous.lendLimitBytes();
        long usedBytes = previous.lendLimitBytes() - previous.memoryFreeBytes();
        if (current.isDraining()) {
            // Its chunks leave from memory.
            evictedBytes = 0;
        } else if (growthBytes > 0) {
            // The holder loads announced chunks into the memory that has returned.
            evictedBytes = Math.max(0, evictedBytes - growthBytes);
        } else {
            evictedBytes += Math.max(0, usedBytes - current.lendLimitBytes());
        }
    }

    void clear() {
        evictedBytes = 0;
    }

    /** Returns the time that the disks of a holder with {@code load} need to read those bytes. */
    long getReadNanos(Load load) {
        return Durations.getTransferNanos(evictedBytes, Math.max(1, load.diskBytesPerSecond()));
    }
}

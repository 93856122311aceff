package io.spongepool.core.api;

import java.time.Duration;
import java.util.List;

/** The settings of the state machines, with their defaults. Values must not change while a node runs. */
public interface CoreSettings {
    int MIN_CHUNK_BYTES = 4 << 10;
    int MAX_CHUNK_BYTES = 4 << 20;
    int MAX_STRIPE_WIDTH = 16;

    /** Returns the {@code host:port} addresses of the trackers. The list may include this node. */
    List<String> getSeeds();

    /** Returns the largest chunk size, a power of two. */
    default int getChunkBytes() {
        return 1 << 20;
    }

    /** Returns the largest append or read. Simulations with coarser chunks raise it. */
    default int getMaxRequestBytes() {
        return SpillService.MAX_REQUEST_BYTES;
    }

    /** Returns the largest number of data chunks that share a parity chunk; 1 is a mirror. */
    default int getStripeWidth() {
        return 8;
    }

    /** Returns the staging size: at least twice the sum of the chunk size and the largest append. */
    default long getStagingBytes() {
        return 128L << 20;
    }

    /** Returns the budget for fetched and prefetched bytes. */
    default long getReadBufferBytes() {
        return 128L << 20;
    }

    /** Returns the budget for chunks that this node has received as a holder and not yet stored. */
    default long getInboundBufferBytes() {
        return 64L << 20;
    }

    /** Returns the reads that may wait for a holder's buffers. It answers further ones with {@code BUSY}. */
    default int getMaxQueuedReads() {
        return 65_536;
    }

    /** Returns the heap that the metadata of files and chunks may take. */
    default long getMetadataBytes() {
        return 800L << 20;
    }

    /** Returns the link's rate, or the operator's cap if that is lower. */
    default long getLinkBytesPerSecond() {
        return 1_250_000_000L;
    }

    /** Returns the time in which the disks must be able to write all of the pool's unwritten bytes. */
    default Duration getBackingTime() {
        return Duration.ofSeconds(50);
    }

    /** Returns how long holders keep this node's chunks without a renewal. Renewals are nine times as frequent. */
    default Duration getLeaseDuration() {
        return Duration.ofSeconds(45);
    }

    /** Returns how long a holder is unreachable before its chunks are rebuilt elsewhere. */
    default Duration getRepairDelay() {
        return Duration.ofSeconds(10);
    }

    /** Returns the interval between capacity reports to the trackers. */
    default Duration getReportInterval() {
        return Duration.ofSeconds(1);
    }

    /** Returns how long a session whose process is not visible outlives its connection. With a lease, it is under 60 s. */
    default Duration getDetachedSessionTimeout() {
        return Duration.ofSeconds(12);
    }

    /** Returns the number of holders among which an owner places new chunks. */
    default int getWorkingSetSize() {
        return 48;
    }

    /** Returns whether chunks are compressed where that saves time. */
    default boolean isCompressionEnabled() {
        return true;
    }

    /** Returns whether a tier is used only when all nearer tiers are out of space. */
    default boolean isTierOrderStrict() {
        return false;
    }

    /** Returns the local and remote memory that one session may occupy; the rest goes to disk. */
    default long getSessionMemoryQuotaBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the same limit for all sessions of one Unix user on this node. */
    default long getUserMemoryQuotaBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the bytes that one session may store in all tiers together; further appends are refused. */
    default long getSessionTotalQuotaBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the same limit for all sessions of one Unix user on this node. */
    default long getUserTotalQuotaBytes() {
        return Long.MAX_VALUE;
    }

    default TenantPolicy getTenantPolicy(String tenant) {
        return TenantPolicy.DEFAULT;
    }

    /** Returns whether {@link #getTenantPolicy} has a limit for any tenant. */
    default boolean hasTenantLimits() {
        return false;
    }

    /** Returns the most bytes that one session may keep in its own files. */
    default long getShortCircuitBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the configured cap on the pool. */
    default long getMaxPoolBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the number of configured disk directories. */
    default int getDirectoryCount() {
        return 1;
    }
}

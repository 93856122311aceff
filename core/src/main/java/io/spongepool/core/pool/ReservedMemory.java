package io.spongepool.core.pool;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.Text;
import java.util.List;

/**
 * The memory that the operator has set aside for other nodes' chunks. They take no disk space, release budget or pool
 * memory, and only a move frees them. See journal/design/reserved-memory.md.
 */
public final class ReservedMemory {
    /** The time in which the link must carry the chunks, for a reclaim to end within 120 s. */
    public static final int MAX_TRANSFER_SECONDS = 100;

    /** Longer than a capacity sweep, like the backoff after a failed write to a disk. */
    private static final long FAILURE_BACKOFF_NANOS = 3 * Durations.SECOND;

    private final NodeContext context;
    private final MemoryStore store;
    private final ByteCounter usedBytes = new ByteCounter("reserved memory");
    private long sizeBytes;
    private long usableBytes;
    private long lendLimitBytes;
    private long repairReserveBytes;
    private long failureNanos = Durations.NEVER;
    /** Whether the store has had more pages than the limit ever since that fell. */
    private boolean shrinking;

    ReservedMemory(NodeContext context) {
        this.context = context;
        store = context.environment.reservedMemory();
        context.problems.addSource(this::listProblems);
    }

    /** Chunks above {@code sizeBytes} must leave. New ones are admitted up to {@code usableBytes}, which is not larger. */
    public void setSize(long sizeBytes, long usableBytes) {
        this.sizeBytes = sizeBytes;
        this.usableBytes = usableBytes;
    }

    /** Applies the operator's limit on all lent memory, and the last {@link #setSize}. */
    public void applyLendLimit(long bytes) {
        long newBytes = Math.min(sizeBytes, bytes);
        shrinking = (shrinking || newBytes < lendLimitBytes || usedBytes.get() > newBytes)
                && store.getResidentBytes() > newBytes;
        if (newBytes != lendLimitBytes || shrinking) {
            store.setResidentLimit(newBytes);
        }
        lendLimitBytes = newBytes;
    }

    /** Returns the part of the operator's limit {@code bytes} that is not left for the pool. */
    public long getShareOf(long bytes) {
        return Math.max(usedBytes.get(), Math.min(sizeBytes, bytes));
    }

    /** Returns the bytes up to which chunks are admitted. */
    public long getLimitBytes() {
        return Math.min(Math.min(usableBytes, getReclaimableBytes()), lendLimitBytes);
    }

    private long getReclaimableBytes() {
        return Durations.getBytesIn(MAX_TRANSFER_SECONDS * Durations.SECOND, context.settings.getLinkBytesPerSecond());
    }

    /** Returns the slots' bytes, including those of unfinished writes. */
    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns {@link #getUsedBytes} and, while the limit has fallen, the free pages that are not released yet. */
    public long getUnreleasedBytes() {
        return Math.max(usedBytes.get(), shrinking ? store.getResidentBytes() : 0);
    }

    /** Returns the bytes of the chunks that must move. */
    public long getExcessBytes() {
        return Math.max(0, usedBytes.get() - lendLimitBytes);
    }

    /** Returns the memory above the limit that the operating system does not have back yet. */
    public long getUnreturnedBytes() {
        return Math.max(0, getUnreleasedBytes() - lendLimitBytes);
    }

    /** Returns the room for new chunks. */
    public long getFreeBytes() {
        return Math.max(0, getRepairBytes() - repairReserveBytes);
    }

    /** Returns the room for repaired chunks. */
    public long getRepairBytes() {
        return context.getNanos() - failureNanos < FAILURE_BACKOFF_NANOS
                ? 0
                : Math.max(0, getLimitBytes() - usedBytes.get());
    }

    /** Returns whether only the repair reserve keeps out a new chunk. */
    public boolean isWithheld() {
        int chunkBytes = context.settings.getChunkBytes();
        return getFreeBytes() < chunkBytes && getRepairBytes() >= chunkBytes;
    }

    void setRepairReserve(long bytes) {
        repairReserveBytes = bytes;
    }

    /** Counts memory from the start of its write until it is freed. */
    public void chargeBytes(long delta) {
        usedBytes.add(delta);
    }

    /** Suspends admission after the tmpfs has refused a slot. */
    public void recordFailure() {
        failureNanos = context.getNanos();
    }

    /** The usable part follows the other users of the tmpfs and of the memory, so a small shortage is not reported. */
    private List<Problem> listProblems() {
        long limitBytes = Math.min(usableBytes, getReclaimableBytes());
        if (limitBytes >= sizeBytes - sizeBytes / 8) {
            return List.of();
        }
        String cause = limitBytes < usableBytes
                ? "a reclaim must move them in " + MAX_TRANSFER_SECONDS
                        + " s, and the link's detected or default rate is "
                        + Text.formatMebibytes(context.settings.getLinkBytesPerSecond())
                        + "/s; set network.link-rate if the link is faster"
                : "other programs have the rest of the memory, or of the tmpfs of memory.directory";
        return List.of(Problem.createWarning(
                "Reserved memory missing",
                "Only " + Text.formatMebibytes(limitBytes) + " of the " + Text.formatMebibytes(sizeBytes)
                        + " in memory.reserved are usable, because " + cause));
    }
}

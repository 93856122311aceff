package io.spongepool.core.holder;

import io.spongepool.core.common.Durations;
import io.spongepool.core.message.Priority;
import java.util.HashMap;
import java.util.Map;

/**
 * Ranks the owners that write to this holder or wait to, and derives the priority below which sessions should wait. The
 * more congested the disks are, the fewer owners are admitted. An owner that stalls or dies lets the congestion fall, so
 * it delays nobody. See journal/design/task-order.md and journal/design/least-slack.md.
 */
final class WriterRanking {
    private static final long WRITER_EXPIRY_NANOS = Durations.SECOND;

    /** At the end of a peak, the owners that are admitted at the limit on unwritten bytes. */
    private static final int FINAL_MIN_ADMITTED_COUNT = 3;

    /** At the end of a peak, the fall in congestion that admits one more owner. */
    private static final int FINAL_PERCENT_PER_OWNER = 6;

    private record Rank(long priority, long updateNanos) {}

    /** Without the owners that wait, a small fall in congestion would admit all of them instead of the next one. */
    private final Map<Long, Rank> ranksByOwner = new HashMap<>();

    private final Map<Long, Long> lastPutNanosByOwner = new HashMap<>();

    /** Ascending, as of the last {@link #update}. */
    private long[] priorities = {};

    void recordPut(long ownerId, long priority, long nowNanos) {
        lastPutNanosByOwner.put(ownerId, nowNanos);
        recordPriority(ownerId, priority, nowNanos);
    }

    void recordPriority(long ownerId, long priority, long nowNanos) {
        ranksByOwner.put(ownerId, new Rank(Math.min(priority, Priority.URGENT), nowNanos));
    }

    void update(long nowNanos) {
        lastPutNanosByOwner.values().removeIf(putNanos -> nowNanos - putNanos > WRITER_EXPIRY_NANOS);
        ranksByOwner.values().removeIf(rank -> nowNanos - rank.updateNanos() > WRITER_EXPIRY_NANOS);
        priorities = ranksByOwner.values().stream()
                .mapToLong(Rank::priority)
                .sorted()
                .toArray();
    }

    /** Returns the number of owners with a recent put. */
    int getWriterCount() {
        return lastPutNanosByOwner.size();
    }

    /** Admits the first owner at any congestion, two below 50%, and ten below 10%. */
    long getMinPriority(int congestionPercent) {
        return congestionPercent <= 0 ? Priority.LOWEST : getPriorityAtRank(99 / congestionPercent);
    }

    /**
     * Admits more owners than {@link #getMinPriority}, so that the limit on unwritten bytes fills. Bytes that are unwritten
     * at the end of a peak delay no task. Before that, the additional writers would keep more bytes alive.
     */
    long getFinalMinPriority(int congestionPercent) {
        return congestionPercent <= 0
                ? Priority.LOWEST
                : getPriorityAtRank(FINAL_MIN_ADMITTED_COUNT + (100 - congestionPercent) / FINAL_PERCENT_PER_OWNER);
    }

    private long getPriorityAtRank(int rank) {
        int admittedCount = Math.max(1, rank);
        return admittedCount > priorities.length ? Priority.LOWEST : priorities[priorities.length - admittedCount];
    }
}

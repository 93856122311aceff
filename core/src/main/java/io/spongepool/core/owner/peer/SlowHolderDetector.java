package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the holders whose links or cores are far slower than the others'. They answer probes promptly, yet delay every
 * stripe. Puts and reads then avoid them as they avoid a dead holder. See journal/design/slow-holders.md.
 */
final class SlowHolderDetector {
    private static final long MIN_EXCESS_NANOS = 150 * Durations.MILLISECOND;
    private static final int SLOW_FACTOR = 2;
    private static final int MIN_MEASURED_COUNT = 3;

    /** At most one holder in this many counts as slow, and always one may. With more, the cause is common to them. */
    private static final int MAX_SLOW_DIVISOR = 4;

    private SlowHolderDetector() {}

    static void penalizeSlowHolders(Collection<RemoteHolder> holders, long nowNanos) {
        List<TransferSpeed> measured = new ArrayList<>();
        int slowCount = 0;
        for (RemoteHolder holder : holders) {
            TransferSpeed speed = holder.getHealth().getTransferSpeed();
            if (speed.isSlow(nowNanos)) {
                slowCount++;
            } else if (speed.hasRecentSample(nowNanos)) {
                measured.add(speed);
            }
        }

        measured.sort(Comparator.comparingLong(TransferSpeed::getLatencyNanos).reversed());
        long limitNanos = getLimitNanos(measured);
        long serviceLimitNanos = getServiceLimitNanos(measured);
        int maxSlowCount = Math.max(1, (measured.size() + slowCount) / MAX_SLOW_DIVISOR);
        for (TransferSpeed speed : measured) {
            if (speed.checkLatency(limitNanos, serviceLimitNanos)
                    && slowCount < maxSlowCount
                    && isBottleneck(speed, measured)) {
                slowCount++;
                speed.startPenalty(nowNanos);
            }
        }
    }

    /**
     * Marks the holders whose disks need over {@code maxReadNanos} to read what a reclaim has evicted. Every merge would wait for
     * those disks, whereas rebuilds spread the same bytes over the disks of all parities.
     */
    static void markReclaimedHolders(Collection<RemoteHolder> holders, long maxReadNanos) {
        List<RemoteHolder> reclaimedHolders = new ArrayList<>();
        int usedCount = 0;
        for (RemoteHolder holder : holders) {
            holder.setReclaimed(false);
            if (holder.getLease().getCopies().isEmpty()) {
                holder.getEvictions().clear();
                continue;
            }
            usedCount++;
            if (holder.getEvictions().getReadNanos(holder.getLoad()) > maxReadNanos) {
                reclaimedHolders.add(holder);
            }
        }
        if (reclaimedHolders.size() <= usedCount / MAX_SLOW_DIVISOR) {
            reclaimedHolders.forEach(holder -> holder.setReclaimed(true));
        }
    }

    /**
     * Rules out this node's own link. If that has just become slow, the other holders' earlier samples say nothing. And it delays
     * most the holders with the most transfers in flight, which then have the highest rates.
     */
    private static boolean isBottleneck(TransferSpeed speed, List<TransferSpeed> sortedSpeeds) {
        List<TransferSpeed> concurrent = sortedSpeeds.stream()
                .filter(other -> other.isConcurrentWith(speed))
                .toList();
        return speed.getLatencyNanos() > getLimitNanos(concurrent)
                && speed.getServiceNanos() > getServiceLimitNanos(concurrent);
    }

    private static long getServiceLimitNanos(List<TransferSpeed> speeds) {
        long[] serviceNanos = speeds.stream()
                .mapToLong(TransferSpeed::getServiceNanos)
                .sorted()
                .toArray();
        return speeds.isEmpty() ? Long.MAX_VALUE : SLOW_FACTOR * serviceNanos[serviceNanos.length / 2];
    }

    private static long getLimitNanos(List<TransferSpeed> sortedSpeeds) {
        return sortedSpeeds.size() < MIN_MEASURED_COUNT
                ? Long.MAX_VALUE
                : MIN_EXCESS_NANOS
                        + SLOW_FACTOR
                                * sortedSpeeds.get(sortedSpeeds.size() / 2).getLatencyNanos();
    }
}

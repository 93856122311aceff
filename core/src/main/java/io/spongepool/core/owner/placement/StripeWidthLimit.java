package io.spongepool.core.owner.placement;

import io.spongepool.core.owner.peer.RemoteHolder;
import java.util.Arrays;
import java.util.List;

/**
 * Narrows stripes that would wait for slow disks. A stripe's members are on different holders, so with few fast disks
 * each wide stripe needs a slow one. See journal/design/poor-disks.md.
 */
final class StripeWidthLimit {
    /** Measured rates vary, and a narrow stripe has more parity for the link and the memory too. */
    private static final double MIN_RATE_GAIN = 1.5;

    private StripeWidthLimit() {}

    /** Returns the member count, up to {@code maxCount}, for stripes over {@code holders}. */
    static int getMemberCount(List<RemoteHolder> holders, int maxCount) {
        long maxRate = 0;
        for (RemoteHolder holder : holders) {
            maxRate = Math.max(maxRate, holder.getLoad().diskBytesPerSecond());
        }
        long[] rates = new long[holders.size()];
        for (int index = 0; index < rates.length; index++) {
            RemoteHolder holder = holders.get(index);
            // A holder that is not congested takes a chunk without waiting for its disks.
            rates[index] = holder.isCongested() ? holder.getLoad().diskBytesPerSecond() : maxRate;
        }
        return getMemberCount(rates, maxCount);
    }

    /** Returns the member count for holders that store {@code bytesPerSecond} each. Sorts that array. */
    static int getMemberCount(long[] bytesPerSecond, int maxCount) {
        Arrays.sort(bytesPerSecond);
        int widestCount = Math.min(maxCount, bytesPerSecond.length);
        int bestCount = maxCount;
        double bestRate = widestCount < 2 ? 0 : MIN_RATE_GAIN * getDataRate(bytesPerSecond, widestCount);
        for (int count = widestCount - 1; count >= 2; count--) {
            double rate = getDataRate(bytesPerSecond, count);
            if (rate > bestRate) {
                bestRate = rate;
                bestCount = count;
            }
        }
        return bestCount;
    }

    /** Each of the fastest holders can take only one member of a stripe, and the other holders share the rest. */
    private static double getDataRate(long[] ascendingRates, int memberCount) {
        double rateSum = 0;
        double memberRate = Double.MAX_VALUE;
        for (int index = 0; index < ascendingRates.length; index++) {
            rateSum += (double) ascendingRates[index];
            int sharedCount = memberCount - (ascendingRates.length - 1 - index);
            if (sharedCount > 0) {
                memberRate = Math.min(memberRate, rateSum / sharedCount);
            }
        }
        return memberRate * (memberCount - 1);
    }
}

package io.spongepool.core.common;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Random choice in proportion to positive weights. */
public final class WeightedDraw {
    private WeightedDraw() {}

    public static <T> T draw(RandomGenerator random, List<T> candidates, ToLongFunction<T> weight) {
        double total = 0;
        for (T candidate : candidates) {
            total += (double) weight.applyAsLong(candidate);
        }
        double remaining = random.nextDouble() * total;
        for (T candidate : candidates) {
            remaining -= (double) weight.applyAsLong(candidate);
            if (remaining < 0) {
                return candidate;
            }
        }
        return candidates.get(0);
    }
}

package io.spongepool.bench.scenario;

import io.spongepool.node.config.Units;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * A constant {@code A}, a uniform range {@code A..B}, or a harmonic series: {@code B/i}, or {@code A..B/i} from B down
 * to A.
 */
public record Distribution(long first, long last, boolean harmonic) {
    static Distribution parse(String text, ToLongFunction<String> parser) {
        boolean harmonic = text.endsWith("/i");
        String[] bounds = text.substring(0, text.length() - (harmonic ? 2 : 0)).split("\\.\\.", 2);
        return new Distribution(
                parser.applyAsLong(bounds[0].strip()), parser.applyAsLong(bounds[bounds.length - 1].strip()), harmonic);
    }

    static Distribution parsePositiveSize(String text) {
        Distribution sizes = parse(text, Units::parseSize);
        if (Math.min(sizes.first, sizes.last) < 1) {
            throw new IllegalArgumentException("expected at least 1 byte");
        }
        return sizes;
    }

    /** Returns the value of member {@code index} of {@code count}. */
    public long getValue(int index, int count) {
        return harmonic
                ? Math.max(1, first == last ? first / (index + 1) : first + (last - first) / (index + 1))
                : first + (long) ((double) (last - first) * index / Math.max(1, count - 1));
    }

    public long drawValue(RandomGenerator random) {
        return first == last && !harmonic ? first : getValue(random.nextInt(1000), 1000);
    }
}

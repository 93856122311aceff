package io.spongepool.node.config;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sizes, rates and durations. Malformed text causes an {@link IllegalArgumentException}. */
public final class Units {
    private static final String PREFIXES = "kmgtp";
    private static final String NUMBER = "\\h*(\\d{1,20}(?:\\.\\d{1,20})?|\\.\\d{1,20})\\h*";
    private static final String BYTE_UNIT = "(?:([kmgtp])i?)?(?:b|bytes?)?";
    private static final Pattern SIZE = compileQuantity(BYTE_UNIT);
    private static final Pattern BYTE_RATE = compileQuantity(BYTE_UNIT + "(?:/s|/sec|ps)?");
    private static final Pattern BIT_RATE = compileQuantity("([kmgt])?(?:bits?(?:/s|/sec)?|(?-i:b)(?:/s|/sec|ps))");

    /** {@code 10 Gb} is how links are named, and {@code 150mb} how Hadoop's sizes are written. */
    private static final Pattern AMBIGUOUS_RATE = compileQuantity("[kmgt](?-i:b)");

    private static final Pattern DURATION = compileQuantity("([a-z]+)");

    private Units() {}

    /** Returns a byte count. As in Hadoop and the JVM, {@code 4g} and {@code 4 GB} both mean {@code 4 GiB}. */
    public static long parseSize(String text) {
        return applyPrefix(matchQuantity(SIZE, text, "a size such as 512 MiB or 4g"), 1024);
    }

    /** Returns bytes per second. Prefixes of bytes are binary and prefixes of bits are decimal. */
    public static long parseRate(String text) {
        if (AMBIGUOUS_RATE.matcher(text).matches()) {
            throw createAmbiguityError(text);
        }
        Matcher bitRate = BIT_RATE.matcher(text);
        return bitRate.matches()
                ? applyPrefix(bitRate, 1000) / Byte.SIZE
                : applyPrefix(matchQuantity(BYTE_RATE, text, "a rate such as 150 MiB/s or 10 Gbit/s"), 1024);
    }

    /** Returns a duration. The unit is required, because a bare number could mean seconds or milliseconds. */
    public static Duration parseDuration(String text) {
        String expected = "a duration such as 500 ms, 45 s, 2 min or 1 h";
        Matcher matcher = matchQuantity(DURATION, text, expected);
        Duration unit = switch (matcher.group(2).toLowerCase(Locale.ROOT)) {
            case "ms", "millisecond", "milliseconds" -> Duration.ofMillis(1);
            case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
            case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
            case "h", "hour", "hours" -> Duration.ofHours(1);
            default -> throw createSyntaxError(text, expected);
        };
        return Duration.ofNanos(scaleNumber(matcher, BigDecimal.valueOf(unit.toNanos())));
    }

    /** Formats a byte count with at most one decimal, such as {@code 1.5 GiB}. */
    public static String formatSize(long bytes) {
        int exponent = Math.min(PREFIXES.length(), (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10);
        if (bytes < 1024) {
            return bytes + " B";
        }
        BigDecimal value =
                BigDecimal.valueOf(bytes).divide(BigDecimal.valueOf(1L << (10 * exponent)), 1, RoundingMode.HALF_UP);
        return value.stripTrailingZeros().toPlainString() + " " + Character.toUpperCase(PREFIXES.charAt(exponent - 1))
                + "iB";
    }

    static IllegalArgumentException createSyntaxError(String text, String expected) {
        return new IllegalArgumentException("'" + text + "' is not " + expected);
    }

    static IllegalArgumentException createAmbiguityError(String rateText) {
        return new IllegalArgumentException(
                "'" + rateText + "' could mean bits or bytes; write 10 Gbit/s or 150 MiB/s");
    }

    private static Pattern compileQuantity(String unit) {
        return Pattern.compile(NUMBER + unit + "\\h*", Pattern.CASE_INSENSITIVE);
    }

    private static Matcher matchQuantity(Pattern pattern, String text, String expected) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw createSyntaxError(text, expected);
        }
        return matcher;
    }

    private static long applyPrefix(Matcher matcher, int base) {
        String prefix = matcher.group(2);
        int exponent = prefix == null ? 0 : PREFIXES.indexOf(prefix.toLowerCase(Locale.ROOT)) + 1;
        return scaleNumber(matcher, BigDecimal.valueOf(base).pow(exponent));
    }

    private static long scaleNumber(Matcher matcher, BigDecimal factor) {
        BigDecimal product = new BigDecimal(matcher.group(1)).multiply(factor);
        if (product.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException("'" + matcher.group() + "' is too large");
        }
        return product.longValue();
    }
}

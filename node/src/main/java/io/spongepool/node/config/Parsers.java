package io.spongepool.node.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value types of settings, with their range checks. */
public final class Parsers {
    static final int MAX_PORT = 65_535;
    private static final int MAX_NAME_LENGTH = 200;
    private static final String HOST = "[A-Za-z0-9_][A-Za-z0-9._-]{0,199}|\\[[0-9A-Fa-f:.]{2,45}]";
    private static final Pattern ADDRESS = Pattern.compile("(?:" + HOST + ")(?::(\\d+))?");

    private Parsers() {}

    static Function<String, Long> createSizeParser(long minBytes, long maxBytes) {
        return text -> checkRange(text, Units.parseSize(text), minBytes, maxBytes, Units::formatSize);
    }

    static Function<String, Integer> createIntegerParser(int min, int max) {
        return text -> {
            if (!text.matches("-?\\d{1,9}")) {
                throw Units.createSyntaxError(text, "an integer from " + min + " to " + max);
            }
            return checkRange(text, Integer.parseInt(text), min, max, String::valueOf);
        };
    }

    static Function<String, Duration> createDurationParser(Duration min) {
        return text -> checkRange(
                text, Units.parseDuration(text), min, Duration.ofHours(24), limit -> limit.toMillis() / 1000.0 + " s");
    }

    static <T> Function<String, List<T>> createListParser(Function<String, T> elementParser, int maxCount) {
        return text -> {
            List<T> elements = new ArrayList<>();
            for (String part : text.split(",", -1)) {
                if (part.isBlank()) {
                    continue;
                }
                T element = elementParser.apply(part.strip());
                if (elements.contains(element)) {
                    throw new IllegalArgumentException("'" + element + "' is listed twice");
                }
                if (elements.size() == maxCount) {
                    throw new IllegalArgumentException("the list has more than " + maxCount + " entries");
                }
                elements.add(element);
            }
            return List.copyOf(elements);
        };
    }

    static long parseRate(String text) {
        // "10g" could be a 10 Gbit/s link or 10 GiB/s, which is 8.6 times as much.
        if (text.matches("(?i)[\\d.]+\\h*[kmgt]")) {
            throw Units.createAmbiguityError(text);
        }
        return checkRange(text, Units.parseRate(text), 64L << 10, 1L << 40, limit -> Units.formatSize(limit) + "/s");
    }

    public static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> throw Units.createSyntaxError(text, "true or false");
        };
    }

    static Path parsePath(String text) {
        Path path = Path.of(text);
        if (!path.isAbsolute()) {
            throw Units.createSyntaxError(text, "an absolute path");
        }
        return path.normalize();
    }

    static String parseName(String text) {
        if (!text.matches("\\p{Graph}{1," + MAX_NAME_LENGTH + "}")) {
            throw Units.createSyntaxError(
                    text, "a name of 1 to " + MAX_NAME_LENGTH + " ASCII characters without spaces");
        }
        return text;
    }

    /** A placeholder in a fleet's file would put all its nodes on one machine, where they hold no chunks for each other. */
    static String parseMachineId(String text) {
        if (text.equalsIgnoreCase(Setting.NONE) || text.contains("$")) {
            throw Units.createSyntaxError(text, "a name of one machine; write auto to use the host name");
        }
        return parseName(text);
    }

    static String parseSeed(String text) {
        if (text.equalsIgnoreCase(Setting.AUTO)) {
            throw Units.createSyntaxError(text, "a host; list the seeds, or write none for a node that works alone");
        }
        return parseAddress(text);
    }

    static String parseHost(String text) {
        if (!text.matches(HOST)) {
            throw Units.createSyntaxError(text, "a host name, an IPv4 address or an IPv6 address in brackets");
        }
        return text;
    }

    static String parseAddress(String text) {
        Matcher matcher = ADDRESS.matcher(text);
        if (!matcher.matches()) {
            throw Units.createSyntaxError(text, "host or host:port");
        }
        return matcher.group(1) == null
                ? text
                : text.substring(0, matcher.start(1))
                        + createIntegerParser(1, MAX_PORT).apply(matcher.group(1));
    }

    private static <T extends Comparable<T>> T checkRange(
            String text, T value, T min, T max, Function<T, String> formatter) {
        if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
            throw Units.createSyntaxError(text, "between " + formatter.apply(min) + " and " + formatter.apply(max));
        }
        return value;
    }
}

package io.spongepool.node.config;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a properties file and reports all of its unknown, duplicate and malformed settings at once. */
public final class ConfigFile {
    private static final int MAX_REPORTED_ERRORS = 10;
    private static final double MIN_SUGGESTION_SIMILARITY = 0.5;

    private final Map<String, String> values = new LinkedHashMap<>();
    private final List<String> errors = new ArrayList<>();

    private ConfigFile() {}

    /** Returns the text of each setting in {@code file}, by key. Every value parses. */
    static Map<String, String> readValues(Path file) throws IOException {
        try {
            return parseValues(file.toString(), PropertiesFile.readText(file));
        } catch (NoSuchFileException e) {
            throw new ConfigException(file + " does not exist; create it with 'spongepool init'", e);
        }
    }

    /** Like {@link #readValues}. Errors start with {@code sourceName}. */
    public static Map<String, String> parseValues(String sourceName, String text) throws IOException {
        ConfigFile result = new ConfigFile();
        try {
            PropertiesFile.parseEntries(
                    PropertiesFile.removeComments(text),
                    (key, value) -> result.addValue(key, PropertiesFile.normalizeValue(value)));
        } catch (IllegalArgumentException e) {
            result.errors.add(String.valueOf(e.getMessage()));
        }
        if (!result.errors.isEmpty()) {
            throw new ConfigException(result.errors.stream()
                    .limit(MAX_REPORTED_ERRORS)
                    .map(error -> sourceName + ": " + error)
                    .collect(Collectors.joining("\n")));
        }
        return result.values;
    }

    private void addValue(String key, String text) {
        Setting<?> setting = Settings.listAll().stream()
                .filter(candidate -> candidate.key().equals(key))
                .findAny()
                .orElse(null);
        if (setting == null) {
            errors.add("unknown setting '" + key + "'" + (errors.size() < MAX_REPORTED_ERRORS ? suggestKey(key) : ""));
            return;
        }
        String previous = values.put(key, text);
        if (previous != null) {
            errors.add(key + " is set twice, to '" + previous + "' and to '" + text + "'");
        }
        try {
            if (!setting.isUnset(text)) {
                var unused = setting.parser().apply(text);
            }
        } catch (IllegalArgumentException e) {
            errors.add(key + ": " + e.getMessage());
        }
    }

    private static String suggestKey(String key) {
        return Settings.listAll().stream()
                .map(Setting::key)
                .filter(candidate -> computeSimilarity(key, candidate) >= MIN_SUGGESTION_SIMILARITY)
                .max(Comparator.comparingDouble(candidate -> computeSimilarity(key, candidate)))
                .map(candidate -> "; did you mean " + candidate + "?")
                .orElse("");
    }

    /** Returns the Dice coefficient of the two keys' bigrams. */
    private static double computeSimilarity(String left, String right) {
        Set<String> leftBigrams = listBigrams(left.toLowerCase(Locale.ROOT));
        Set<String> rightBigrams = listBigrams(right);
        return 2.0
                * leftBigrams.stream().filter(rightBigrams::contains).count()
                / (leftBigrams.size() + rightBigrams.size());
    }

    private static Set<String> listBigrams(String text) {
        return IntStream.range(1, text.length())
                .mapToObj(index -> text.substring(index - 1, index + 1))
                .collect(Collectors.toSet());
    }
}

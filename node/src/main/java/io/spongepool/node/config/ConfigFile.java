package io.spongepool.node.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a properties file and reports all of its unknown, duplicate and malformed settings at once. */
public final class ConfigFile {
    private static final int MAX_FILE_BYTES = 64 << 10;
    private static final int MAX_REPORTED_ERRORS = 10;
    private static final double MIN_SUGGESTION_SIMILARITY = 0.5;

    private final Map<String, String> values = new LinkedHashMap<>();
    private final List<String> errors = new ArrayList<>();

    private ConfigFile() {}

    /** Returns the text of each setting in {@code file}, by key. Every value parses. */
    static Map<String, String> readValues(Path file) throws IOException {
        return parseValues(file.toString(), readText(file));
    }

    /** Like {@link #readValues}. Errors start with {@code sourceName}. */
    public static Map<String, String> parseValues(String sourceName, String text) throws IOException {
        ConfigFile result = new ConfigFile();
        // Properties itself would silently keep the last of two values.
        Properties parser = new Properties() {
            @Override
            public synchronized Object put(Object key, Object value) {
                result.addValue((String) key, normalizeValue((String) value));
                return value;
            }
        };
        try {
            parser.load(new StringReader(text));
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

    private static String readText(Path file) throws ConfigException {
        byte[] bytes;
        try (InputStream input = Files.newInputStream(file)) {
            bytes = input.readNBytes(MAX_FILE_BYTES + 1);
        } catch (NoSuchFileException e) {
            throw new ConfigException(file + " does not exist; create it with 'spongepool init'", e);
        } catch (IOException e) {
            throw new ConfigException("Cannot read " + file + ": " + e, e);
        }
        if (bytes.length > MAX_FILE_BYTES) {
            throw new ConfigException(file + " is larger than the limit of " + Units.formatSize(MAX_FILE_BYTES));
        }
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString()
                    .replace("\uFEFF", "")
                    .replace('\u00A0', ' ');
        } catch (CharacterCodingException e) {
            throw new ConfigException(file + " is not UTF-8 text; save it as UTF-8", e);
        }
    }

    /** Removes a trailing comment and enclosing quotes, which would otherwise become part of a path. */
    private static String normalizeValue(String value) {
        return value.replaceFirst("(^|\\h)#.*", "").strip().replaceFirst("^([\"'])(.*)\\1$", "$2");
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
                .filter(candidate -> getSimilarity(key, candidate) >= MIN_SUGGESTION_SIMILARITY)
                .max(Comparator.comparingDouble(candidate -> getSimilarity(key, candidate)))
                .map(candidate -> "; did you mean " + candidate + "?")
                .orElse("");
    }

    /** Returns the Dice coefficient of the two keys' bigrams. */
    private static double getSimilarity(String left, String right) {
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

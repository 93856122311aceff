package io.spongepool.bench.scenario;

import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.Parsers;
import io.spongepool.node.config.PropertiesFile;
import io.spongepool.node.config.Units;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The keys of a scenario file. It records which were read, so that a misspelled one is an error. */
public final class ScenarioProperties {
    private final Map<String, String> values;
    private final Set<String> usedKeys = new HashSet<>();

    private ScenarioProperties(Map<String, String> values) {
        this.values = values;
    }

    /** Loads a file or a built-in scenario, on top of the one that its {@code extends} key names. */
    public static ScenarioProperties load(String nameOrFile, Map<String, String> overrides) throws IOException {
        Map<String, String> normalizedOverrides = new TreeMap<>();
        overrides.forEach((key, text) -> normalizedOverrides.put(key.strip(), normalizeValue(key.strip(), text)));
        Map<String, String> values = new TreeMap<>(normalizedOverrides);
        Set<String> visited = new HashSet<>();
        for (String source = nameOrFile; source != null; source = values.remove("extends")) {
            if (!visited.add(source)) {
                throw new IllegalArgumentException("Scenario " + source + " extends itself");
            }
            // An override also replaces the variants' values of its key.
            readValues(source)
                    .forEach((key, value) -> values.putIfAbsent(
                            key,
                            key.startsWith("variant.")
                                    ? normalizedOverrides.getOrDefault(
                                            key.replaceFirst("variant\\.[^.]*\\.", ""), value)
                                    : value));
        }
        ScenarioProperties properties = new ScenarioProperties(values);
        properties.generateShapes(normalizedOverrides.keySet());
        return properties;
    }

    /** Replaces the keys {@code shapes.*} with one variant for each seed. */
    private void generateShapes(Set<String> overriddenKeys) {
        int firstSeed = getCount("shapes.seed", 1, 0, 1_000_000_000);
        int count = getCount("shapes.count", 0, 0, 1000);
        values.keySet().removeAll(usedKeys);
        IntStream.range(firstSeed, firstSeed + count)
                .forEach(seed -> ShapeGenerator.generateKeys(seed).forEach((key, value) -> {
                    if (!overriddenKeys.contains(key)) {
                        values.put("variant.seed-" + seed + "." + key, value);
                    }
                }));
    }

    /** Removes the task groups whose names do not match one of {@code patterns}, in which {@code *} is any text. */
    void selectTaskGroups(List<String> patterns) {
        List<String> groups = listGroups("tasks.");
        List<String> removed = groups.stream()
                .filter(group -> patterns.stream()
                        .noneMatch(
                                pattern -> group.matches(Pattern.quote(pattern).replace("*", "\\E.*\\Q"))))
                .toList();
        if (removed.size() == groups.size()) {
            throw new IllegalArgumentException("--tasks must match one of " + groups);
        }
        removed.forEach(group -> values.keySet().removeIf(key -> key.startsWith("tasks." + group + ".")));
    }

    /** Returns the keys as the text of a scenario file. */
    public String formatText() {
        return LocalNode.formatSettings(values);
    }

    /** Returns {@code sharedKey} if only that is set, so that it is the default of {@code key} in all groups. */
    String resolveKey(String key, String sharedKey) {
        usedKeys.add(sharedKey);
        return values.containsKey(key) || !values.containsKey(sharedKey) ? key : sharedKey;
    }

    /** Returns the keys of each variant by its name, or those of one variant named {@code default}. */
    public Map<String, ScenarioProperties> expandVariants() {
        Map<String, ScenarioProperties> variants = new LinkedHashMap<>();
        for (String name : listGroups("variant.")) {
            Map<String, String> merged = new TreeMap<>(values);
            merged.keySet().removeIf(key -> key.startsWith("variant."));
            merged.putAll(getSection("variant." + name + "."));
            variants.put(name, new ScenarioProperties(merged));
        }
        return variants.isEmpty() ? Map.of("default", this) : variants;
    }

    /** Returns each NAME of the keys {@code prefix + NAME + ".key"}. */
    List<String> listGroups(String prefix) {
        return values.keySet().stream()
                .filter(key -> key.startsWith(prefix) && key.indexOf('.', prefix.length()) > 0)
                .map(key -> key.substring(prefix.length(), key.indexOf('.', prefix.length())))
                .distinct()
                .toList();
    }

    Map<String, String> getSection(String prefix) {
        Map<String, String> section = new TreeMap<>();
        values.forEach((key, value) -> {
            if (key.startsWith(prefix)) {
                usedKeys.add(key);
                section.put(key.substring(prefix.length()), value);
            }
        });
        return section;
    }

    <T> T parseValue(String key, String defaultValue, Function<String, T> parser) {
        usedKeys.add(key);
        String value = values.getOrDefault(key, defaultValue);
        try {
            return parser.apply(value);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "Invalid value '" + value + "' of scenario key " + key + ": " + e.getMessage(), e);
        }
    }

    String getText(String key, String defaultValue) {
        return parseValue(key, defaultValue, Function.identity());
    }

    int getCount(String key, int defaultValue, int min, int max) {
        return parseValue(key, String.valueOf(defaultValue), text -> {
            if (!text.matches("[+-]?\\d+")) {
                throw new IllegalArgumentException("expected an integer from " + min + " to " + max);
            }
            return (int) checkRange(Double.parseDouble(text), min, max);
        });
    }

    long getSize(String key, String defaultValue, long maxBytes) {
        return parseValue(key, defaultValue, text -> (long) checkRange((double) Units.parseSize(text), 0, maxBytes));
    }

    double getFraction(String key, double defaultValue) {
        return parseValue(key, String.valueOf(defaultValue), text -> checkRange(Double.parseDouble(text), 0, 1));
    }

    boolean getFlag(String key, boolean defaultValue) {
        return parseValue(key, String.valueOf(defaultValue), Parsers::parseBoolean);
    }

    static <T> T parseChoice(String text, List<T> choices) {
        return choices.stream()
                .filter(choice -> choice.toString().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "expected one of " + choices.toString().toLowerCase(Locale.ROOT)));
    }

    void rejectUnusedKeys() {
        List<String> unused =
                values.keySet().stream().filter(key -> !usedKeys.contains(key)).toList();
        if (!unused.isEmpty()) {
            throw new IllegalArgumentException("Unknown scenario keys: " + unused);
        }
    }

    private static double checkRange(double value, long min, long max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException("expected a number from " + min + " to " + max);
        }
        return value;
    }

    private static String normalizeValue(String key, String text) {
        return isCommand(key) ? text.strip() : PropertiesFile.normalizeValue(text);
    }

    /** Quotes and comments in a command are for bash to interpret. */
    private static boolean isCommand(String key) {
        return key.endsWith("job.prepare") || key.endsWith("job.command");
    }

    private static Map<String, String> readValues(String source) throws IOException {
        Map<String, String> values = new TreeMap<>();
        String content = readText(source);
        PropertiesFile.parseEntries(content, (key, text) -> {
            if (values.put(key, normalizeValue(key, text)) != null) {
                throw new IllegalArgumentException(source + ": scenario key " + key + " is set twice");
            }
        });
        PropertiesFile.parseEntries(PropertiesFile.removeComments(content), (key, text) -> {
            if (!isCommand(key)) {
                values.put(key, normalizeValue(key, text));
            }
        });
        if (Files.isRegularFile(Path.of(source))) {
            values.computeIfPresent("extends", (key, parent) -> {
                Path parentFile = Path.of(source).resolveSibling(parent).normalize();
                return Files.isRegularFile(parentFile) ? parentFile.toString() : parent;
            });
        }
        return values;
    }

    private static String readText(String source) throws IOException {
        if (Files.isRegularFile(Path.of(source))) {
            try {
                return PropertiesFile.readText(Path.of(source));
            } catch (ConfigException e) {
                throw new IllegalArgumentException(e.getMessage(), e);
            }
        }
        try (InputStream input = ScenarioProperties.class.getResourceAsStream("/scenarios/" + source + ".properties")) {
            if (input == null) {
                throw new IllegalArgumentException(
                        "'" + source + "' is neither a file nor a built-in scenario; see docs/benchmarks.md");
            }
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}

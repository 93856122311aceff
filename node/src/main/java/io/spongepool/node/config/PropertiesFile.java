package io.spongepool.node.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** The syntax that configuration and scenario files share. */
public final class PropertiesFile {
    private static final int MAX_FILE_BYTES = 64 << 10;
    private static final Pattern CONTINUATION = Pattern.compile("(?<!\\\\)(?:\\\\\\\\)*+\\\\$");

    /** Group 1 precedes the comment: nothing, a space, or the key and its separator. */
    private static final Pattern COMMENT = Pattern.compile("(^\\h*+[\\w.-]++\\h*+[=:]|^|\\h)#.*");

    private PropertiesFile() {}

    public static String readText(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new ConfigException(file + " is a directory; expected a properties file");
        }
        byte[] bytes;
        try (InputStream input = Files.newInputStream(file)) {
            bytes = input.readNBytes(MAX_FILE_BYTES + 1);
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

    /** Ends each comment with its line, where {@link Properties} would join it with the rest of a continued value. */
    public static String removeComments(String text) {
        StringBuilder result = new StringBuilder();
        boolean inValue = false;
        for (String line : text.lines().toList()) {
            if (!inValue && line.stripLeading().matches("[#!].*")) {
                continue;
            }
            inValue = CONTINUATION.matcher(line).find();
            result.append(COMMENT.matcher(line).replaceFirst(inValue ? "$1\\\\" : "$1"))
                    .append('\n');
        }
        return result.toString();
    }

    /** Passes each key and value to {@code action}, including the repeated keys that {@link Properties} would drop. */
    public static void parseEntries(String text, BiConsumer<String, String> action) throws IOException {
        new Properties() {
            @Override
            public synchronized Object put(Object key, Object value) {
                action.accept((String) key, (String) value);
                return value;
            }
        }.load(new StringReader(text));
    }

    /** Removes a trailing comment and enclosing quotes, which would otherwise become part of a path. */
    public static String normalizeValue(String value) {
        return value.replaceFirst("(^|\\h)#.*", "").strip().replaceFirst("^([\"'])(.*)\\1$", "$2");
    }
}

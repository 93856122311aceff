package io.spongepool.node.config;

import java.util.function.Function;

/**
 * One row of the settings table.
 *
 * @param defaultText the default as an operator would write it; {@code auto} and {@code none} mean "no value"
 * @param parser throws {@link IllegalArgumentException} for a malformed or out-of-range value
 */
public record Setting<T>(String key, String defaultText, Function<String, T> parser, String description) {
    static final String AUTO = "auto";
    static final String NONE = "none";

    /** Returns whether {@code text} leaves this setting without a value. */
    boolean isUnset(String text) {
        boolean optional = defaultText.equals(AUTO) || defaultText.equals(NONE);
        return optional && (text.isEmpty() || text.equalsIgnoreCase(defaultText));
    }

    @Override
    public String toString() {
        return key;
    }
}

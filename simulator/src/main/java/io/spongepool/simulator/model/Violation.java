package io.spongepool.simulator.model;

import java.text.MessageFormat;

/** A broken promise or invariant. The message starts with its name. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Violation(String message) {
        super(message);
    }

    public static void check(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new Violation(MessageFormat.format(format, arguments));
        }
    }
}

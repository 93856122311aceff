package io.spongepool.node.config;

import java.io.IOException;

/** A setting that is unknown, malformed or impossible. The message names the setting to fix. */
public final class ConfigException extends IOException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}

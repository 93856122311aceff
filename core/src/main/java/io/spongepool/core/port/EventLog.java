package io.spongepool.core.port;

/** Messages for the operator's log. They can contain task names, which the implementation escapes. */
public interface EventLog {
    void info(String message);

    void warn(String message);
}

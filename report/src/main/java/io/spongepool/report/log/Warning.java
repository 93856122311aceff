package io.spongepool.report.log;

/** The reason why {@code file} was not counted in full. */
public record Warning(String file, Kind kind, String message) {
    public enum Kind {
        /** The file is unreadable, corrupt or truncated. */
        ERROR,
        /** The engine has not finished the log, or has removed events from it. */
        INCOMPLETE,
        /** Another log describes the same job. */
        DUPLICATE,
        /** Neither the name nor the content is that of a log. */
        IGNORED
    }
}

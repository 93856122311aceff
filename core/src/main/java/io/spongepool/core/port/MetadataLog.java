package io.spongepool.core.port;

import io.spongepool.core.log.LogRecord;
import java.util.function.Consumer;

/** The record of a node's state that outlives its process. Methods are synchronous and run on the core executor. */
public interface MetadataLog {
    /** Passes the records of the previous process to {@code consumer}, in order. Called once, first. */
    void replay(Consumer<LogRecord> consumer);

    /** Appends {@code record} atomically with respect to a process crash. It does not fail for lack of space. */
    void append(LogRecord record);

    /** Returns false if space for more live state cannot be reserved. The caller then only moves and frees. */
    boolean canGrow();

    /** Returns whether the caller should call {@link #compact} after its current task. */
    boolean needsCompaction();

    /** Atomically replaces all records with those that {@code snapshot} emits. It may be invoked repeatedly. */
    void compact(Consumer<Consumer<LogRecord>> snapshot);
}

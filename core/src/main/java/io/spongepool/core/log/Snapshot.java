package io.spongepool.core.log;

import java.util.function.Consumer;

/** The records of one role's state, written in steps between which that state changes. */
public interface Snapshot {
    /** Writes the records of about {@code maxChunkCount} chunks, and returns whether the snapshot is complete. */
    boolean writeStep(Consumer<LogRecord> output, int maxChunkCount);

    /** Returns whether a later step writes the state that {@code record} changes. Otherwise the snapshot needs the record. */
    boolean isPending(LogRecord record);
}

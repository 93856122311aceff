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

    /** Returns whether the caller should start a compaction after its current task. */
    boolean needsCompaction();

    /** Starts to replace all records. Appends go on meanwhile, and an earlier compaction that is not committed is abandoned. */
    Compaction startCompaction();

    /** Atomically replaces all records with those that {@code snapshot} emits. */
    default void compact(Consumer<Consumer<LogRecord>> snapshot) {
        Compaction compaction = startCompaction();
        snapshot.accept(compaction::writeRecord);
        compaction.commit();
        while (!compaction.tryFinish()) {}
    }

    /** The records that will replace those of the log. */
    interface Compaction {
        /** Returns for how many chunks the next step should write records. */
        int getStepChunkCount();

        void writeRecord(LogRecord record);

        /** Atomically replaces the log's records. */
        void commit();

        /** After the commit, releases a part of the space that is no longer needed. Returns whether that was the last. */
        boolean tryFinish();
    }
}

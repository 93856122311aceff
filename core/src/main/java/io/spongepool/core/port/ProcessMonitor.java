package io.spongepool.core.port;

/** Tells whether a task's process exists. A stopped process does; a zombie does not. */
public interface ProcessMonitor {
    /** Returns false only on evidence that the process has ended. */
    boolean isAlive(long processId, long startTime);

    /** Returns whether a process has {@code processId} but cannot be inspected, so it may be a zombie or another process. */
    default boolean isHidden(long processId) {
        return false;
    }
}

package io.spongepool.core.port;

/** Tells whether a task's process exists. A stopped process does; a zombie does not. */
public interface ProcessMonitor {
    boolean isAlive(long processId, long startTime);
}

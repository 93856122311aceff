package io.spongepool.core.disk;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/** Runs scheduled tasks in virtual time. */
public final class VirtualClock implements Scheduler {
    private final NavigableMap<Long, Queue<Runnable>> tasksByNanos = new TreeMap<>();
    private long nowNanos;

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasksByNanos
                .computeIfAbsent(nowNanos + delayNanos, unused -> new ArrayDeque<>())
                .add(task);
    }

    public void runForMillis(long millis) {
        long endNanos = nowNanos + millis * Durations.MILLISECOND;
        while (!tasksByNanos.isEmpty() && tasksByNanos.firstKey() <= endNanos) {
            Map.Entry<Long, Queue<Runnable>> entry = tasksByNanos.pollFirstEntry();
            nowNanos = Math.max(nowNanos, entry.getKey());
            entry.getValue().forEach(Runnable::run);
        }
        nowNanos = endNanos;
    }

    /** Drops the scheduled tasks, like the end of the process. */
    void cancelAllTasks() {
        tasksByNanos.clear();
    }

    /** Advances the time without running a task, like a pause of the process. */
    void pauseForMillis(long millis) {
        nowNanos += millis * Durations.MILLISECOND;
    }
}

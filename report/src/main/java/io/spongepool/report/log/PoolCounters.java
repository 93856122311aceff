package io.spongepool.report.log;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The counters that Spongepool's adapters add to a task, or their sum over several tasks. */
public record PoolCounters(
        long spilledBytes,
        long localMemoryBytes,
        long remoteMemoryBytes,
        long localDiskBytes,
        long remoteDiskBytes,
        long blockedMillis,
        long fallbackTasks) {
    /** Returns null if {@code values} is empty. The adapters omit a counter that is zero. */
    static @Nullable PoolCounters fromValues(Map<String, Long> values) {
        values.forEach(Task::checkCounter);
        return values.isEmpty()
                ? null
                : new PoolCounters(
                        values.getOrDefault("SPILLED_BYTES", 0L),
                        values.getOrDefault("LOCAL_MEMORY_BYTES", 0L),
                        values.getOrDefault("REMOTE_MEMORY_BYTES", 0L),
                        values.getOrDefault("LOCAL_DISK_BYTES", 0L),
                        values.getOrDefault("REMOTE_DISK_BYTES", 0L),
                        values.getOrDefault("BLOCKED_MILLIS", 0L),
                        values.getOrDefault("FALLBACK_TASKS", 0L));
    }

    PoolCounters plus(PoolCounters other) {
        return new PoolCounters(
                spilledBytes + other.spilledBytes,
                localMemoryBytes + other.localMemoryBytes,
                remoteMemoryBytes + other.remoteMemoryBytes,
                localDiskBytes + other.localDiskBytes,
                remoteDiskBytes + other.remoteDiskBytes,
                blockedMillis + other.blockedMillis,
                fallbackTasks + other.fallbackTasks);
    }
}

package io.spongepool.bench.task;

import java.util.Map;

/**
 * The outcome of one task attempt.
 *
 * @param callCounts the number of store calls by their duration in microseconds
 * @param error the exception that ended the attempt, or empty
 */
public record TaskResult(
        String name,
        long writtenBytes,
        int fileCount,
        double spillSeconds,
        double openSeconds,
        double writeSeconds,
        double wallSeconds,
        double cpuSeconds,
        long mismatches,
        String error,
        boolean killed,
        Map<Long, Long> callCounts) {}

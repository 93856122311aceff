package io.spongepool.node.metadata;

import io.spongepool.protocol.SessionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides from successive scans of staging which chunks the disk mirror copies. It leaves out a fast writer, which would fail anyway for
 * lack of its latest bytes, and a backlog, whose copies would only delay its placement. See journal/design/tmpfs-mirror.md.
 */
public final class SessionActivity {
    /** A session that has staged nothing for this long is idle. */
    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A chunk that has been staged for this long is old, as those of many open files become. */
    private static final long OLD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A backlog that has not changed for this long is copied after all. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Any session that lacks copies of at most this many bytes gets them. */
    private static final int SLOW_WRITER_BYTES = 512 << 10;

    /** The same limit, as a part of staging, for an idle session's backlog and for a writing session's old chunks. */
    private static final int BURST_DIVISOR = 16;

    private final long burstBytes;
    private final Predicate<SessionId> hasBacklog;
    private final Map<SessionId, Long> lastWriteNanos = new HashMap<>();
    private final Map<SessionId, Long> lastPlacementNanos = new HashMap<>();
    private final Map<StagedChunk, Long> creationNanos = new HashMap<>();
    private @Nullable Map<StagedChunk, Integer> previousLengths;
    private long scanNanos;

    /** {@code hasBacklog} returns whether a session's chunks wait for their placement. */
    public SessionActivity(long stagingBytes, Predicate<SessionId> hasBacklog) {
        this.burstBytes = stagingBytes / BURST_DIVISOR;
        this.hasBacklog = hasBacklog;
    }

    /** The chunks of the first scan count as unchanged, because the previous process's mirror may have them and is about to be deleted. */
    void recordScan(Map<StagedChunk, Integer> lengths, long nowNanos) {
        Map<StagedChunk, Integer> previous = previousLengths == null ? lengths : previousLengths;
        lengths.forEach((chunk, length) -> {
            Integer previousLength = previous.get(chunk);
            if (previousLength == null) {
                creationNanos.put(chunk, nowNanos);
            }
            if (!length.equals(previousLength)) {
                lastWriteNanos.put(chunk.sessionId(), nowNanos);
            }
        });
        for (StagedChunk chunk : previous.keySet()) {
            if (!lengths.containsKey(chunk)) {
                creationNanos.remove(chunk);
                lastPlacementNanos.put(chunk.sessionId(), nowNanos);
            }
        }
        lastWriteNanos.values().removeIf(nanos -> nowNanos - nanos >= STALL_NANOS);
        lastPlacementNanos.values().removeIf(nanos -> nowNanos - nanos >= STALL_NANOS);
        previousLengths = lengths;
        scanNanos = nowNanos;
    }

    /** Returns those of the session's {@code chunks} whose {@code uncopiedBytes} are to be copied after the latest scan. */
    List<StagedChunk> selectDueChunks(
            SessionId sessionId, List<StagedChunk> chunks, ToLongFunction<StagedChunk> uncopiedBytes) {
        boolean idle = isOlderThan(lastWriteNanos.get(sessionId), IDLE_NANOS);
        boolean stalled = !lastWriteNanos.containsKey(sessionId) && !lastPlacementNanos.containsKey(sessionId);
        long totalBytes = chunks.stream().mapToLong(uncopiedBytes).sum();
        if (totalBytes <= SLOW_WRITER_BYTES || (idle && totalBytes <= burstBytes) || stalled) {
            return chunks;
        } else if (hasBacklog.test(sessionId)) {
            return List.of();
        } else if (idle) {
            return chunks;
        }
        List<StagedChunk> oldChunks = chunks.stream()
                .filter(chunk -> isOlderThan(creationNanos.get(chunk), OLD_NANOS))
                .toList();
        return oldChunks.stream().mapToLong(uncopiedBytes).sum() <= burstBytes ? oldChunks : List.of();
    }

    private boolean isOlderThan(@Nullable Long eventNanos, long ageNanos) {
        return eventNanos == null || scanNanos - eventNanos >= ageNanos;
    }
}

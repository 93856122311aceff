package io.spongepool.node.metadata;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.node.os.ProcfsProcessMonitor;
import io.spongepool.node.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What depends on a stopped node, according to its metadata log. Unlike a replay, this keeps nothing for a placed chunk. */
public final class LogSummary {
    private record Session(SessionDescriptor descriptor, Set<String> holderAddresses) {}

    private final Map<Long, Session> sessionsByNumber = new HashMap<>();
    private LogRecord.@Nullable Started snapshotStarted;
    private LogRecord.@Nullable Started started;
    private final LocalChunkTable stagedChunks = StagedChunk.createTable();
    private long heldChunkCount;
    private boolean lendingLimited;

    private LogSummary() {}

    /** Returns nothing if {@code memoryDirectory} has no intact log. No node may be using that log. */
    public static Optional<LogSummary> read(Path memoryDirectory) throws IOException {
        Optional<LogFile> current = openCurrentFile(memoryDirectory);
        if (current.isEmpty()) {
            return Optional.empty();
        }
        try (LogFile file = current.get()) {
            return summarizeFile(file);
        }
    }

    public static boolean hasIntactFile(Path memoryDirectory) throws IOException {
        Optional<LogFile> current = openCurrentFile(memoryDirectory);
        current.ifPresent(LogFile::close);
        return current.isPresent();
    }

    /** Opens the intact committed file of the highest generation. */
    static Optional<LogFile> openCurrentFile(Path memoryDirectory) throws IOException {
        LogFile current = null;
        for (Path path : MappedMetadataLog.listPaths(memoryDirectory)) {
            if (!Files.exists(path)) {
                continue;
            }
            LogFile candidate = new LogFile(new MemoryDirectory(memoryDirectory, List::of), path);
            try {
                candidate.verifyContents();
                if (candidate.isCommitted()
                        && (current == null || candidate.getGeneration() > current.getGeneration())) {
                    LogFile previous = current;
                    current = candidate;
                    candidate = previous;
                }
            } catch (CorruptLogException e) {
                // LogQuarantine reports it.
            } finally {
                if (candidate != null) {
                    candidate.close();
                }
            }
        }
        return Optional.ofNullable(current);
    }

    /** {@code file} must be verified. */
    static Optional<LogSummary> summarizeFile(LogFile file) {
        LogSummary summary = new LogSummary();
        try {
            new RecordDecoder(file.path, file.getRecords()).decodeRecords(summary::addRecord);
        } catch (CorruptLogException | IllegalArgumentException e) {
            // The replay reports it.
            return Optional.empty();
        }
        summary.sessionsByNumber.values().removeIf(session -> hasEnded(session.descriptor()));
        return Optional.of(summary).filter(unused -> summary.started != null);
    }

    public LogRecord.Started getStarted() {
        return requireNonNull(started);
    }

    /** Returns the start that has written this log. It differs from {@link #getStarted} after a restore. */
    public LogRecord.Started getSnapshotStarted() {
        return requireNonNull(snapshotStarted);
    }

    /** Returns the number of sessions whose processes are not known to have ended. */
    public int getSessionCount() {
        return sessionsByNumber.size();
    }

    /** Returns the number of chunks that the node holds for other nodes. */
    public long getHeldChunkCount() {
        return heldChunkCount;
    }

    public boolean isIdle() {
        return sessionsByNumber.isEmpty() && heldChunkCount == 0;
    }

    /** Returns whether the node is not idle, or a {@code drain}, {@code reclaim} or {@code lend} command is in effect. */
    boolean hasState() {
        return !isIdle() || lendingLimited;
    }

    /** Returns the nodes that have received chunks of the counted sessions. Some may no longer have any. */
    public Set<String> listHolderAddresses() {
        return sessionsByNumber.values().stream()
                .flatMap(session -> session.holderAddresses().stream())
                .collect(Collectors.toSet());
    }

    Map<StagedChunk, Integer> listStagedLengths() {
        return StagedChunk.listLengths(stagedChunks);
    }

    private void addRecord(LogRecord record) {
        stagedChunks.addRecord(record);
        if (record instanceof LogRecord.FileUpdated updated) {
            addHolders(updated.sessionNumber(), updated.chunks());
        } else if (record instanceof LogRecord.StripeCommitted committed) {
            addHolders(committed.sessionNumber(), committed.members());
        } else if (record instanceof LogRecord.CopyStored) {
            heldChunkCount++;
        } else if (record instanceof LogRecord.CopyFreed freed && !freed.isLeaseDuration()) {
            heldChunkCount--;
        } else if (record instanceof LogRecord.SessionOpened opened) {
            sessionsByNumber.putIfAbsent(opened.sessionNumber(), new Session(opened.descriptor(), new HashSet<>()));
        } else if (record instanceof LogRecord.SessionClosed closed) {
            sessionsByNumber.remove(closed.sessionNumber());
        } else if (record instanceof LogRecord.LendingChanged lending) {
            lendingLimited = lending.draining() || lending.lendLimitBytes() != Long.MAX_VALUE;
        } else if (record instanceof LogRecord.Started latest) {
            snapshotStarted = started == null ? latest : snapshotStarted;
            started = latest;
        }
    }

    private void addHolders(long sessionNumber, List<LogRecord.ChunkState> chunks) {
        for (LogRecord.ChunkState chunk : chunks) {
            if (chunk.location() instanceof Location.Remote remote) {
                Session session = sessionsByNumber.get(sessionNumber);
                if (session != null) {
                    session.holderAddresses().add(remote.holder().address());
                }
            }
        }
    }

    private static boolean hasEnded(SessionDescriptor session) {
        return session.processId() != 0
                && !new ProcfsProcessMonitor().isAlive(session.processId(), session.processStartTime());
    }
}

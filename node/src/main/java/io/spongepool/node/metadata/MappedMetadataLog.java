package io.spongepool.node.metadata;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.MetadataLog;
import io.spongepool.node.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata log in two mapped tmpfs files: appends go to the active one, and compaction fills the standby.
 *
 * <p>Live state may grow only while both files have room for twice the log's length and a margin. A record that frees
 * is shorter than the one that it cancels, and a snapshot is at most twice as long as the log, so neither needs new
 * space. See journal/design/metadata-log.md.
 */
public final class MappedMetadataLog implements MetadataLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MappedMetadataLog.class);

    /** Room for the records of operations that were admitted before {@link #canGrow} became false. */
    private static final int BASE_MARGIN_BYTES = 256 << 10;

    /** The longest record that places one staged chunk: a stripe of that chunk and its parity. */
    private static final int PLACEMENT_RECORD_BYTES = 96;

    private static final int MIN_INTERVAL_BYTES = 128 << 10;
    private static final int INITIAL_CAPACITY_BYTES = 2 * MIN_INTERVAL_BYTES + BASE_MARGIN_BYTES;
    private static final int PREFERRED_INTERVAL_BYTES = 4 << 20;
    private static final long GROWTH_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long marginBytes;
    private LogFile active;
    private LogFile standby;
    private @Nullable RecordEncoder encoder;
    private volatile LogRecord.@Nullable Started started;
    private GarbageCounter garbage = new GarbageCounter();
    private Consumer<LogRecord> listener = record -> {};
    private long compactionLength;
    private long growthRetryNanos = System.nanoTime();
    private boolean growthFailed;
    private boolean closed;

    private MappedMetadataLog(LogFile active, LogFile standby, long stagingBytes) {
        this.marginBytes = BASE_MARGIN_BYTES
                + Math.min(stagingBytes / CoreSettings.MIN_CHUNK_BYTES * PLACEMENT_RECORD_BYTES, LogFile.MAX_BYTES / 2);
        this.active = active;
        this.standby = standby;
    }

    /**
     * Opens or creates the log in {@code memoryDirectory}. It keeps room to place {@code stagingBytes} of
     * the smallest chunks.
     *
     * @throws CorruptLogException if the log is damaged, in which case it is left unchanged
     */
    public static MappedMetadataLog open(MemoryDirectory memoryDirectory, long stagingBytes) throws IOException {
        List<LogFile> files = new ArrayList<>();
        try {
            for (Path path : listPaths(memoryDirectory.getPath())) {
                if (Files.notExists(path)) {
                    LogFile.createFile(memoryDirectory, path);
                }
                LogFile file = new LogFile(memoryDirectory, path);
                files.add(file);
                file.verifyContents();
            }
            // Both are committed after a crash at the end of a compaction.
            files.sort(Comparator.comparing(LogFile::isCommitted).thenComparingLong(LogFile::getGeneration));
            LogFile active = files.get(1);
            if (!active.isCommitted() && active.getGeneration() != 0) {
                throw new CorruptLogException(files.get(0).path, "the file with the current records is missing");
            }
            active.startMirror();
            files.get(0).startMirror();
            if (!active.isCommitted()) {
                active.commitGeneration(0);
            }
            files.get(0).markSuperseded(active.getGeneration());
            for (LogFile file : files) {
                file.ensureCapacity(INITIAL_CAPACITY_BYTES);
            }
            return new MappedMetadataLog(active, files.get(0), stagingBytes);
        } catch (IOException e) {
            files.forEach(LogFile::close);
            throw e;
        }
    }

    public static List<Path> listPaths(Path memoryDirectory) {
        return List.of(memoryDirectory.resolve("metadata-0"), memoryDirectory.resolve("metadata-1"));
    }

    /** Returns the owner id and the epoch of the latest snapshot. Thread-safe. */
    public LogRecord.Started getStarted() {
        return requireNonNull(started, "no snapshot was written");
    }

    /** {@code listener} gets the records of this process's first snapshot, and each appended one. */
    void setListener(Consumer<LogRecord> listener) {
        this.listener = listener;
    }

    LogFile getActiveFile() {
        return active;
    }

    /** Throws with a {@link CorruptLogException} as the cause if a record cannot be decoded or applied. */
    @Override
    public void replay(Consumer<LogRecord> consumer) {
        checkOpen();
        try {
            encoder = new RecordEncoder(new RecordDecoder(active.path, active.getRecords()).decodeRecords(consumer));
        } catch (CorruptLogException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        } catch (RuntimeException e) {
            CorruptLogException cause = new CorruptLogException(active.path, "its records are inconsistent: " + e);
            cause.initCause(e);
            throw new UncheckedIOException(cause.getMessage(), cause);
        }
        compactionLength = (long) active.getLength() + MIN_INTERVAL_BYTES;
    }

    @Override
    public void append(LogRecord record) {
        checkOpen();
        ByteBuffer bytes = requireNonNull(encoder, "append before replay").encodeRecord(record);
        garbage.countRecord(record, bytes.remaining());
        try {
            active.appendRecord(bytes);
        } catch (IOException e) {
            throw createOverflowException(e);
        }
        listener.accept(record);
    }

    @Override
    public boolean canGrow() {
        return active.getLength() <= getLengthLimit() || reserveSpace((long) active.getLength() + MIN_INTERVAL_BYTES);
    }

    @Override
    public boolean needsCompaction() {
        // The second condition shrinks the files of a node that has become idle.
        return active.getLength() >= compactionLength
                || (garbage.getGarbageBytes() > active.getLength() / 2 && getLengthLimit() > 4 * MIN_INTERVAL_BYTES);
    }

    @Override
    public void compact(Consumer<Consumer<LogRecord>> snapshot) {
        checkOpen();
        LogFile target = standby;
        RecordEncoder newEncoder = new RecordEncoder(List.of());
        GarbageCounter newGarbage = new GarbageCounter();
        boolean first = started == null;
        target.markStandby();
        snapshot.accept(record -> {
            ByteBuffer bytes = newEncoder.encodeRecord(record);
            newGarbage.countRecord(record, bytes.remaining());
            if (record instanceof LogRecord.Started latest) {
                started = latest;
            }
            if (first) {
                listener.accept(record);
            }
            try {
                target.writeRecord(bytes);
            } catch (IOException e) {
                throw createOverflowException(e);
            }
        });
        target.commitGeneration(active.getGeneration() + 1);
        active.markSuperseded(target.getGeneration());
        standby = active;
        active = target;
        encoder = newEncoder;
        garbage = newGarbage;
        planNextCompaction();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            active.close();
            standby.close();
        }
    }

    /** Sizes the files for the appends until the next compaction, which comes sooner if tmpfs lacks the space. */
    private void planNextCompaction() {
        long length = active.getLength();
        long intervalBytes =
                Math.max(MIN_INTERVAL_BYTES, Math.max(length / 2, Math.min(4 * length, PREFERRED_INTERVAL_BYTES)));
        long plannedLength = length + intervalBytes + MIN_INTERVAL_BYTES;
        if (getLengthLimit() < plannedLength) {
            reserveSpace(plannedLength);
        } else if (getLengthLimit() > plannedLength * 3 / 2) {
            shrinkFiles((int) getRequiredCapacity(plannedLength));
        }
        long spareBytes = getLengthLimit() - MIN_INTERVAL_BYTES - length;
        compactionLength = length + Math.max(Math.min(intervalBytes, spareBytes), (length + BASE_MARGIN_BYTES) / 16);
    }

    /** Returns the length up to which live state may grow without more space. */
    private long getLengthLimit() {
        return ((long) Math.min(active.getCapacity(), standby.getCapacity()) - marginBytes) / 2;
    }

    private long getRequiredCapacity(long length) {
        return 2 * length + marginBytes;
    }

    private boolean reserveSpace(long length) {
        checkOpen();
        if (System.nanoTime() - growthRetryNanos < 0) {
            return false;
        }
        int previousCapacity = Math.max(active.getCapacity(), standby.getCapacity());
        try {
            standby.ensureCapacity(getRequiredCapacity(length));
            active.ensureCapacity(getRequiredCapacity(length));
            growthFailed = false;
        } catch (IOException e) {
            if (!growthFailed) {
                LOG.warn("Cannot reserve more space for the metadata log: {}", e.getMessage());
            }
            growthFailed = true;
            growthRetryNanos = System.nanoTime() + GROWTH_RETRY_NANOS;
            shrinkFiles(previousCapacity);
        }
        return !growthFailed;
    }

    private void shrinkFiles(int capacity) {
        try {
            active.shrinkCapacity(capacity);
            standby.shrinkCapacity(capacity);
        } catch (IOException e) {
            LOG.warn("Cannot shrink the metadata log: {}", e.getMessage());
        }
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("The metadata log is closed");
        }
    }

    private static UncheckedIOException createOverflowException(IOException cause) {
        return new UncheckedIOException("The metadata log exceeded its reserved space: " + cause.getMessage(), cause);
    }
}

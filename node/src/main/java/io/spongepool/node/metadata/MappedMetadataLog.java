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
 * <p>Live state may grow only while both files have room for the log's length, as much again up to {@link #MAX_SPARE_BYTES}, and a margin.
 * The records with which one core task frees chunks fit in that, and so does a snapshot, so neither needs new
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

    /** A snapshot is longer than its log by at most one record for each session, or 10 MiB. */
    private static final int MAX_SPARE_BYTES = 32 << 20;

    /** Bounds the time of one allocation or truncation on the core executor. */
    private static final int MAX_RESIZE_BYTES = 8 << 20;

    private static final int STEP_CHUNK_COUNT = 2048;
    private static final int BATCH_BYTES = 32 << 10;
    private static final long GROWTH_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long marginBytes;
    private LogFile active;
    private LogFile standby;
    private @Nullable RecordEncoder encoder;
    private volatile LogRecord.@Nullable Started started;
    private GarbageCounter garbage = new GarbageCounter();
    private Consumer<LogRecord> listener = record -> {};
    private long compactionLength;

    /** {@link #compactionLength} rises to this as far as there is space. */
    private long plannedCompactionLength;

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
            files.get(0).tryShrinkMirror(LogFile.MAX_BYTES);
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
        if (active.getLength() >= compactionLength && compactionLength < plannedCompactionLength) {
            extendInterval();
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
    public Compaction startCompaction() {
        checkOpen();
        standby.markStandby();
        return new StandbyWriter();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            active.close();
            standby.close();
        }
    }

    /** The next compaction comes sooner if tmpfs lacks the space for the appends until then. */
    private void planNextCompaction() {
        long length = active.getLength();
        long intervalBytes = Math.max(
                Math.max(MIN_INTERVAL_BYTES, Math.min(4 * length, PREFERRED_INTERVAL_BYTES)),
                Math.max(Math.min(length / 2, MAX_SPARE_BYTES), length / 8));
        plannedCompactionLength = length + intervalBytes;
        extendInterval();
        compactionLength =
                Math.max(compactionLength, length + Math.min(length + BASE_MARGIN_BYTES, MAX_SPARE_BYTES) / 16);
    }

    private void extendInterval() {
        long nextLength = Math.min(plannedCompactionLength, (long) active.getLength() + MAX_RESIZE_BYTES / 2);
        if (getLengthLimit() < nextLength + MIN_INTERVAL_BYTES && !reserveSpace(nextLength + MIN_INTERVAL_BYTES)) {
            plannedCompactionLength = 0;
        }
        compactionLength = Math.min(nextLength, getLengthLimit() - MIN_INTERVAL_BYTES);
    }

    /** Returns the length up to which live state may grow without more space. */
    private long getLengthLimit() {
        long usableBytes = Math.min(active.getCapacity(), standby.getCapacity()) - marginBytes;
        return Math.max(usableBytes / 2, usableBytes - MAX_SPARE_BYTES);
    }

    private long getRequiredCapacity(long length) {
        return length + Math.min(length, MAX_SPARE_BYTES) + marginBytes;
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

    /** Fills the standby file, and makes it the active one. */
    private final class StandbyWriter implements Compaction {
        private final RecordEncoder newEncoder = new RecordEncoder(List.of());
        private final GarbageCounter newGarbage = new GarbageCounter();
        private final boolean first = started == null;

        /** A write to the file for each record would take most of the time. */
        private final ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);

        private boolean shrinking;

        /** Without room to grow, appends cannot go on for the time of many steps. */
        @Override
        public int getStepChunkCount() {
            return canGrow() ? STEP_CHUNK_COUNT : Integer.MAX_VALUE;
        }

        @Override
        public void writeRecord(LogRecord record) {
            ByteBuffer bytes = newEncoder.encodeRecord(record);
            newGarbage.countRecord(record, bytes.remaining());
            if (record instanceof LogRecord.Started latest) {
                started = latest;
            }
            if (first) {
                listener.accept(record);
            }
            if (bytes.remaining() > batch.remaining()) {
                writeBatch();
            }
            if (bytes.remaining() > batch.remaining()) {
                writeBytes(bytes);
            } else {
                batch.put(bytes);
            }
        }

        private void writeBatch() {
            writeBytes(batch.flip());
            batch.clear();
        }

        private void writeBytes(ByteBuffer bytes) {
            try {
                standby.writeRecord(bytes);
            } catch (IOException e) {
                throw createOverflowException(e);
            }
        }

        @Override
        public void commit() {
            writeBatch();
            LogFile target = standby;
            target.commitGeneration(active.getGeneration() + 1);
            active.markSuperseded(target.getGeneration());
            standby = active;
            active = target;
            encoder = newEncoder;
            garbage = newGarbage;
            planNextCompaction();
            shrinking = getLengthLimit() > getPlannedLength() * 3 / 2;
        }

        @Override
        public boolean tryFinish() {
            if (shrinking) {
                long requiredCapacity = getRequiredCapacity(getPlannedLength());
                long nextCapacity = (long) Math.max(active.getCapacity(), standby.getCapacity()) - MAX_RESIZE_BYTES;
                shrinking = nextCapacity > requiredCapacity;
                shrinkFiles((int) Math.min(LogFile.MAX_BYTES, Math.max(nextCapacity, requiredCapacity)));
            }
            return standby.tryShrinkMirror(MAX_RESIZE_BYTES) && !shrinking;
        }

        private long getPlannedLength() {
            return Math.max(Math.max(plannedCompactionLength, compactionLength), active.getLength())
                    + MIN_INTERVAL_BYTES;
        }
    }
}

package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.PayloadCollector;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Serves tasks' reads, and prefetches for sequential readers with an equal share of the cache for each file. */
public final class FileReader {
    private static final long MAX_PREFETCH_CHUNKS = 48;
    private static final int INITIAL_PREFETCH_CHUNKS = 2;
    private static final int PREFETCH_GROWTH_FACTOR = 4;
    private static final int PREFETCHED_FILES_PER_OPEN = 64;
    private static final int MIN_HEAD_BYTES = 32 << 10;
    private static final long MEMORY_PREFETCH_NANOS = 25 * Durations.MILLISECOND;
    private static final long MIN_MEMORY_PREFETCH_BYTES = 16 << 20;

    /** The sequential access to one file. */
    private static final class Cursor {
        long nextOffset;
        long prefetchOffset;
        long sequentialBytes;
        long lastReadNanos;
    }

    private final NodeContext context;
    private final ReadCache cache;
    private final RangeFetcher fetcher;
    /** Borrows each fetched range. */
    private final BiConsumer<ChunkRange, Payload> fetchListener;

    /** Least recently read first. */
    private final Map<OwnedFile, Cursor> cursors = new LinkedHashMap<>(16, 0.75f, true);

    public FileReader(
            NodeContext context, ReadCache cache, RangeFetcher fetcher, BiConsumer<ChunkRange, Payload> fetchListener) {
        this.context = context;
        this.cache = cache;
        this.fetcher = fetcher;
        this.fetchListener = fetchListener;
    }

    /** Reads a non-empty range within a sealed file. */
    public void readRange(OwnedFile file, long offset, int length, ReadMode mode, Callback<List<Payload>> callback) {
        long end = offset + length;
        if (mode == ReadMode.VERIFY) {
            forgetFile(file);
        }
        Cursor cursor = mode == ReadMode.SEQUENTIAL ? advanceCursor(file, offset, end) : null;
        List<ChunkRange> parts = new ArrayList<>(2);
        for (long position = offset;
                position < end;
                position = parts.get(parts.size() - 1).getFileEnd()) {
            ReadCache.Extent extent = cache.findExtent(file, position);
            parts.add(clipRange(
                    file,
                    position,
                    extent == null ? end : Math.min(end, extent.getRange().getFileEnd())));
        }
        PayloadCollector collector = new PayloadCollector(
                parts.size(),
                Callback.of(
                        payloads -> {
                            context.metrics.add(Metric.READ_BYTES_TOTAL, length);
                            callback.onSuccess(payloads);
                        },
                        failure -> {
                            if (!file.isDeleted()) {
                                context.metrics.increment(Metric.FAILED_READS_TOTAL);
                                context.environment
                                        .eventLog()
                                        .warn("A read of task "
                                                + file.getSession()
                                                        .getDescriptor()
                                                        .taskName() + " failed: " + failure.message());
                            }
                            callback.onFailure(failure);
                        }));
        for (int index = 0; index < parts.size(); index++) {
            readPart(parts.get(index), mode, collector.createCallback(index));
        }
        if (cursor != null && !file.isDeleted()) {
            prefetchAfterCursor(file, cursor);
            if (offset == 0) {
                prefetchUnreadFiles(file);
            }
        }
        if (end == file.getLength()) {
            cursors.remove(file);
            file.getSession().setFinishedReadingFile(true);
        }
    }

    public void forgetFile(OwnedFile file) {
        file.getSession().getUnreadFiles().remove(file);
        cursors.remove(file);
        cache.removeFile(file);
    }

    public void onTick() {
        Iterator<Cursor> iterator = cursors.values().iterator();
        while (iterator.hasNext() && context.getRunningNanos() - iterator.next().lastReadNanos > ReadCache.IDLE_NANOS) {
            iterator.remove();
        }
        cache.onTick();
    }

    private void readPart(ChunkRange part, ReadMode mode, Callback<Payload> callback) {
        Chunk chunk = part.chunk();
        if (mode == ReadMode.VERIFY) {
            fetcher.fetchRange(
                    ChunkRange.ofWholeChunk(chunk),
                    RangeFetcher.Mode.VERIFIED_READ,
                    Callback.of(
                            data -> {
                                Payload slice = data.slice(part.offset(), part.length());
                                data.release();
                                callback.onSuccess(slice);
                            },
                            callback::onFailure));
            return;
        }
        ReadCache.Extent extent = cache.findExtent(chunk.getFile(), part.getFileStart());
        if (extent == null && !chunk.isInLocalMemory()) {
            long end = mode == ReadMode.SEQUENTIAL
                    ? getPieceEnd(chunk, part.getFileEnd() - 1, getPieceBytes())
                    : part.getFileEnd();
            extent = loadExtent(clipRange(chunk.getFile(), part.getFileStart(), end));
        }
        // An earlier part of the same read may have replaced the extents by which this part was cut.
        if (extent != null && extent.getRange().getFileEnd() >= part.getFileEnd()) {
            cache.consumeRange(extent, part, callback);
        } else {
            fetcher.fetchRange(part, RangeFetcher.Mode.READ, callback);
        }
    }

    private Cursor advanceCursor(OwnedFile file, long offset, long end) {
        Cursor cursor = cursors.computeIfAbsent(file, unused -> new Cursor());
        if (offset != cursor.nextOffset) {
            cursor.prefetchOffset = 0;
            // A hit means that several sequential readers alternate; a miss means a seek.
            if (cache.findExtent(file, offset) == null) {
                cursor.sequentialBytes = 0;
            }
        }
        cursor.nextOffset = end;
        cursor.sequentialBytes += end - offset;
        cursor.lastReadNanos = context.getRunningNanos();
        return cursor;
    }

    private void prefetchAfterCursor(OwnedFile file, Cursor cursor) {
        long chunkBytes = context.settings.getChunkBytes();
        // The depth grows with use, so that the first files of a merge leave budget for those opened after them.
        boolean fromStart = cursor.sequentialBytes == cursor.nextOffset;
        long earnedBytes = (fromStart ? Math.min(INITIAL_PREFETCH_CHUNKS * chunkBytes, getShareBytes() / 4) : 0)
                + PREFETCH_GROWTH_FACTOR * cursor.sequentialBytes;
        long depthBytes = Math.min(Math.min(earnedBytes, getShareBytes()), getMaxDepthBytes(file.getSession()));
        long pieceBytes = getPieceBytes();
        // The last transfer may extend beyond the depth, but not beyond the share.
        long end = cursor.nextOffset + Math.min(depthBytes, getShareBytes() - Math.min(pieceBytes, chunkBytes) + 1);
        cursor.prefetchOffset =
                prefetchRange(file, Math.max(cursor.nextOffset, cursor.prefetchOffset), end, pieceBytes);
    }

    /** Disks need a deep queue. Remote memory needs only enough to fill the link, and more would occupy memory. */
    private long getMaxDepthBytes(Session session) {
        long chunkBytes = context.settings.getChunkBytes();
        long maxBytes = MAX_PREFETCH_CHUNKS * Math.max(chunkBytes, 128 << 10);
        if (session.getStoredBytes().localDisk() + session.getStoredBytes().remoteDisk() > 0) {
            return maxBytes;
        }
        long budgetBytes = Math.max(
                MIN_MEMORY_PREFETCH_BYTES,
                Durations.getBytesIn(MEMORY_PREFETCH_NANOS, context.settings.getLinkBytesPerSecond()));
        return Math.min(
                maxBytes, Math.max(INITIAL_PREFETCH_CHUNKS * chunkBytes, budgetBytes / Math.max(1, cursors.size())));
    }

    /** Loads the transfers that start between {@code start} and {@code end}, and returns the offset reached. */
    private long prefetchRange(OwnedFile file, long start, long end, long pieceBytes) {
        long position = start;
        while (position < Math.min(file.getLength(), end)) {
            Chunk chunk = file.findChunk(position);
            ReadCache.Extent extent = cache.findExtent(file, position);
            if (extent != null) {
                position = extent.getRange().getFileEnd();
            } else if (chunk.getLocation() instanceof Location.Staged) {
                // It may leave this node before it is read, so the next read looks again.
                break;
            } else if (chunk.isInLocalMemory()) {
                position = chunk.getEndOffset();
            } else {
                ChunkRange range = clipRange(file, position, getPieceEnd(chunk, position, pieceBytes));
                if (!cache.canPrefetch(range.length())) {
                    break;
                }
                position = loadExtent(range).getRange().getFileEnd();
            }
        }
        return position;
    }

    /** A merge opens its runs one after another, and would otherwise wait for the start of each in turn. */
    private void prefetchUnreadFiles(OwnedFile openedFile) {
        Set<OwnedFile> files = openedFile.getSession().getUnreadFiles();
        files.remove(openedFile);
        long budgetBytes = context.settings.getReadBufferBytes() / 4;
        // A task that reads one file after another needs few of them at a time.
        int sharerCount = openedFile.getSession().hasFinishedReadingFile() ? 1 : files.size() + cursors.size() + 1;
        openedFile.getSession().setFinishedReadingFile(false);
        long headBytes = Math.min(
                INITIAL_PREFETCH_CHUNKS * (long) context.settings.getChunkBytes(),
                Long.highestOneBit(Math.max(MIN_HEAD_BYTES, budgetBytes / sharerCount)));
        for (int count = 0;
                count < PREFETCHED_FILES_PER_OPEN && !files.isEmpty() && cache.getUsedBytes() < budgetBytes;
                count++) {
            OwnedFile file = files.iterator().next();
            files.remove(file);
            prefetchRange(file, 0, headBytes, headBytes);
        }
    }

    private ReadCache.Extent loadExtent(ChunkRange range) {
        return cache.loadExtent(
                range,
                callback -> fetcher.fetchRange(
                        range,
                        RangeFetcher.Mode.READ,
                        Callback.of(
                                data -> {
                                    fetchListener.accept(range, data);
                                    callback.onSuccess(data);
                                },
                                callback::onFailure)));
    }

    /** Returns the range from {@code start} to {@code end}, the chunk's end or the next extent, whichever is first. */
    private ChunkRange clipRange(OwnedFile file, long start, long end) {
        Chunk chunk = file.findChunk(start);
        return ChunkRange.ofFileRange(
                chunk, start, Math.min(Math.min(end, chunk.getEndOffset()), cache.findNextStart(file, start)));
    }

    /** Returns the end of the aligned transfer that contains {@code offset}. */
    private static long getPieceEnd(Chunk chunk, long offset, long pieceBytes) {
        return chunk.getOffset() + ((offset - chunk.getOffset()) / pieceBytes + 1) * pieceBytes;
    }

    /** Returns the size of a transfer, of which two fit a file's share. */
    private long getPieceBytes() {
        return Long.highestOneBit(Math.max(CoreSettings.MIN_CHUNK_BYTES, getShareBytes() / 2));
    }

    private long getShareBytes() {
        return context.settings.getReadBufferBytes() / 8 * 7 / Math.max(1, cursors.size());
    }
}

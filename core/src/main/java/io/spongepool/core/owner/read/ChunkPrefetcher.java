package io.spongepool.core.owner.read;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.owner.read.CursorTable.Cursor;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.port.PrefetchStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the plaintext of a wide merge's next chunks in discardable memory. A merge needs all holders in turn, and the read
 * cache covers a holder's pause for only a tenth of a second. See journal/design/chunk-prefetch.md.
 */
final class ChunkPrefetcher {
    private static final long DEPTH_NANOS = 2 * Durations.SECOND;

    /** A file with this many chunks in the read cache covers a pause without further memory. */
    private static final int SUFFICIENT_SHARE_CHUNKS = 4;

    private static final int MIN_DEPTH_CHUNKS = 2;

    /** Bounds the fetches for a reader that stops early, as a multiple of the bytes that it has read. */
    private static final int GROWTH_FACTOR = 4;

    /** Chunks that have arrived and are not yet discardable may take this fraction of the read buffer's size. */
    private static final int ARRIVED_DIVISOR = 2;

    /** Each chunk can be a mapping of its own, and Linux allows a process 65,530. */
    private static final int MAX_CHUNK_COUNT = 16 << 10;

    /**
     * The gets of a batch go to one holder together, and share their TLS records and both nodes' wake-ups. A batch occupies the
     * link for at most this long. See journal/design/get-batches.md.
     */
    private static final long BATCH_NANOS = 7 * Durations.MILLISECOND;

    private static final long MAX_BATCH_BYTES = 4 << 20;

    /** Shortens the batches on a link that is far slower than its setting. */
    private static final int MIN_BATCHES_PER_LINK_WINDOW = 8;

    /**
     * A chunk waits for others of its holder until its reader has covered this fraction of the distance to it, or is within
     * both {@link #SUFFICIENT_SHARE_CHUNKS} and, at the link's rate, {@link #MIN_LEAD_NANOS} of it.
     */
    private static final int BATCH_WAIT_DIVISOR = 3;

    private static final long MIN_LEAD_NANOS = 200 * Durations.MILLISECOND;

    /** {@code holder} is null for the local page cache. */
    private record BatchKey(Session session, @Nullable NodeInfo holder) {}

    private static final class Entry {
        final Chunk chunk;

        /** The reader's offset at which the chunk stops waiting for a full batch. */
        final long dueOffset;

        /** The reads that wait for the fetch. */
        final List<Runnable> waiters = new ArrayList<>(0);

        /** Null before the fetch has ended, and after a failure or the removal. */
        @Nullable
        Payload data;

        /** Whether the chunk counts toward {@code arrivedBytes}. */
        boolean arrived;

        Entry(Chunk chunk, long readOffset, long minLeadBytes) {
            this.chunk = chunk;
            this.dueOffset = Math.min(
                    readOffset + (chunk.getOffset() - readOffset) / BATCH_WAIT_DIVISOR,
                    chunk.getOffset() - minLeadBytes);
        }
    }

    private static final class FileState {
        final Queue<Entry> entries = new ArrayDeque<>();

        /** The last of {@link #entries}, whose {@code dueOffset} the reader has not reached. */
        final Queue<Entry> undueEntries = new ArrayDeque<>();

        long endOffset;
    }

    private final NodeContext context;
    private final RangeDecoder decoder;
    private final Map<OwnedFile, FileState> files = new HashMap<>();
    private final Map<Chunk, Entry> entries = new HashMap<>();

    /** The entries whose fetches wait for a full batch or for the link. */
    private final BatchQueue<BatchKey, Entry> queuedEntries = new BatchQueue<>();

    private long usedBytes;
    private long fetchingBytes;
    private long arrivedBytes;

    ChunkPrefetcher(NodeContext context, RangeDecoder decoder) {
        this.context = context;
        this.decoder = decoder;
    }

    /**
     * Call after each sequential read. The file has {@code shareBytes} of the read cache, and is one of {@code fileCount}.
     * {@code fetchListener} receives each chunk before its fetch.
     */
    void onRead(Cursor cursor, long shareBytes, int fileCount, Consumer<Chunk> fetchListener) {
        releaseChunks(cursor.file, cursor.getNextOffset() - cursor.getRequestBytes());
        addEntries(cursor, shareBytes, fileCount, fetchListener);
        closeDueBatches(cursor.file, cursor.getNextOffset());
        startQueuedFetches();
    }

    private void addEntries(Cursor cursor, long shareBytes, int fileCount, Consumer<Chunk> fetchListener) {
        OwnedFile file = cursor.file;
        PrefetchStore store = context.prefetchStore;
        long chunkBytes = context.settings.getChunkBytes();
        if (store == null || !store.isSupported() || shareBytes >= SUFFICIENT_SHARE_CHUNKS * chunkBytes) {
            return;
        }
        long limitBytes = getLimitBytes(fileCount);
        long bytesPerSecond =
                Math.min(context.settings.getLinkBytesPerSecond(), (long) cursor.getUnblockedBytesPerSecond());
        long depthBytes = Math.min(
                Math.min(limitBytes, Durations.getBytesIn(DEPTH_NANOS, bytesPerSecond)) / fileCount,
                GROWTH_FACTOR * cursor.getSequentialBytes());
        if (depthBytes < Math.max(shareBytes, MIN_DEPTH_CHUNKS * chunkBytes)) {
            return;
        }
        long minLeadBytes = Math.min(
                SUFFICIENT_SHARE_CHUNKS * chunkBytes,
                Durations.getBytesIn(MIN_LEAD_NANOS, context.settings.getLinkBytesPerSecond()) / fileCount);
        FileState state = files.computeIfAbsent(file, unused -> new FileState());
        long startOffset = Math.max(state.endOffset, Math.max(cursor.getNextOffset(), cursor.prefetchOffset));
        long endOffset = Math.min(file.getLength(), cursor.getNextOffset() + depthBytes);
        for (long offset = startOffset;
                offset < endOffset && usedBytes < limitBytes && entries.size() < MAX_CHUNK_COUNT;
                offset = state.endOffset) {
            Chunk chunk = file.findChunk(offset);
            state.endOffset = chunk.getEndOffset();
            NodeInfo holder = decoder.findHolder(chunk);
            if (chunk.getOffset() == offset && (holder != null || isInPageCache(chunk))) {
                fetchListener.accept(chunk);
                addEntry(state, new Entry(chunk, cursor.getNextOffset(), minLeadBytes), holder);
            }
        }
    }

    /** Each short read of such a chunk would wait for a disk thread and a decryption, and the merge with it. */
    private boolean isInPageCache(Chunk chunk) {
        return chunk.getLocation() instanceof Location.LocalDisk slot
                && (slot.cached() || context.environment.disk().isPreloaded(slot.address()));
    }

    boolean containsChunk(Chunk chunk) {
        return entries.containsKey(chunk);
    }

    /** Reads {@code range} of a chunk that this object contains. If the prefetch fails, runs {@code fallback} instead. */
    void readRange(ChunkRange range, Runnable fallback, Callback<Payload> callback) {
        Entry entry = requireNonNull(entries.get(range.chunk()));
        if (entry.data != null) {
            callback.onSuccess(entry.data.slice(range.offset(), range.length()));
            return;
        }
        if (queuedEntries.removeItem(entry)) {
            startFetch(entry);
        }
        entry.waiters.add(() -> {
            if (entry.data == null) {
                fallback.run();
            } else {
                callback.onSuccess(entry.data.slice(range.offset(), range.length()));
            }
        });
    }

    /** Releases the chunks of {@code file}, and does not prefetch those again, which bounds the bytes fetched in vain. */
    void discardChunks(OwnedFile file) {
        releaseChunks(file, Long.MAX_VALUE);
    }

    void forgetFile(OwnedFile file) {
        discardChunks(file);
        files.remove(file);
    }

    /**
     * The disks' loads have the same budget, and if both used all of it they would push pooled chunks out of memory. So
     * this takes half, unless a wide merge needs more for its minimum depth.
     */
    private long getLimitBytes(int fileCount) {
        long budgetBytes = context.environment.disk().getPreloadLimitBytes();
        long minBytes = (MIN_DEPTH_CHUNKS + 1L) * fileCount * context.settings.getChunkBytes();
        return Math.min(budgetBytes, Math.max(budgetBytes / 2, minBytes));
    }

    private void releaseChunks(OwnedFile file, long endOffset) {
        FileState state = files.get(file);
        while (state != null
                && !state.entries.isEmpty()
                && state.entries.element().chunk.getEndOffset() <= endOffset) {
            Entry entry = state.entries.remove();
            if (entry.equals(state.undueEntries.peek())) {
                state.undueEntries.remove();
            }
            removeEntry(entry);
        }
    }

    private int getBatchChunkCount() {
        long bytes = Math.min(
                Durations.getBytesIn(BATCH_NANOS, context.settings.getLinkBytesPerSecond()),
                decoder.getLinkLimitBytes() / MIN_BATCHES_PER_LINK_WINDOW);
        return (int) (Math.min(MAX_BATCH_BYTES, bytes) / context.settings.getChunkBytes());
    }

    private void closeDueBatches(OwnedFile file, long readOffset) {
        FileState state = files.get(file);
        while (state != null && !state.undueEntries.isEmpty() && state.undueEntries.element().dueOffset <= readOffset) {
            queuedEntries.closeBatchOf(state.undueEntries.remove());
        }
    }

    private void addEntry(FileState state, Entry entry, @Nullable NodeInfo holder) {
        Chunk chunk = entry.chunk;
        entries.put(chunk, entry);
        state.entries.add(entry);
        state.undueEntries.add(entry);
        queuedEntries.addItem(new BatchKey(chunk.getFile().getSession(), holder), entry, getBatchChunkCount());
        usedBytes += chunk.getLength();
    }

    /** A started fetch cannot be canceled and delays later reads, so they are limited to the link's measured window. */
    private void startQueuedFetches() {
        while (queuedEntries.hasClosedBatch() && fetchingBytes < decoder.getLinkLimitBytes()) {
            List<Entry> batch = queuedEntries.removeClosedBatch();
            decoder.runAsBatch(() -> batch.forEach(this::startFetch));
        }
    }

    private void startFetch(Entry entry) {
        PrefetchStore store = requireNonNull(context.prefetchStore);
        Chunk chunk = entry.chunk;
        fetchingBytes += chunk.getLength();
        Callback<Payload> completion = Callback.of(data -> finishEntry(entry, data), failure -> {
            removeEntry(entry);
            finishEntry(entry, null);
        });
        decoder.readRange(
                new ChunkRange(chunk, 0, chunk.getLength()),
                () -> admitDecode(entry),
                Callback.of(data -> store.makeDiscardable(data, completion), completion::onFailure));
    }

    /** A file's last reads are still waiting when its reader is forgotten. */
    private boolean admitDecode(Entry entry) {
        entry.arrived = (entry.equals(entries.get(entry.chunk)) || !entry.waiters.isEmpty())
                && arrivedBytes <= context.settings.getReadBufferBytes() / ARRIVED_DIVISOR;
        arrivedBytes += entry.arrived ? entry.chunk.getLength() : 0;
        return entry.arrived;
    }

    private void finishEntry(Entry entry, @Nullable Payload data) {
        arrivedBytes -= entry.arrived ? entry.chunk.getLength() : 0;
        fetchingBytes -= entry.chunk.getLength();
        entry.data = data;
        List<Runnable> waiters = List.copyOf(entry.waiters);
        entry.waiters.clear();
        waiters.forEach(Runnable::run);
        if (!entry.equals(entries.get(entry.chunk))) {
            releaseData(entry);
        }
        startQueuedFetches();
    }

    private void removeEntry(Entry entry) {
        if (entries.remove(entry.chunk, entry)) {
            queuedEntries.removeItem(entry);
            usedBytes -= entry.chunk.getLength();
            releaseData(entry);
        }
    }

    private static void releaseData(Entry entry) {
        if (entry.data != null) {
            entry.data.release();
            entry.data = null;
        }
    }
}

package io.spongepool.core.owner.read;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.read.CursorTable.Cursor;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.ToLongFunction;

/**
 * Has the idle local disks load chunks that also have clean copies, so that a reader gets the rate of the link plus that
 * of the disks. A chunk that is not loaded when its fetch starts comes from its copy, so no read waits for these loads.
 * See journal/design/own-disk-reads.md.
 */
final class OptionalReadAnnouncer {
    /** A seek costs about one chunk. */
    private static final int EXTENT_CHUNKS = 16;

    private static final int MIN_EXTENT_CHUNKS = 8;

    /** The part of the budget that stays unused. An owner with little more than that gains too little for the disk time. */
    private static final int RESERVED_CHUNKS = 4 * EXTENT_CHUNKS;

    /** An extent stays in memory until all chunks between its own are read, so it spans at most this many. */
    private static final int MAX_SPAN_CHUNKS = 2 * EXTENT_CHUNKS;

    /** The disks' time that may be announced and not loaded yet. */
    private static final long QUEUE_NANOS = 100 * Durations.MILLISECOND;

    /** An extent starts this long before its fetch, which covers the queue and its own load. */
    private static final long LEAD_NANOS = 400 * Durations.MILLISECOND;

    /** A listing takes time for each unread file, so it is not repeated for each read. */
    private static final long MIN_LISTING_INTERVAL_NANOS = QUEUE_NANOS / 4;

    private static final class FileState {
        /** In the order of their offsets. */
        final Queue<Chunk> announcedChunks = new ArrayDeque<>();

        long nextOffset;
        long fetchOffset;
        long scanOffset;
    }

    private final NodeContext context;
    private final DiskStore disk;
    private final CleanCopyTable cleanCopies;
    private final ToLongFunction<Session> requiredBytes;
    private final Map<OwnedFile, FileState> files = new HashMap<>();
    private final Queue<Chunk> loadingChunks = new ArrayDeque<>();
    private long loadingBytes;
    private long announcedBytes;
    private long lastListingNanos = Durations.NEVER;

    /** {@code requiredBytes} returns the memory to leave to the loads of a session's local chunks without copies. */
    OptionalReadAnnouncer(NodeContext context, CleanCopyTable cleanCopies, ToLongFunction<Session> requiredBytes) {
        this.requiredBytes = requiredBytes;
        this.context = context;
        this.disk = context.environment.disk();
        this.cleanCopies = cleanCopies;
    }

    /** Call for each sequential read. {@code mergeWidth} is the number of files read together. */
    void onRead(Cursor cursor, int mergeWidth) {
        OwnedFile file = cursor.file;
        if (file.getSession().getStoredBytes().localDisk() == 0) {
            return;
        }
        FileState state = advanceFile(cursor);
        long linkRate = context.settings.getLinkBytesPerSecond();
        // A reader that is far slower than the link gains nothing from the disks.
        if (cursor.getUnblockedBytesPerSecond() < linkRate / 2.0 || !hasRoom(file.getSession())) {
            return;
        }
        long leadBytes = Durations.getBytesIn(LEAD_NANOS, linkRate + disk.getWriteBytesPerSecond()) / mergeWidth;
        long startOffset = Math.max(state.fetchOffset, cursor.getNextOffset()) + leadBytes;
        if (mergeWidth == 1 && Math.max(startOffset, state.scanOffset) >= file.getLength()) {
            announceInUnreadFiles(file.getSession(), startOffset - file.getLength(), leadBytes);
        } else {
            announceExtent(file, startOffset, leadBytes);
        }
    }

    /** Call before a range of {@code chunk} is fetched. */
    void onFetch(Chunk chunk) {
        FileState state = files.get(chunk.getFile());
        if (state != null) {
            state.fetchOffset = Math.max(state.fetchOffset, chunk.getEndOffset());
            if (chunk.getOffset() < state.scanOffset && isLoading(chunk)) {
                cancelChunk(chunk);
            }
        }
    }

    void forgetFile(OwnedFile file) {
        FileState state = files.remove(file);
        if (state != null) {
            cancelChunks(state, Long.MAX_VALUE);
            removeFinishedLoads();
        }
    }

    private FileState advanceFile(Cursor cursor) {
        long offset = cursor.getNextOffset() - cursor.getRequestBytes();
        FileState previous = files.get(cursor.file);
        if (previous != null
                && offset != previous.nextOffset
                && cursor.getSequentialBytes() == cursor.getRequestBytes()) {
            // After a seek, the offsets of the earlier reads predict nothing.
            forgetFile(cursor.file);
        }
        FileState state = files.computeIfAbsent(cursor.file, unused -> new FileState());
        state.nextOffset = cursor.getNextOffset();
        cancelChunks(state, offset);
        return state;
    }

    private boolean hasRoom(Session session) {
        removeFinishedLoads();
        long limitBytes = disk.getPreloadLimitBytes() - (long) RESERVED_CHUNKS * context.settings.getChunkBytes();
        return loadingBytes <= Durations.getBytesIn(QUEUE_NANOS, disk.getWriteBytesPerSecond())
                && disk.getCommittedCacheBytes() <= limitBytes
                && announcedBytes + requiredBytes.applyAsLong(session) <= limitBytes;
    }

    /** Treats the unread files as one, which the reader of one file at a time is expected to read next. */
    private void announceInUnreadFiles(Session session, long startOffset, long leadBytes) {
        if (context.getRunningNanos() - lastListingNanos < MIN_LISTING_INTERVAL_NANOS) {
            return;
        }
        lastListingNanos = context.getRunningNanos();
        long offset = startOffset;
        for (OwnedFile file : session.getUnreadFiles()) {
            if (offset < -leadBytes || !hasRoom(session)) {
                return;
            }
            if (offset < file.getLength()
                    && file.getLength() >= MIN_EXTENT_CHUNKS * (long) context.settings.getChunkBytes()) {
                announceExtent(file, offset, leadBytes);
            }
            offset -= file.getLength();
        }
    }

    /** Announces the next extent that starts from {@code startOffset} to {@code leadBytes} after it, if there is one. */
    private void announceExtent(OwnedFile file, long startOffset, long leadBytes) {
        FileState state = files.computeIfAbsent(file, unused -> new FileState());
        if (state.scanOffset > startOffset + leadBytes) {
            return;
        }
        List<Chunk> chunks = new ArrayList<>();
        List<Long> addresses = new ArrayList<>();
        state.scanOffset = Math.max(state.scanOffset, Math.max(startOffset, file.getReadableOffset()));
        for (int count = 0;
                count < MAX_SPAN_CHUNKS && chunks.size() < EXTENT_CHUNKS && state.scanOffset < file.getLength();
                count++) {
            Chunk chunk = file.findChunk(state.scanOffset);
            state.scanOffset = chunk.getEndOffset();
            if (chunk.getLocation() instanceof Location.LocalDisk slot && cleanCopies.hasCopy(chunk)) {
                chunks.add(chunk);
                addresses.add(slot.address());
            }
        }
        if (chunks.size() >= MIN_EXTENT_CHUNKS) {
            disk.announceReads(addresses, file.getSession().getNumber(), DiskStore.OPTIONAL_READER_RANK);
            state.announcedChunks.addAll(chunks);
            loadingChunks.addAll(chunks);
            long bytes = chunks.stream().mapToLong(Chunk::getLength).sum();
            loadingBytes += bytes;
            announcedBytes += bytes;
        }
    }

    private void removeFinishedLoads() {
        while (!loadingChunks.isEmpty() && !isLoading(loadingChunks.element())) {
            loadingBytes -= loadingChunks.remove().getLength();
        }
    }

    private boolean isLoading(Chunk chunk) {
        return chunk.getLocation() instanceof Location.LocalDisk slot
                && disk.isAnnounced(slot.address())
                && !disk.isPreloaded(slot.address());
    }

    private void cancelChunks(FileState state, long endOffset) {
        while (!state.announcedChunks.isEmpty()
                && state.announcedChunks.element().getEndOffset() <= endOffset) {
            Chunk chunk = state.announcedChunks.remove();
            announcedBytes -= chunk.getLength();
            cancelChunk(chunk);
        }
    }

    private void cancelChunk(Chunk chunk) {
        if (chunk.getLocation() instanceof Location.LocalDisk slot) {
            disk.cancelOptionalRead(slot.address());
        }
    }
}

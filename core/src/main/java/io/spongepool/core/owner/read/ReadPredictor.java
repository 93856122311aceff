package io.spongepool.core.owner.read;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.read.CursorTable.Cursor;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Predicts the chunks that sequential readers will need, as far ahead as one kind of disks can load them. */
final class ReadPredictor {
    /** Bounds the loads for a reader that stops early, as a multiple of the bytes that it has read. */
    private static final int GROWTH_FACTOR = 16;

    private static final int LISTINGS_PER_HORIZON = 32;
    private static final int MIN_LOOKAHEAD_CHUNKS = 2;
    private static final int MAX_UNOPENED_FILE_COUNT = 4096;

    private static final class FileState {
        long nextOffset;
        long announcedOffset;
    }

    private static final class SessionState {
        final Map<OwnedFile, FileState> files = new HashMap<>();

        /** The files that a reader of one file at a time is expected to open next. */
        final Queue<OwnedFile> nextFiles = new ArrayDeque<>();

        /** The unread bytes of {@link #files}, and those of them that are announced. */
        long remainingBytes;

        long announcedBytes;

        FileState getOrCreateFile(OwnedFile file) {
            return files.computeIfAbsent(file, unused -> {
                remainingBytes += file.getLength();
                return new FileState();
            });
        }

        void setOffsets(FileState file, long nextOffset, long announcedOffset) {
            remainingBytes -= nextOffset - file.nextOffset;
            announcedBytes += (announcedOffset - nextOffset) - (file.announcedOffset - file.nextOffset);
            file.nextOffset = nextOffset;
            file.announcedOffset = announcedOffset;
        }
    }

    private final NodeContext context;
    private final long horizonNanos;
    private final ToLongFunction<Session> limitBytes;
    private final Consumer<Chunk> output;
    private final Map<Session, SessionState> sessions = new HashMap<>();

    /** A listing takes time for each file of a session, so it is not repeated for each read. */
    private long lastListingNanos = Durations.NEVER;

    /**
     * {@code output} receives the chunks that are read within {@code horizonNanos}, and within the session's next {@code
     * limitBytes}.
     */
    ReadPredictor(NodeContext context, long horizonNanos, ToLongFunction<Session> limitBytes, Consumer<Chunk> output) {
        this.context = context;
        this.horizonNanos = horizonNanos;
        this.limitBytes = limitBytes;
        this.output = output;
    }

    /** Call for each sequential read, before it is served. {@code mergeWidth} is the number of files read together. */
    void onRead(Cursor cursor, int mergeWidth) {
        OwnedFile file = cursor.file;
        long maxBytes = getMaxLookaheadBytes(file.getSession(), mergeWidth);
        if (maxBytes == 0) {
            return;
        }
        SessionState session = sessions.computeIfAbsent(file.getSession(), unused -> new SessionState());
        FileState state = session.getOrCreateFile(file);
        long offset = cursor.getNextOffset() - cursor.getRequestBytes();
        boolean seeks = offset > state.announcedOffset
                || (offset < state.nextOffset && cursor.getSequentialBytes() == cursor.getRequestBytes());
        session.setOffsets(state, offset, seeks ? offset : state.announcedOffset);
        announceChunks(session, file, cursor.getNextOffset());
        session.setOffsets(state, cursor.getNextOffset(), state.announcedOffset);
        long totalBytes = (long)
                Math.min((double) maxBytes, cursor.getUnblockedBytesPerSecond() * horizonNanos / Durations.SECOND);
        long lookaheadBytes = Math.min(
                (long) (getShare(session, cursor, mergeWidth) * totalBytes),
                GROWTH_FACTOR * cursor.getSequentialBytes());
        // Announcing half of the lookahead at a time gives the disks long extents.
        long fetchOffset = Math.max(state.nextOffset, cursor.prefetchOffset);
        if (state.announcedOffset - fetchOffset < lookaheadBytes / 2) {
            announceChunks(session, file, fetchOffset + lookaheadBytes);
        }
        if (mergeWidth == 1 && state.announcedOffset == file.getLength()) {
            announceNextFiles(session, file, Math.min(totalBytes, GROWTH_FACTOR * cursor.getSessionReadBytes()));
        }
    }

    void onFetch(ChunkRange range, int mergeWidth) {
        OwnedFile file = range.chunk().getFile();
        SessionState session = sessions.get(file.getSession());
        if (session != null && getMaxLookaheadBytes(file.getSession(), mergeWidth) > 0) {
            announceChunks(session, file, range.getFileEnd());
        }
    }

    void forgetFile(OwnedFile file) {
        SessionState session = sessions.get(file.getSession());
        FileState state = session == null ? null : session.files.remove(file);
        if (session != null && state != null) {
            session.setOffsets(state, file.getLength(), file.getLength());
            if (session.files.isEmpty()) {
                sessions.remove(file.getSession());
            }
        }
    }

    /** Outputs {@code chunk} again if it was predicted and is still unread. */
    void repeatChunk(Chunk chunk) {
        FileState state = findFileState(chunk.getFile());
        if (state != null && chunk.getOffset() >= state.nextOffset && chunk.getOffset() < state.announcedOffset) {
            output.accept(chunk);
        }
    }

    /** Returns 0 if whole chunks of all files would take too much memory. The disks' read-ahead loads parts of chunks. */
    private long getMaxLookaheadBytes(Session session, int mergeWidth) {
        long maxBytes = limitBytes.applyAsLong(session);
        return maxBytes / mergeWidth < (long) MIN_LOOKAHEAD_CHUNKS * context.settings.getChunkBytes() ? 0 : maxBytes;
    }

    /** A merge reads its runs in proportion to their lengths, which are known once it has opened them all. */
    private static double getShare(SessionState session, Cursor cursor, int mergeWidth) {
        double lengthShare = (double) (cursor.file.getLength() - cursor.getNextOffset()) / (session.remainingBytes + 1);
        return Math.max(1.0 / mergeWidth, session.files.size() >= mergeWidth ? lengthShare : 0);
    }

    /** Files are usually read in the order of their creation. A wrong guess uses up the lookahead, and so ends the guessing. */
    private void announceNextFiles(SessionState session, OwnedFile current, long lookaheadBytes) {
        if (session.announcedBytes >= lookaheadBytes / 2 || session.files.size() >= MAX_UNOPENED_FILE_COUNT / 2) {
            return;
        }
        long nowNanos = context.getRunningNanos();
        if (session.nextFiles.isEmpty() && nowNanos - lastListingNanos > horizonNanos / LISTINGS_PER_HORIZON) {
            lastListingNanos = nowNanos;
            current.getSession().getFiles().values().stream()
                    .dropWhile(file -> !file.equals(current))
                    .skip(1)
                    .forEach(session.nextFiles::add);
        }
        while (!session.nextFiles.isEmpty()
                && session.announcedBytes < lookaheadBytes
                && session.files.size() < MAX_UNOPENED_FILE_COUNT) {
            OwnedFile file = session.nextFiles.remove();
            if (file.isSealed() && !file.isDeleted() && file.getReadableOffset() == 0) {
                announceChunks(session, file, lookaheadBytes - session.announcedBytes);
            }
        }
    }

    private void announceChunks(SessionState session, OwnedFile file, long end) {
        FileState state = session.getOrCreateFile(file);
        while (state.announcedOffset < Math.min(end, file.getLength())) {
            Chunk chunk = file.findChunk(state.announcedOffset);
            session.setOffsets(state, state.nextOffset, chunk.getEndOffset());
            output.accept(chunk);
        }
    }

    private @Nullable FileState findFileState(OwnedFile file) {
        SessionState session = sessions.get(file.getSession());
        return session == null ? null : session.files.get(file);
    }

    /** Returns what {@code session} has yet to read. */
    long getRemainingBytes(Session session) {
        SessionState state = sessions.get(session);
        return state == null ? 0 : state.remainingBytes;
    }
}

package io.spongepool.core.owner.read;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.read.CursorTable.Cursor;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.protocol.TierBytes;

/**
 * Announces the chunks that sequential readers will need in the next seconds to their disks. The read cache lasts a merge
 * for a fraction of a second, which is less than a busy disk needs for a load. See journal/design/announced-reads.md.
 */
public final class ReadAnnouncer {
    /** The lookahead is what a reader takes in this fraction of the backing time: by default, in 25 s. */
    private static final int HORIZON_DIVISOR = 2;

    /** The announcements of this fraction of the horizon share their messages. */
    private static final int BATCH_DIVISOR = 32;

    private final NodeContext context;
    private final long horizonNanos;
    private final AnnouncementBatcher batcher;
    private final OptionalReadAnnouncer optionalReads;

    /** The two are separate, so that a shortage of this node's memory does not shorten the holders' lookahead. */
    private final ReadPredictor localPredictor;

    private final ReadPredictor remotePredictor;

    public ReadAnnouncer(NodeContext context, OwnerIdentity identity, CleanCopyTable cleanCopies, Rebuilder rebuilder) {
        this.context = context;
        horizonNanos = context.settings.getBackingTime().toNanos() / HORIZON_DIVISOR;
        localPredictor = new ReadPredictor(context, horizonNanos, this::getLocalLimitBytes, this::addLocalChunk);
        remotePredictor = new ReadPredictor(context, horizonNanos, this::getRemoteLimitBytes, this::addRemoteChunk);
        batcher = new AnnouncementBatcher(
                context,
                identity,
                cleanCopies,
                rebuilder,
                horizonNanos / BATCH_DIVISOR,
                remotePredictor::getRemainingBytes);
        optionalReads = new OptionalReadAnnouncer(context, cleanCopies, this::getRequiredLoadBytes);
        cleanCopies.setLossListener(chunk -> {
            localPredictor.repeatChunk(chunk);
            remotePredictor.repeatChunk(chunk);
        });
    }

    /** Call for each sequential read, before it is served. {@code mergeWidth} is the number of files read together. */
    void onRead(Cursor cursor, int mergeWidth) {
        optionalReads.onRead(cursor, mergeWidth);
        localPredictor.onRead(cursor, mergeWidth);
        remotePredictor.onRead(cursor, mergeWidth);
        batcher.sendIfPending(cursor.file.findChunk(cursor.getNextOffset() - 1));
    }

    /** Call before {@code range} is prefetched, since a disk guesses the reads that follow an unannounced one. */
    void onFetch(ChunkRange range, int mergeWidth) {
        optionalReads.onFetch(range.chunk());
        localPredictor.onFetch(range, mergeWidth);
        remotePredictor.onFetch(range, mergeWidth);
        batcher.sendIfPending(range.chunk());
    }

    void forgetFile(OwnedFile file) {
        optionalReads.forgetFile(file);
        localPredictor.forgetFile(file);
        remotePredictor.forgetFile(file);
    }

    private void addLocalChunk(Chunk chunk) {
        if (!(chunk.getLocation() instanceof Location.Remote)) {
            batcher.addChunk(chunk);
        }
    }

    private void addRemoteChunk(Chunk chunk) {
        if (!(chunk.getLocation() instanceof Location.LocalDisk)) {
            batcher.addChunk(chunk);
        }
    }

    /** Returns the lookahead whose chunks on the local disks fit in this node's memory. */
    private long getLocalLimitBytes(Session session) {
        TierBytes bytes = session.getBytesToRead();
        if (bytes.localDisk() == 0) {
            return getRemoteLimitBytes(session);
        }
        double localShare = (double) bytes.localDisk() / bytes.getTotal();
        long limitBytes = (long) (context.environment.disk().getPreloadLimitBytes() / localShare);
        return bytes.remoteMemory() + bytes.remoteDisk() == 0
                ? limitBytes
                : Math.min(limitBytes, getRemoteLimitBytes(session));
    }

    /**
     * Returns the memory that optional loads leave to the required ones: what those need for half of the horizon at the link's
     * rate, which is when a file's next chunks are announced.
     */
    private long getRequiredLoadBytes(Session session) {
        TierBytes bytes = session.getBytesToRead();
        long lookaheadBytes = Durations.getBytesIn(horizonNanos / 2, context.settings.getLinkBytesPerSecond());
        return (long) (bytes.localDisk() * Math.min(1, (double) lookaheadBytes / (double) (bytes.getTotal() + 1)));
    }

    /** Returns what the link carries within the horizon, or 0 if all of {@code session} is in memory. */
    private long getRemoteLimitBytes(Session session) {
        TierBytes storedBytes = session.getStoredBytes();
        return storedBytes.localDisk() + storedBytes.remoteDisk() == 0
                ? 0
                : Durations.getBytesIn(horizonNanos, context.settings.getLinkBytesPerSecond());
    }
}

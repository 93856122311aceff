package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;

/**
 * Groups chunks that are read and deleted together. A stream has files of its own in a disk store, so it is read with
 * few seeks, and deleted without being written. Little data shares stream 0, since a file costs system calls.
 */
final class StreamIds {
    private static final long SHARED_STREAM_ID = 0;
    private static final long MAX_SHARED_CHUNKS = 2;
    private static final long MIN_REMOTE_STREAM_CHUNKS = 64;

    private StreamIds() {}

    /** Chunks with a clean copy are kept apart, so that reading ahead in the others does not read them too. */
    static long getLocalStreamId(Chunk chunk, boolean hasCleanCopy, CoreSettings settings) {
        OwnedFile file = chunk.getFile();
        // The short chunks of many open files would interleave, and each cost a seek.
        long streamId = chunk.getOffset() < MAX_SHARED_CHUNKS * settings.getChunkBytes()
                        && (file.isSealed() || chunk.getLength() == settings.getChunkBytes())
                ? SHARED_STREAM_ID
                : ((file.getSession().getNumber() + 1) << Integer.SIZE) + file.getId();
        return hasCleanCopy ? ~streamId : streamId;
    }

    /** A holder gets few chunks of each file, so a session has one stream there. */
    static long getRemoteStreamId(Chunk chunk, boolean hasCleanCopy, CoreSettings settings) {
        Session session = chunk.getFile().getSession();
        return session.getStoredBytes().getTotal() < MIN_REMOTE_STREAM_CHUNKS * settings.getChunkBytes()
                ? SHARED_STREAM_ID
                : (hasCleanCopy ? ~session.getNumber() : session.getNumber() + 1);
    }
}

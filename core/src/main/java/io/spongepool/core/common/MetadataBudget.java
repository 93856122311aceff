package io.spongepool.core.common;

/**
 * Bounds the heap that files and chunks take. As the budget fills, the node first stops taking other nodes' chunks and
 * then refuses its largest sessions, so that the session that has filled it gets the error.
 */
public final class MetadataBudget {
    // Upper estimates of the objects and their index entries, with compressed pointers. Each is also about four times
    // what the
    // metadata log takes, so that the limit bounds that too. See journal/design/compact-metadata.md.

    /** A sealed file, apart from its first chunk and that chunk's parity. */
    public static final int FILE_BYTES = 96;

    /** What a file adds while it has staged bytes, several chunks or discarded ones. */
    public static final int FILE_DETAIL_BYTES = 240;

    public static final int FIRST_CHUNK_BYTES = 72;
    public static final int CHUNK_BYTES = 104;
    public static final int HELD_CHUNK_BYTES = 128;

    /** What a chunk adds while it is in the pool, or has a clean copy. */
    public static final int CACHED_CHUNK_BYTES = 176;

    /** A session below this fraction of the limit may use the last eighth. */
    private static final int SMALL_SESSION_DIVISOR = 64;

    private final long limitBytes;
    private final ByteCounter ownBytes = new ByteCounter("metadata of own chunks");
    private final ByteCounter heldBytes = new ByteCounter("metadata of held chunks");

    public MetadataBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return ownBytes.get() + heldBytes.get();
    }

    public void chargeOwnBytes(long delta) {
        ownBytes.add(delta);
    }

    /** Counts {@code delta} copies in memory. */
    public void chargeHeldChunks(int delta) {
        chargeHeldChunks(delta, true);
    }

    public void chargeHeldChunks(int delta, boolean inMemory) {
        heldBytes.add((long) delta * (HELD_CHUNK_BYTES + (inMemory ? CACHED_CHUNK_BYTES : 0)));
    }

    public boolean canHoldChunk() {
        return heldBytes.get() < limitBytes / 2 && getUsedBytes() < limitBytes / 4 * 3;
    }

    /** Returns whether a session whose metadata takes {@code sessionBytes} may add files and chunks. */
    public boolean canGrow(long sessionBytes) {
        return getUsedBytes() < (sessionBytes < limitBytes / SMALL_SESSION_DIVISOR ? limitBytes : limitBytes / 8 * 7);
    }
}

package io.spongepool.core.common;

/**
 * Bounds the heap that files and chunks take. As the budget fills, the node first stops taking other nodes' chunks and
 * then refuses its largest sessions, so that the session that has filled it gets the error.
 */
public final class MetadataBudget {
    // Upper estimates of the objects and their index entries, with compressed pointers.
    public static final int FILE_BYTES = 320;
    public static final int CHUNK_BYTES = 260;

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

    public void chargeHeldChunks(int delta) {
        heldBytes.add((long) delta * CHUNK_BYTES);
    }

    public boolean canHoldChunk() {
        return heldBytes.get() < limitBytes / 2 && getUsedBytes() < limitBytes / 4 * 3;
    }

    /** Returns whether a session whose metadata takes {@code sessionBytes} may add files and chunks. */
    public boolean canGrow(long sessionBytes) {
        return getUsedBytes() < (sessionBytes < limitBytes / SMALL_SESSION_DIVISOR ? limitBytes : limitBytes / 8 * 7);
    }
}

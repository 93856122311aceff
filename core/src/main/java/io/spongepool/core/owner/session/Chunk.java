package io.spongepool.core.owner.session;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.MetadataBudget;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.port.DiskStore;
import io.spongepool.protocol.Tier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of a file, or the parity of a stripe, with its committed location. */
public final class Chunk {
    public static final Location NO_LOCATION = new Location.Missing();
    public static final Location DISCARDED = new Location.Discarded();

    private final OwnedFile file;

    /** The position in the file's chunk list; negative for parity. */
    private final int index;

    private long offset;
    private int length;

    /** Defined for stripe members only: without parity, the client's checksums detect all that can be detected. */
    private int checksum;

    /** Null if the stored bytes are the plaintext. For a staged chunk, it is that of the latest placement attempt. */
    private @Nullable ChunkEncoding encoding;

    /** The {@link Location}, or only the holder of a remote one, whose other parts follow. That saves an object for each chunk. */
    private Object locationOrHolder = NO_LOCATION;

    private long sequence;
    private boolean inRemoteMemory;

    private @Nullable Stripe stripe;

    /** The move that has not yet been committed or canceled. */
    private @Nullable Move move;

    /** The copy at the location is missing, corrupt or unreadable. */
    private boolean damaged;

    public Chunk(OwnedFile file, int index) {
        this.file = file;
        this.index = index;
        file.chargeMetadata(getChargedBytes());
    }

    /** Returns what the metadata budget counts for this chunk, apart from its encoding. */
    public int getChargedBytes() {
        return index == 0 || index == -1 ? MetadataBudget.FIRST_CHUNK_BYTES : MetadataBudget.CHUNK_BYTES;
    }

    public OwnedFile getFile() {
        return file;
    }

    public int getIndex() {
        return index;
    }

    public long getOffset() {
        return offset;
    }

    void setOffset(long offset) {
        this.offset = offset;
    }

    public int getLength() {
        return length;
    }

    public void setLength(int length) {
        this.length = length;
    }

    public @Nullable ChunkEncoding getEncoding() {
        return encoding;
    }

    public void setEncoding(@Nullable ChunkEncoding newEncoding) {
        file.chargeMetadata((newEncoding == null ? 0 : newEncoding.getChargedBytes())
                - (encoding == null ? 0 : encoding.getChargedBytes()));
        encoding = newEncoding;
    }

    /** Returns the length of each copy outside staging, which is at most {@link #getLength}. */
    public int getStoredLength() {
        return encoding == null ? length : encoding.getStoredLength();
    }

    /** Returns the unit in which the plaintext is fetched, from the chunk's start. */
    public int getBlockBytes() {
        return encoding == null ? 1 : encoding.getBlockBytes();
    }

    /** Returns false for chunks that never leave this machine, and for stripes of storage format 1. */
    public boolean isEncrypted() {
        Chunk dataChunk = isParity() && stripe != null ? stripe.getMembers().get(0) : this;
        return dataChunk.encoding != null && dataChunk.encoding.isEncrypted();
    }

    public int getChecksum() {
        return checksum;
    }

    public void setChecksum(int checksum) {
        this.checksum = checksum;
    }

    public Location getLocation() {
        return locationOrHolder instanceof NodeInfo holder
                ? new Location.Remote(holder, sequence, inRemoteMemory)
                : (Location) locationOrHolder;
    }

    private void setLocation(Location location) {
        if (location instanceof Location.Remote remote) {
            locationOrHolder = remote.holder();
            sequence = remote.sequence();
        } else {
            locationOrHolder = location;
        }
        inRemoteMemory = location.tier() == Tier.REMOTE_MEMORY;
    }

    /** Returns the sequence number of the latest remote location. */
    public long getSequence() {
        return sequence;
    }

    public @Nullable Stripe getStripe() {
        return stripe;
    }

    public void setStripe(@Nullable Stripe stripe) {
        this.stripe = stripe;
    }

    public @Nullable Move getMove() {
        return move;
    }

    public Move startMove(Move.Purpose purpose, Payload data, Callback<Move> callback) {
        move = new Move(this, purpose, data, callback);
        return move;
    }

    void clearMove() {
        move = null;
    }

    public boolean isDamaged() {
        return damaged;
    }

    public void setDamaged(boolean damaged) {
        this.damaged = damaged;
    }

    public boolean isParity() {
        return index < 0;
    }

    public boolean isInLocalMemory() {
        return locationOrHolder instanceof Location location && location.tier() == Tier.LOCAL_MEMORY;
    }

    public boolean isInRemoteMemory() {
        return inRemoteMemory;
    }

    /** Returns whether the copy has been freed for good, by a discard or with its file. */
    public boolean isDiscarded() {
        return locationOrHolder instanceof Location.Discarded;
    }

    /** Returns whether the task has given up this chunk or its file. The parity of an uncommitted stripe is included. */
    public boolean isDeleted() {
        return file.isDeleted() || isDiscarded();
    }

    public Failure createDeletedFailure() {
        return file.isDeleted() ? file.createDeletedFailure() : file.createDiscardedFailure();
    }

    public Location.Staged getStagingSlot() {
        return (Location.Staged) locationOrHolder;
    }

    public int getSlotBytes() {
        return DiskStore.getSlotBytes(getStoredLength());
    }

    public long getEndOffset() {
        return offset + length;
    }

    /** Sets the length and location, and keeps the session's counters consistent with them. */
    public void update(int newLength, Location newLocation) {
        if (!isParity()) {
            Session session = file.getSession();
            Location location = getLocation();
            session.setStoredBytes(
                    session.getStoredBytes().plus(location.tier(), -length).plus(newLocation.tier(), newLength));
            if (length == 0 || location instanceof Location.Staged) {
                session.setWrittenBytes(
                        session.getWrittenBytes().plus(location.tier(), -length).plus(newLocation.tier(), newLength));
            } else if (newLocation instanceof Location.Staged) {
                // Its next placement takes the bytes from local memory, under which they may be counted already.
                long bytes = Math.min(length, session.getWrittenBytes().localDisk());
                session.setWrittenBytes(
                        session.getWrittenBytes().plus(Tier.LOCAL_DISK, -bytes).plus(Tier.LOCAL_MEMORY, bytes));
            }
        }
        length = newLength;
        setLocation(newLocation);
    }

    /** Takes a deleted or discarded chunk out of the session's stored bytes. Idempotent. */
    public void clearLocation() {
        if (!isParity() && !isDiscarded()) {
            file.getSession()
                    .setStoredBytes(file.getSession()
                            .getStoredBytes()
                            .plus(getLocation().tier(), -length));
        }
        setLocation(DISCARDED);
    }

    static List<LogRecord.ChunkState> toStates(List<Chunk> chunks) {
        List<LogRecord.ChunkState> states = new ArrayList<>(chunks.size());
        for (Chunk chunk : chunks) {
            states.add(new LogRecord.ChunkState(
                    chunk.index,
                    chunk.length,
                    chunk.checksum,
                    chunk.getLocation(),
                    chunk.locationOrHolder instanceof Location.Staged || chunk.isDiscarded() ? null : chunk.encoding));
        }
        return states;
    }
}

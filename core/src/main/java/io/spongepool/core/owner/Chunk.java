package io.spongepool.core.owner;

import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.ChunkStore;
import io.spongepool.protocol.Tier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of a file, or the parity of a stripe, with its committed location. */
final class Chunk {
    static final Location NO_LOCATION = new Location.Missing();

    final OwnedFile file;

    /** The position in the file's chunk list; negative for parity. */
    final int index;

    long offset;
    int length;

    /** Defined for stripe members only: without parity, the client's checksums detect all that can be detected. */
    int checksum;

    Location location = NO_LOCATION;

    @Nullable
    Stripe stripe;

    /** The move that has not yet been committed or canceled. */
    @Nullable
    Move move;

    /** The copy at the location is missing, corrupt or unreadable. */
    boolean damaged;

    Chunk(OwnedFile file, int index) {
        this.file = file;
        this.index = index;
    }

    boolean isParity() {
        return index < 0;
    }

    boolean isInLocalMemory() {
        return location.tier() == Tier.LOCAL_MEMORY;
    }

    boolean isOwnerBacked() {
        return location instanceof Location.Remote remote && remote.ownerBacked();
    }

    Location.Staged getStagingSlot() {
        return (Location.Staged) location;
    }

    int getSlotBytes() {
        return ChunkStore.getSlotBytes(length);
    }

    long getEndOffset() {
        return offset + length;
    }

    /** Sets the length and location, and keeps the session's counters consistent with them. */
    void update(int newLength, Location newLocation) {
        if (!isParity()) {
            Session session = file.session;
            session.storedBytes =
                    session.storedBytes.plus(location.tier(), -length).plus(newLocation.tier(), newLength);
            if (length == 0 || location instanceof Location.Staged) {
                session.writtenBytes =
                        session.writtenBytes.plus(location.tier(), -length).plus(newLocation.tier(), newLength);
            }
        }
        length = newLength;
        location = newLocation;
    }

    /** Takes the chunk of a deleted file out of the session's stored bytes. */
    void clearLocation() {
        if (!isParity()) {
            file.session.storedBytes = file.session.storedBytes.plus(location.tier(), -length);
        }
        location = NO_LOCATION;
    }

    static List<LogRecord.ChunkState> toStates(List<Chunk> chunks) {
        List<LogRecord.ChunkState> states = new ArrayList<>(chunks.size());
        for (Chunk chunk : chunks) {
            states.add(new LogRecord.ChunkState(chunk.index, chunk.length, chunk.checksum, chunk.location));
        }
        return states;
    }
}

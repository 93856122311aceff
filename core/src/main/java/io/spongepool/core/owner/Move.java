package io.spongepool.core.owner;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.log.Location;
import java.util.ArrayList;
import java.util.List;

/** The state of copying one chunk to a new location. {@link Mover} drives it. */
final class Move {
    enum Purpose {
        /** Copies a staged chunk to a smaller slot in local memory. */
        COMPACTION,
        /** Writes a staged chunk to the local disks, without parity. */
        LOCAL_PLACEMENT,
        STRIPE_PLACEMENT,
        EVICTION,
        REPAIR
    }

    enum State {
        COPYING,
        /** A copy exists at {@link #destination}, and waits for the commit. */
        STORED,
        FINISHED
    }

    final Chunk chunk;
    final Purpose purpose;

    /** Owned by the move while it is COPYING. */
    final Payload data;

    /** Succeeds when the copy is stored, and fails if the move ends before that. */
    final Callback<Move> callback;

    /** The machines of puts in flight and of the stored copy. */
    final List<String> destinationMachines = new ArrayList<>(1);

    State state = State.COPYING;
    Location destination = Chunk.NO_LOCATION;

    /** The number of writes in flight; more than one after a hedge. */
    int attemptCount;

    Move(Chunk chunk, Purpose purpose, Payload data, Callback<Move> callback) {
        this.chunk = chunk;
        this.purpose = purpose;
        this.data = data;
        this.callback = callback;
    }
}

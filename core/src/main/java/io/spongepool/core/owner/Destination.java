package io.spongepool.core.owner;

import io.spongepool.core.message.PeerMessage;

/** The outcome of choosing where to copy a chunk. */
sealed interface Destination {
    /** An outcome without a holder. */
    enum Local implements Destination {
        MEMORY,
        DISK,
        /** Some tier has space, but its queue or window is full. */
        WAIT,
        NO_SPACE
    }

    record Remote(RemoteHolder holder, PeerMessage.PutTarget target) implements Destination {}
}

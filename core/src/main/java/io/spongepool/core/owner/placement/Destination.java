package io.spongepool.core.owner.placement;

import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.peer.RemoteHolder;

/** The outcome of choosing where to copy a chunk. */
public sealed interface Destination {
    /** An outcome without a holder. */
    enum Local implements Destination {
        MEMORY,
        DISK,
        /** Some tier has space, but its queue or window is full. */
        WAIT,
        NO_SPACE
    }

    /** A put. With {@code cleanCopy}, the chunk also goes to some holder's memory. */
    record Remote(RemoteHolder holder, PeerMessage.PutTarget target, long priority, boolean cleanCopy)
            implements Destination {}
}

package io.spongepool.core.message;

import java.util.List;

/**
 * Whose chunks a holder has.
 *
 * @param unverifiedCount the chunks that it has yet to read after a restart, a disk error or the start of a health
 *     check
 */
public record HeldChunks(List<LeaseOwner> owners, int unverifiedCount) {
    /** An owner of at least one held chunk. After the holder's restart, {@code address} is empty until it renews. */
    public record LeaseOwner(long ownerId, String address) {}
}

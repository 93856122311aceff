package io.spongepool.core.message;

import java.util.List;

/**
 * Whose chunks a holder has.
 *
 * @param unverifiedCount the chunks that it lists in inventories but has not read since a restart or a disk error
 */
public record HeldChunks(List<LeaseOwner> owners, int unverifiedCount) {
    /** An owner of at least one held chunk. After the holder's restart, {@code address} is empty until it renews. */
    public record LeaseOwner(long ownerId, String address) {}
}

package io.spongepool.core.holder;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The last known address of each lease's owner, which the metadata log lacks. Thread-safe. */
public final class OwnerAddresses {
    private final Map<Long, String> addressesByOwnerId = new HashMap<>();

    /** Returns a copy, by owner id. */
    public synchronized Map<Long, String> getAddresses() {
        return Map.copyOf(addressesByOwnerId);
    }

    /** The previous process's addresses must be added before the core starts. */
    public synchronized void putAddress(long ownerId, String address) {
        addressesByOwnerId.put(ownerId, address);
    }

    @Nullable
    synchronized String findAddress(long ownerId) {
        return addressesByOwnerId.get(ownerId);
    }

    synchronized void removeAddress(long ownerId) {
        addressesByOwnerId.remove(ownerId);
    }

    synchronized void retainOwners(Set<Long> ownerIds) {
        addressesByOwnerId.keySet().retainAll(ownerIds);
    }
}

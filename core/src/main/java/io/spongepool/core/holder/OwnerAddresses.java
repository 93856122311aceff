package io.spongepool.core.holder;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The last known address of each lease's owner, which the metadata log lacks. Thread-safe. */
public final class OwnerAddresses {
    private final Map<Long, String> addressesByOwnerId = new ConcurrentHashMap<>();

    /** Returns a copy, by owner id. */
    public Map<Long, String> getAddresses() {
        return Map.copyOf(addressesByOwnerId);
    }

    /** The previous process's addresses must be added before the core starts. */
    public void putAddress(long ownerId, String address) {
        addressesByOwnerId.put(ownerId, address);
    }

    @Nullable
    String findAddress(long ownerId) {
        return addressesByOwnerId.get(ownerId);
    }

    void removeAddress(long ownerId) {
        addressesByOwnerId.remove(ownerId);
    }

    void retainOwners(Set<Long> ownerIds) {
        addressesByOwnerId.keySet().retainAll(ownerIds);
    }
}

package io.spongepool.node.local;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The random names of the claim files that the node's own process is using. The kernel does not report a process's
 * locks to itself, and another user can rename a file of the node's user, so only the name proves such a claim.
 */
public final class OwnClaims {
    private static final Set<String> FILE_NAMES = ConcurrentHashMap.newKeySet();

    private OwnClaims() {}

    public static void addClaim(String fileName) {
        FILE_NAMES.add(fileName);
    }

    public static void removeClaim(String fileName) {
        FILE_NAMES.remove(fileName);
    }

    static boolean containsClaim(String fileName) {
        return FILE_NAMES.contains(fileName);
    }
}

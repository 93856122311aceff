package io.spongepool.core.membership;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides memory by weighted max-min fairness. */
final class FairShares {
    /** A tenant, and the memory that it has or would use. */
    record Claim(String name, int weight, long bytes) {}

    private FairShares() {}

    /** Returns the shares of the tenants whose claims {@code capacityBytes} cannot satisfy. The others get their claims. */
    static Map<String, Long> computeShares(List<Claim> claims, long capacityBytes) {
        Map<String, Long> shares = new HashMap<>();
        long remainingWeight = claims.stream().mapToLong(Claim::weight).sum();
        long remainingBytes = capacityBytes;
        for (Claim claim : claims.stream()
                .sorted(Comparator.comparingDouble(claim -> (double) claim.bytes() / claim.weight()))
                .toList()) {
            long shareBytes = (long) ((double) remainingBytes / remainingWeight * claim.weight());
            if (shareBytes < claim.bytes()) {
                shares.put(claim.name(), shareBytes);
            }
            remainingBytes -= Math.min(shareBytes, claim.bytes());
            remainingWeight -= claim.weight();
        }
        return shares;
    }
}

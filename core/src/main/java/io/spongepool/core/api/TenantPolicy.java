package io.spongepool.core.api;

/** What the operator allows a tenant in the whole cluster. A limit of {@code Long.MAX_VALUE} is none. */
public record TenantPolicy(int weight, long memoryLimitBytes, long totalLimitBytes) {
    public static final TenantPolicy DEFAULT = new TenantPolicy(1, Long.MAX_VALUE, Long.MAX_VALUE);

    public boolean hasLimit() {
        return getSmallestLimitBytes() != Long.MAX_VALUE;
    }

    public long getSmallestLimitBytes() {
        return Math.min(memoryLimitBytes, totalLimitBytes);
    }
}

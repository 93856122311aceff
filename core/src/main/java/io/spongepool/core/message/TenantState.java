package io.spongepool.core.message;

/**
 * What a tracker tells one node about a tenant.
 *
 * @param otherMemoryBytes the sum of {@link TenantUsage#memoryBytes} over all other nodes
 * @param otherTotalBytes the same for {@link TenantUsage#totalBytes}
 * @param shareBytes the memory that the tenant may keep in the whole cluster, or {@code Long.MAX_VALUE} if it may keep all
 */
public record TenantState(String name, long otherMemoryBytes, long otherTotalBytes, long shareBytes) {}

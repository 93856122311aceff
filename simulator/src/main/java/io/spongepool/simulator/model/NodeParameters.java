package io.spongepool.simulator.model;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.TenantPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A simulated node's settings. Buffer sizes are multiples of the chunk size. */
public record NodeParameters(
        List<String> seeds,
        int chunkBytes,
        int stripeWidth,
        int bufferChunks,
        int workingSetSize,
        boolean strictTierOrder,
        Duration reportInterval,
        long quotaBytes,
        long linkRate,
        Duration backingTime,
        int maxQueuedReads,
        long totalQuotaBytes,
        Map<String, TenantPolicy> tenantPolicies)
        implements CoreSettings {
    /** Settings with no total quota, no tenant policies, and no limit on a holder's queue of reads. */
    public NodeParameters(
            List<String> seeds,
            int chunkBytes,
            int stripeWidth,
            int bufferChunks,
            int workingSetSize,
            boolean strictTierOrder,
            Duration reportInterval,
            long quotaBytes,
            long linkRate,
            Duration backingTime) {
        this(
                seeds,
                chunkBytes,
                stripeWidth,
                bufferChunks,
                workingSetSize,
                strictTierOrder,
                reportInterval,
                quotaBytes,
                linkRate,
                backingTime,
                Integer.MAX_VALUE,
                Long.MAX_VALUE,
                Map.of());
    }

    /** Settings with the default backing time. */
    public NodeParameters(
            List<String> seeds,
            int chunkBytes,
            int stripeWidth,
            int bufferChunks,
            int workingSetSize,
            boolean strictTierOrder,
            Duration reportInterval,
            long quotaBytes,
            long linkRate) {
        this(
                seeds,
                chunkBytes,
                stripeWidth,
                bufferChunks,
                workingSetSize,
                strictTierOrder,
                reportInterval,
                quotaBytes,
                linkRate,
                Duration.ofSeconds(50));
    }

    @Override
    public long getSessionTotalQuotaBytes() {
        return totalQuotaBytes;
    }

    @Override
    public TenantPolicy getTenantPolicy(String tenant) {
        return tenantPolicies.getOrDefault(tenant, TenantPolicy.DEFAULT);
    }

    @Override
    public boolean hasTenantLimits() {
        return tenantPolicies.values().stream().anyMatch(TenantPolicy::hasLimit);
    }

    @Override
    public int getMaxQueuedReads() {
        return maxQueuedReads;
    }

    @Override
    public Duration getBackingTime() {
        return backingTime;
    }

    @Override
    public List<String> getSeeds() {
        return seeds;
    }

    @Override
    public int getChunkBytes() {
        return chunkBytes;
    }

    @Override
    public int getMaxRequestBytes() {
        return 2 * chunkBytes;
    }

    @Override
    public int getStripeWidth() {
        return stripeWidth;
    }

    @Override
    public long getStagingBytes() {
        return (long) bufferChunks * chunkBytes;
    }

    @Override
    public long getReadBufferBytes() {
        return getStagingBytes();
    }

    @Override
    public long getInboundBufferBytes() {
        return getStagingBytes() / 2;
    }

    @Override
    public long getLinkBytesPerSecond() {
        return linkRate;
    }

    @Override
    public Duration getReportInterval() {
        return reportInterval;
    }

    @Override
    public int getWorkingSetSize() {
        return workingSetSize;
    }

    @Override
    public boolean isTierOrderStrict() {
        return strictTierOrder;
    }

    @Override
    public long getSessionMemoryQuotaBytes() {
        return quotaBytes;
    }
}

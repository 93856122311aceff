package io.spongepool.core.owner.session;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.TenantPolicy;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/** The tenants that have a session on this node. */
public final class TenantTable {
    /** Each node may be two steps ahead of what the others know, which makes a sixteenth of a limit in all. */
    private static final int STEP_DIVISOR = 32;

    private final CoreSettings settings;
    private final Map<String, Tenant> tenants = new LinkedHashMap<>();
    private Runnable changeListener = () -> {};
    private IntSupplier memberCount = () -> 1;

    TenantTable(CoreSettings settings) {
        this.settings = settings;
    }

    /** {@code listener} runs when a tenant with a limit arrives, or its memory changes. */
    public void connectCluster(IntSupplier clusterMemberCount, Runnable listener) {
        memberCount = clusterMemberCount;
        changeListener = listener;
    }

    public Collection<Tenant> getTenants() {
        return tenants.values();
    }

    /** Returns the change of use after which this node reports at once. It also bounds the unused part of a grant. */
    public long getStepBytes(Tenant tenant) {
        return tenant.getPolicy().hasLimit()
                ? Math.max(
                        settings.getChunkBytes(),
                        tenant.getPolicy().getSmallestLimitBytes() / STEP_DIVISOR / memberCount.getAsInt())
                : Long.MAX_VALUE;
    }

    Tenant getOrCreate(String name) {
        TenantPolicy policy = settings.getTenantPolicy(name);
        if (policy.hasLimit()) {
            changeListener.run();
        }
        return tenants.computeIfAbsent(name, unused -> new Tenant(name, policy, () -> changeListener.run()));
    }

    void removeIfUnused(Tenant tenant) {
        if (tenant.sessions.isEmpty()) {
            tenants.remove(tenant.getName());
        }
    }
}

package io.spongepool.core.owner.session;

import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.message.TenantState;
import io.spongepool.core.message.TenantUsage;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One tenant's sessions on this node, and what its limits leave to them. */
public final class Tenant {
    private final String name;
    private final TenantPolicy policy;
    private final Runnable changeListener;
    final Set<Session> sessions = new LinkedHashSet<>();
    private final ByteCounter memoryBytes = new ByteCounter("tenant memory");
    private long releasingBytes;
    private TenantState state;

    /** {@code changeListener} runs when the memory of a tenant with a limit changes. */
    Tenant(String name, TenantPolicy policy, Runnable changeListener) {
        this.name = name;
        this.policy = policy;
        this.changeListener = changeListener;
        state = new TenantState(name, 0, 0, Long.MAX_VALUE);
    }

    /** Returns the tenant of a session that no other has been assigned to. */
    public static String formatUserTenant(int userId) {
        return "user:" + Integer.toUnsignedString(userId);
    }

    public String getName() {
        return name;
    }

    public TenantPolicy getPolicy() {
        return policy;
    }

    public Set<Session> getSessions() {
        return Collections.unmodifiableSet(sessions);
    }

    public TenantState getState() {
        return state;
    }

    /** With null, the use on other nodes is unknown, and only that on this node counts. */
    public void setState(@Nullable TenantState newState) {
        state = newState != null ? newState : new TenantState(name, 0, 0, Long.MAX_VALUE);
    }

    /** Sets the part of the memory whose eviction has been requested. */
    public void setReleasingBytes(long bytes) {
        releasingBytes = bytes;
    }

    /** Returns this node's part of {@link TenantUsage#memoryBytes}. */
    public long getMemoryBytes() {
        return Math.max(0, memoryBytes.get() - releasingBytes);
    }

    public long getTotalBytes() {
        return sessions.stream().mapToLong(Session::getTotalBytes).sum();
    }

    /** Bytes that are being released still count, so that a slow disk cannot raise the limit. */
    long getMemoryRoomBytes() {
        return policy.memoryLimitBytes() - state.otherMemoryBytes() - memoryBytes.get();
    }

    /** Returns the part of the limit on all tiers that the other nodes leave, or {@code Long.MAX_VALUE}. */
    long getLocalTotalLimitBytes() {
        long limitBytes = policy.totalLimitBytes();
        return limitBytes == Long.MAX_VALUE ? limitBytes : limitBytes - state.otherTotalBytes();
    }

    void chargeMemory(long delta) {
        memoryBytes.add(delta);
        if (delta != 0 && policy.hasLimit()) {
            changeListener.run();
        }
    }
}

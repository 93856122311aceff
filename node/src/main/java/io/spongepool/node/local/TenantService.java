package io.spongepool.node.local;

import io.spongepool.protocol.SessionId;
import java.util.concurrent.CompletableFuture;

/** Finds the tenants of sessions. Thread-safe; no method blocks. */
public interface TenantService {
    /** The client of a request. {@code processId} is 0 if the node cannot see it. */
    record Requester(int userId, long processId, boolean administrator) {}

    /**
     * Assigns a session to the tenant of its client, or to that of {@code jobProcessId} if an administrator names one. The result
     * completes once a new session may write, so that its user's limits do not refuse the bytes of another tenant.
     */
    CompletableFuture<?> trackSession(SessionId id, Requester client, int jobProcessId);

    /** Fails with a {@link SecurityException} unless {@code client} may make this assignment. */
    CompletableFuture<?> assignTenant(Requester client, String tenant, long processId);
}

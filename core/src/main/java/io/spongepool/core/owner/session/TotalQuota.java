package io.spongepool.core.owner.session;

import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.status.Text;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The limits on a session's growth: the node's metadata budget, and the optional quotas for all tiers together. */
public final class TotalQuota {
    /** Covers several ticks. */
    private static final long REVOCATION_NANOS = Durations.SECOND;

    private final NodeContext context;
    private final SessionTable sessions;

    public TotalQuota(NodeContext context, SessionTable sessions) {
        this.context = context;
        this.sessions = sessions;
    }

    /** Returns the refusal of {@code additionalBytes} more for {@code session}, or null if they are within the quotas. */
    public @Nullable Failure findViolation(Session session, long additionalBytes) {
        return findViolation(session, additionalBytes, Session::getTotalBytes);
    }

    /**
     * Returns whether only unused grants keep out {@code additionalBytes} more for {@code session}, and if so has them
     * revoked. The caller waits, and repeats the call at each tick.
     */
    public boolean tryRevokeGrants(Session session, long additionalBytes) {
        if (findViolation(session, additionalBytes) == null
                || findViolation(session, additionalBytes, other -> other.getTotalBytes() - other.getRevocableBytes())
                        != null) {
            return false;
        }
        session.revocationNanos = context.getNanos();
        if (context.settings.getUserTotalQuotaBytes() != Long.MAX_VALUE) {
            streamUserSessions(session).forEach(other -> other.revocationNanos = session.revocationNanos);
        }
        if (session.getTenant().getPolicy().totalLimitBytes() != Long.MAX_VALUE) {
            session.getTenant().sessions.forEach(other -> other.revocationNanos = session.revocationNanos);
        }
        return true;
    }

    /** Returns whether an append waits for the unused grant of {@code session}. */
    public boolean isRevokingGrant(Session session) {
        return context.getNanos() - session.revocationNanos < REVOCATION_NANOS;
    }

    /** Returns the bytes that the quotas leave to {@code session}. */
    public long getRoomBytes(Session session) {
        long userQuotaBytes = context.settings.getUserTotalQuotaBytes();
        return Math.min(
                Math.min(
                        context.settings.getSessionTotalQuotaBytes() - session.getTotalBytes(),
                        getTenantRoomBytes(session.getTenant(), Session::getTotalBytes)),
                userQuotaBytes == Long.MAX_VALUE
                        ? userQuotaBytes
                        : userQuotaBytes
                                - streamUserSessions(session)
                                        .mapToLong(Session::getTotalBytes)
                                        .sum());
    }

    private @Nullable Failure findViolation(Session session, long additionalBytes, ToLongFunction<Session> usage) {
        Failure metadataFailure = session.checkMetadataBudget();
        if (metadataFailure != null) {
            return metadataFailure;
        }
        long sessionQuotaBytes = context.settings.getSessionTotalQuotaBytes();
        if (usage.applyAsLong(session) + additionalBytes > sessionQuotaBytes) {
            return createRefusal("The session", "quota.session-total", sessionQuotaBytes);
        }
        Tenant tenant = session.getTenant();
        if (additionalBytes > getTenantRoomBytes(tenant, usage)) {
            return new Failure(
                    Failure.Kind.NO_SPACE,
                    "Tenant " + tenant.getName() + " would exceed its limit of "
                            + Text.formatMebibytes(tenant.getPolicy().totalLimitBytes()) + " in tenants.total-limits");
        }
        long userQuotaBytes = context.settings.getUserTotalQuotaBytes();
        int userId = session.getDescriptor().userId();
        return userQuotaBytes != Long.MAX_VALUE
                        && streamUserSessions(session).mapToLong(usage).sum() + additionalBytes > userQuotaBytes
                ? createRefusal("User " + Integer.toUnsignedString(userId), "quota.user-total", userQuotaBytes)
                : null;
    }

    private static long getTenantRoomBytes(Tenant tenant, ToLongFunction<Session> usage) {
        long limitBytes = tenant.getLocalTotalLimitBytes();
        return limitBytes == Long.MAX_VALUE
                ? limitBytes
                : limitBytes - tenant.sessions.stream().mapToLong(usage).sum();
    }

    private Stream<Session> streamUserSessions(Session session) {
        int userId = session.getDescriptor().userId();
        return sessions.getSessions().stream()
                .filter(other -> other.getDescriptor().userId() == userId);
    }

    private static Failure createRefusal(String subject, String setting, long quotaBytes) {
        return new Failure(
                Failure.Kind.NO_SPACE,
                subject + " would exceed the node's " + setting + " of " + Text.formatMebibytes(quotaBytes));
    }
}

package io.spongepool.core.owner.session;

import io.spongepool.core.api.Failure;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.status.Text;
import org.jspecify.annotations.Nullable;

/** The limits on a session's growth: the node's metadata budget, and the optional quotas for all tiers together. */
public final class TotalQuota {
    private final NodeContext context;
    private final SessionTable sessions;

    public TotalQuota(NodeContext context, SessionTable sessions) {
        this.context = context;
        this.sessions = sessions;
    }

    /** Returns the refusal of {@code additionalBytes} more for {@code session}, or null if they are within the quotas. */
    public @Nullable Failure findViolation(Session session, long additionalBytes) {
        Failure metadataFailure = session.checkMetadataBudget();
        if (metadataFailure != null) {
            return metadataFailure;
        }
        long sessionQuotaBytes = context.settings.getSessionTotalQuotaBytes();
        if (getTotalBytes(session) + additionalBytes > sessionQuotaBytes) {
            return createRefusal("The session", "quota.session-total", sessionQuotaBytes);
        }
        long userQuotaBytes = context.settings.getUserTotalQuotaBytes();
        int userId = session.getDescriptor().userId();
        return userQuotaBytes != Long.MAX_VALUE && sumUserBytes(userId) + additionalBytes > userQuotaBytes
                ? createRefusal("User " + Integer.toUnsignedString(userId), "quota.user-total", userQuotaBytes)
                : null;
    }

    /** Returns the bytes that the quotas leave to {@code session}. */
    public long getRoomBytes(Session session) {
        long userQuotaBytes = context.settings.getUserTotalQuotaBytes();
        return Math.min(
                context.settings.getSessionTotalQuotaBytes() - getTotalBytes(session),
                userQuotaBytes == Long.MAX_VALUE
                        ? userQuotaBytes
                        : userQuotaBytes - sumUserBytes(session.getDescriptor().userId()));
    }

    private long sumUserBytes(int userId) {
        return sessions.getSessions().stream()
                .filter(session -> session.getDescriptor().userId() == userId)
                .mapToLong(TotalQuota::getTotalBytes)
                .sum();
    }

    private static long getTotalBytes(Session session) {
        return session.getStoredBytes().getTotal() + session.getAppendingBytes().get() + session.getGrantedBytes();
    }

    private static Failure createRefusal(String subject, String setting, long quotaBytes) {
        return new Failure(
                Failure.Kind.NO_SPACE,
                subject + " would exceed the node's " + setting + " of " + Text.formatMebibytes(quotaBytes));
    }
}

package io.spongepool.core.owner.tenant;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.owner.session.Tenant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** What each session has recently written and read, and the memory that it has lacked. */
final class ActivityTable {
    /** Covers a report, a release and the refresh of the holders' loads. */
    private static final long HORIZON_NANOS = 2 * Durations.SECOND;

    /** A session below this part of its disks' rate does not wait for storage, and so frees its memory no sooner with more. */
    private static final int ACTIVE_RATE_DIVISOR = 4;

    /** 300 s with the defaults, which covers the writes and the merge of the largest task of a peak. */
    private static final int BACKING_TIMES_PER_TURN = 6;

    private static final class Activity {
        long writtenBytes;
        long readBytes;
        long lastWriteNanos = Durations.NEVER;
        long turnStartNanos = Durations.NEVER;

        /** Sums in which each byte decays with the time constant {@link #HORIZON_NANOS}. */
        double recentWrittenBytes;

        double recentReadBytes;

        /** The bytes for which no memory was found, since the session last paused. */
        long missedBytes;

        Activity(Session session) {
            writtenBytes = session.getTotalWrittenBytes();
        }
    }

    private final NodeContext context;
    private final Map<Session, Activity> activities = new HashMap<>();
    private long lastUpdateNanos;

    ActivityTable(NodeContext context, SessionTable sessions) {
        this.context = context;
        sessions.addEndListener(activities::remove);
    }

    void updateSessions(Collection<Session> sessions) {
        long nowNanos = context.getRunningNanos();
        // StrictMath keeps a simulation's replay identical on all machines.
        double decay = StrictMath.exp((double) (lastUpdateNanos - nowNanos) / HORIZON_NANOS);
        lastUpdateNanos = nowNanos;
        for (Session session : sessions) {
            Activity activity = activities.computeIfAbsent(session, Activity::new);
            long addedBytes = Math.max(0, session.getTotalWrittenBytes() - activity.writtenBytes);
            activity.writtenBytes += addedBytes;
            activity.recentWrittenBytes = activity.recentWrittenBytes * decay + (double) addedBytes;
            activity.recentReadBytes =
                    activity.recentReadBytes * decay + (double) (session.getRequestedReadBytes() - activity.readBytes);
            activity.readBytes = session.getRequestedReadBytes();
            if (addedBytes > 0 || session.getFlushingBytes().get() > 0) {
                activity.lastWriteNanos = nowNanos;
                activity.missedBytes += session.isShortOfMemory() ? addedBytes : 0;
            } else if (nowNanos - activity.lastWriteNanos > HORIZON_NANOS) {
                activity.missedBytes = 0;
            }
        }
    }

    /**
     * Returns the memory that the sessions which are writing and have found none would add. It grows until they find some.
     */
    long getDemandBytes(Tenant tenant) {
        long bytes = 0;
        for (Session session : tenant.getSessions()) {
            Activity activity = activities.get(session);
            if (activity != null && activity.missedBytes > 0) {
                bytes += (long) activity.recentWrittenBytes
                        + Math.min(
                                activity.missedBytes, session.getStoredBytes().getTotal());
            }
        }
        return bytes;
    }

    /** Returns whether {@code session} is active and within its turn, which starts at the first call. */
    boolean tryContinueTurn(Session session) {
        Activity activity = activities.get(session);
        long minBytes = Durations.getBytesIn(
                HORIZON_NANOS, context.environment.disk().getWriteBytesPerSecond() / ACTIVE_RATE_DIVISOR);
        if (activity == null || activity.recentWrittenBytes + activity.recentReadBytes < (double) minBytes) {
            return false;
        }
        if (activity.turnStartNanos == Durations.NEVER) {
            activity.turnStartNanos = lastUpdateNanos;
        }
        return lastUpdateNanos - activity.turnStartNanos
                < BACKING_TIMES_PER_TURN * context.settings.getBackingTime().toNanos();
    }
}

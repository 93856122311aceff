package io.spongepool.core.owner.placement;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.PeerMessage.AnnounceWrites;
import io.spongepool.core.message.Priority;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import java.util.List;

/**
 * Gives each session its {@link Priority}. Small sessions go first, which is best for the mean. But the last merges leave
 * the disks idle, so near the end of a peak the sessions that need the longest to finish go first. Owners see that end
 * coming by announcing their remaining writes to their holders, which report the sum. See journal/design/least-slack.md.
 */
public final class SessionRanking {
    /** A session is critical if the holders' forecast is at most this multiple of the least time that it still needs. */
    private static final double CRITICAL_RATIO = 1.25;

    /** With age, a session's priority rises as if its size changed at this part of the link's rate. */
    private static final int AGING_DIVISOR = 2;

    private static final long NEVER_CRITICAL = Long.MAX_VALUE;

    private final NodeContext context;
    private final OwnerIdentity identity;
    private final SessionTable sessions;
    private final WorkingSet workingSet;
    private long lastAnnouncementNanos = Durations.NEVER;
    private long minCriticalNanos = NEVER_CRITICAL;

    public SessionRanking(NodeContext context, OwnerIdentity identity, SessionTable sessions, WorkingSet workingSet) {
        this.context = context;
        this.identity = identity;
        this.sessions = sessions;
        this.workingSet = workingSet;
    }

    public void onTick() {
        if (!workingSet.isActive()) {
            minCriticalNanos = NEVER_CRITICAL;
        } else if (context.getRunningNanos() - lastAnnouncementNanos >= AnnounceWrites.INTERVAL_NANOS) {
            lastAnnouncementNanos = context.getRunningNanos();
            List<RemoteHolder> holders = workingSet.getMembers().stream()
                    .filter(holder -> holder.isAnswering() && !holder.isDiskBusy())
                    .toList();
            minCriticalNanos = computeMinCriticalNanos(holders);
            announceWrites(holders);
        }
    }

    /** The first call for a session with an announced size starts its aging. */
    long getPriority(Session session) {
        long writtenBytes = session.getTotalWrittenBytes();
        long expectedBytes = session.getExpectedBytes();
        if (isSmall(session) || context.settings.isTierOrderStrict()) {
            return Priority.URGENT;
        }
        // The multiplier spreads similar hash codes over the high bits.
        long tieBreaker = session.getDescriptor().id().hashCode() * 0x9e3779b97f4a7c15L;
        if (writtenBytes / 2 >= expectedBytes) {
            return Priority.ofSession(writtenBytes, expectedBytes, tieBreaker);
        }
        if (session.getRankedSinceNanos() == Durations.NEVER) {
            session.setRankedSinceNanos(context.getNanos());
        }
        // Loads are stale, so with a steady rise every waiting session would exceed the priority that they admit.
        long stepNanos = context.settings.getBackingTime().toNanos();
        long ageNanos =
                stepNanos * Long.highestOneBit((context.getNanos() - session.getRankedSinceNanos()) / stepNanos);
        long remainingNanos = getRemainingNanos(session);
        if (remainingNanos >= minCriticalNanos) {
            return Priority.addAge(Priority.ofCriticalSession(remainingNanos, tieBreaker), ageNanos / AGING_DIVISOR);
        }
        return Priority.addAge(
                Priority.ofSession(writtenBytes, expectedBytes, tieBreaker),
                Durations.getBytesIn(ageNanos, context.settings.getLinkBytesPerSecond() / AGING_DIVISOR));
    }

    /** Returns the time for the remaining writes and the merge of {@code session}, if no disk delays them. */
    private long getRemainingNanos(Session session) {
        double bytes = (double) getRemainingBytes(session) + (double) session.getExpectedBytes();
        // Stays below the threshold that no session reaches.
        return Math.min(
                NEVER_CRITICAL - 1, (long) (bytes / NodeSpeed.getTaskBytesPerSecond(context) * Durations.SECOND));
    }

    private static long getRemainingBytes(Session session) {
        return Math.max(0, session.getExpectedBytes() - session.getTotalWrittenBytes());
    }

    /** A session is small until it exceeds what the local disks write in the backing time. */
    private boolean isSmall(Session session) {
        return Math.max(session.getTotalWrittenBytes(), session.getExpectedBytes())
                < Durations.getBytesIn(
                        context.settings.getBackingTime().toNanos(),
                        context.environment.disk().getWriteBytesPerSecond());
    }

    /** Large sessions keep more bytes alive, so none is critical while memory may run out. */
    private long computeMinCriticalNanos(List<RemoteHolder> holders) {
        double forecastBytes = 0;
        double freeBytes = 0;
        double diskBytesPerSecond = 0;
        for (RemoteHolder holder : holders) {
            Load load = holder.getLoad();
            if (load.forecastNanos() > 0) {
                forecastBytes += load.getForecastBytes();
                freeBytes += Math.max(load.memoryFreeBytes(), load.cleanCopyFreeBytes());
                diskBytesPerSecond += load.diskBytesPerSecond();
            }
        }
        return Load.isEndOfPeak((long) forecastBytes, (long) freeBytes)
                ? (long) (forecastBytes / diskBytesPerSecond / CRITICAL_RATIO * Durations.SECOND)
                : NEVER_CRITICAL;
    }

    private void announceWrites(List<RemoteHolder> holders) {
        double remainingBytes = 0;
        long priority = Priority.LOWEST;
        for (Session session : sessions.getSessions()) {
            // A session that has stopped writing may have announced too much.
            if (session.getStagedBytes().get() > 0 && !isSmall(session)) {
                remainingBytes += (double) getRemainingBytes(session);
                priority = Math.max(priority, getPriority(session));
            }
        }
        long diskBytesPerSecond = holders.stream()
                .mapToLong(holder -> holder.getLoad().diskBytesPerSecond())
                .sum();
        if (priority > Priority.LOWEST && diskBytesPerSecond > 0) {
            AnnounceWrites announcement = new AnnounceWrites(
                    identity.getOwnerId(), (long) (remainingBytes / diskBytesPerSecond * Durations.SECOND), priority);
            holders.forEach(holder -> context.send(holder.getNode(), announcement));
        }
    }
}

package io.spongepool.core.owner.ledger;

import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.Text;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Records the data that was unreadable at its deletion. That also ends its degradation, which must not look like a repair. */
final class LossRecorder {
    /** By then, a restarted owner has found its unreachable holders again. */
    private static final long DETECTION_NANOS = 10 * Durations.SECOND;

    private final NodeContext context;
    private final SessionTable sessions;
    private final Map<Session, Long> lostBytesBySession = new HashMap<>();

    LossRecorder(NodeContext context, SessionTable sessions) {
        this.context = context;
        this.sessions = sessions;
        sessions.addEndListener(this::withdrawRestoredLoss);
    }

    /** A task can read its data and end before the first scan. A failed read is an event of its own. */
    private void withdrawRestoredLoss(Session session) {
        if (session.hasRead() && context.getRunningNanos() < DETECTION_NANOS) {
            Map<String, Problem> losses = new LinkedHashMap<>(context.problems.getProvisionalEvents());
            losses.remove(getSubject(session));
            context.problems.setProvisionalEvents(losses);
        }
    }

    /** Once all holders have confirmed their copies, {@code nextScan} replaces what the previous process has found. */
    void recordLosses(StripeScan lastScan, StripeScan nextScan, BooleanSupplier holdersConfirmed) {
        Map<String, Problem> provisionalLosses = new LinkedHashMap<>();
        if (context.getRunningNanos() < DETECTION_NANOS) {
            Map<String, Problem> restoredLosses = resolveRestoredLosses();
            if (!restoredLosses.isEmpty() && !holdersConfirmed.getAsBoolean()) {
                provisionalLosses.putAll(restoredLosses);
            }
        }
        lostBytesBySession.keySet().removeIf(session -> session.getFiles().isEmpty());
        Set<Session> affectedSessions = new LinkedHashSet<>();
        lastScan.getUnreadableBytesByFile().forEach((file, bytes) -> {
            if (file.isDeleted()) {
                nextScan.getUnreadableBytesByFile().remove(file);
                lostBytesBySession.merge(file.getSession(), bytes, Long::sum);
                affectedSessions.add(file.getSession());
            }
        });
        for (Session session : affectedSessions) {
            context.problems.recordEvent(
                    getSubject(session), describeLoss(session, lostBytesBySession.getOrDefault(session, 0L)));
        }
        // The task may end while this node is down.
        nextScan.getUnreadableBytesBySession()
                .forEach((session, bytes) -> provisionalLosses.put(getSubject(session), describeLoss(session, bytes)));
        context.problems.setProvisionalEvents(provisionalLosses);
    }

    /** Records the provisional losses of the sessions that have ended, and returns the others. */
    private Map<String, Problem> resolveRestoredLosses() {
        Map<String, Problem> losses = new LinkedHashMap<>(context.problems.getProvisionalEvents());
        if (!losses.isEmpty()) {
            Set<String> subjects = sessions.getSessions().stream()
                    .map(LossRecorder::getSubject)
                    .collect(Collectors.toSet());
            losses.forEach((subject, loss) -> {
                if (!subjects.contains(subject)) {
                    context.problems.recordEvent(subject, loss);
                }
            });
            losses.keySet().retainAll(subjects);
        }
        return losses;
    }

    private static String getSubject(Session session) {
        return session.getDescriptor().id().toString();
    }

    private static Problem describeLoss(Session session, long bytes) {
        SessionDescriptor descriptor = session.getDescriptor();
        return Problem.createWarning(
                Problem.DATA_LOST,
                Text.formatMebibytes(bytes) + " of task " + Text.truncateTaskName(descriptor.taskName())
                        + " was still unreadable when the task ended or deleted it");
    }
}

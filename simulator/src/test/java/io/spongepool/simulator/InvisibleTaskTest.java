package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.SessionId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The session of a task in another PID namespace, which the owner knows only by its connection. */
class InvisibleTaskTest {
    private static final SessionId SESSION_ID = new SessionId(1, 1);

    private final StatusFixture cluster = new StatusFixture(1, 3);
    private long otherSessionCount;

    @BeforeEach
    void openSession() {
        cluster.queue.runFor(60 * SECOND);
        otherSessionCount = cluster.owner.getStatus().get(Metric.SESSIONS);
        SessionDescriptor descriptor =
                new SessionDescriptor(SESSION_ID, new SessionDescriptor.Token(1, 1), "task", "", 1000, 0, 0);
        cluster.owner.execute(core ->
                core.getSpillService().openSession(descriptor, Callback.of(status -> {}, cluster.failures::add)));
        cluster.queue.runFor(SECOND);
    }

    /** The owner may die just before it ends the session, and its holders then wait for a lease of 45 s. */
    @Test
    void endsSessionEarlyEnoughForCleanupWithinSixtySeconds() {
        cluster.owner.execute(core -> core.getSpillService().detachSession(SESSION_ID));
        cluster.queue.runFor(11 * SECOND);
        assertThat(countSessions()).isEqualTo(otherSessionCount + 1);
        cluster.queue.runFor(2 * SECOND);
        assertThat(countSessions()).isEqualTo(otherSessionCount);
    }

    @Test
    void keepsSessionForTwentySecondsAfterRestart() {
        cluster.killNode(cluster.owner);
        cluster.startNode(cluster.owner);
        cluster.queue.runFor(19 * SECOND);
        assertThat(countSessions()).isEqualTo(otherSessionCount + 1);
        cluster.queue.runFor(2 * SECOND);
        assertThat(countSessions()).isEqualTo(otherSessionCount);
    }

    private long countSessions() {
        return cluster.owner.getStatus().get(Metric.SESSIONS);
    }
}

package io.spongepool.node.peer.addressing;

import io.spongepool.core.status.Problem;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies that other nodes can connect to this one, by asking a connected peer to dial it. Thread-safe. */
public final class ReachabilityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ReachabilityCheck.class);
    private static final int INTERVAL_SECONDS = 60;
    private static final int RETRY_SECONDS = 4;

    private int remainingSeconds;
    private @Nullable Problem problem;

    /** Called once a second. Returns whether to send a dial request. */
    public synchronized boolean countDown() {
        return --remainingSeconds <= 0;
    }

    public synchronized void recordRequest() {
        remainingSeconds = RETRY_SECONDS;
    }

    /** Any inbound connection of another node is proof too, so a busy node sends no requests. */
    public synchronized void recordSuccess() {
        if (problem != null) {
            LOG.info("Other nodes can connect to this node again");
        }
        problem = null;
        remainingSeconds = INTERVAL_SECONDS;
    }

    public synchronized void recordFailure(String peerAddress, String error) {
        boolean first = problem == null;
        problem = Problem.createWarning(
                "Unreachable",
                "Node " + peerAddress + " cannot connect to this node (" + error
                        + "), so it lends nothing; check node.host, network.bind and the firewall");
        if (first) {
            LOG.warn("{}", problem.message());
        }
    }

    public synchronized Optional<Problem> findProblem() {
        return Optional.ofNullable(problem);
    }
}

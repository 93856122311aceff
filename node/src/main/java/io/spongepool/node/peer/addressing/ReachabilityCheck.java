package io.spongepool.node.peer.addressing;

import io.spongepool.core.port.Network;
import io.spongepool.core.status.Problem;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies that other nodes can connect to this one, by asking connected peers to dial it. A failure may be the fault of
 * that peer's own firewall, so it counts only once the other peers have been asked too. Thread-safe.
 */
public final class ReachabilityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ReachabilityCheck.class);
    private static final int INTERVAL_SECONDS = 60;
    private static final int RETRY_SECONDS = 4;
    /** Ends a requested check to which no peer replies. */
    private static final int MAX_PENDING_SECONDS = 30;
    /** The number of peers whose failures are conclusive, however many others are connected. */
    private static final int CONCLUSIVE_FAILURE_COUNT = 3;

    /** Both sets cover the time since the last success. */
    private final Set<String> askedPeers = new HashSet<>();

    private final Set<String> failedPeers = new HashSet<>();
    private int remainingSeconds;
    private int pendingSeconds;
    private @Nullable Problem lastFailure;
    private volatile @Nullable Problem problem;

    /** Called once a second. Returns whether to send a dial request. */
    public synchronized boolean countDown() {
        pendingSeconds = Math.max(0, pendingSeconds - 1);
        return --remainingSeconds <= 0;
    }

    /** Makes a dial request due. Returns false if a requested check is pending, or the last success is under 1 s old. */
    public synchronized boolean requestCheck() {
        if (pendingSeconds > 0 || remainingSeconds == INTERVAL_SECONDS) {
            return false;
        }
        pendingSeconds = MAX_PENDING_SECONDS;
        remainingSeconds = 0;
        return true;
    }

    /** Returns whether a requested check has no result yet. */
    public synchronized boolean isPending() {
        return pendingSeconds > 0 && problem == null;
    }

    /** Returns the index of the next of {@code connectedPeers} to ask, of which there is at least one. */
    public synchronized int selectPeer(List<String> connectedPeers) {
        List<String> candidates = connectedPeers.stream()
                .filter(address -> !askedPeers.contains(address))
                .toList();
        if (lastFailure != null && (candidates.isEmpty() || failedPeers.size() >= CONCLUSIVE_FAILURE_COUNT)) {
            if (problem == null) {
                LOG.warn("{}", lastFailure.message());
            }
            problem = lastFailure;
        }
        candidates = candidates.isEmpty() ? connectedPeers : candidates;
        String address = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
        askedPeers.add(address);
        remainingSeconds = RETRY_SECONDS;
        return connectedPeers.indexOf(address);
    }

    /** Any inbound connection of another node is proof too, so a busy node sends no requests. */
    public synchronized void recordSuccess() {
        if (problem != null) {
            LOG.info("Other nodes can connect to this node again");
        }
        problem = null;
        lastFailure = null;
        pendingSeconds = 0;
        askedPeers.clear();
        failedPeers.clear();
        remainingSeconds = INTERVAL_SECONDS;
    }

    public synchronized void recordFailure(String peerAddress, String error) {
        lastFailure = Problem.createWarning(
                Network.UNREACHABLE_TITLE,
                "Node " + peerAddress + " cannot connect to this node (" + error
                        + "), so it lends nothing; check node.host, network.bind and the firewall");
        if (failedPeers.add(peerAddress)) {
            remainingSeconds = 0;
        }
    }

    public Optional<Problem> findProblem() {
        return Optional.ofNullable(problem);
    }
}

package io.spongepool.simulator;

import io.spongepool.core.common.Durations;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs one health check after another beside the faults, and compares each pass with the cluster's true state. */
final class HealthObserver {
    private static final long POLL_INTERVAL_NANOS = 200 * Durations.MILLISECOND;
    /** A check cannot notice a fault that is more recent than its last answers. */
    private static final long MAX_UNNOTICED_NANOS = 5 * Durations.SECOND;

    private final EventQueue queue;
    private final List<SimulatedNode> nodes;
    /** For each owner without redundancy, when that began. */
    private final Map<SimulatedNode, Long> degradationStartNanos = new HashMap<>();

    private SimulatedNode checkingNode;
    private long checkStartNanos;
    private boolean stopped;

    HealthObserver(EventQueue queue, SimulatedNetwork network, List<SimulatedNode> nodes) {
        this.queue = queue;
        this.nodes = nodes;
        checkingNode = queue.drawElement(nodes);
        double probability = queue.drawElement(List.of(0.0, 0.2));
        List<SimulatedNode> versionOneNodes =
                nodes.stream().filter(node -> queue.drawBoolean(probability)).toList();
        network.interceptor = (receiver, message, delivery) -> {
            if (!(message instanceof PeerMessage.HealthRequest && versionOneNodes.contains(receiver))) {
                delivery.run();
            }
        };
        queue.schedule(POLL_INTERVAL_NANOS, this::pollCheck);
    }

    void stop() {
        stopped = true;
    }

    private void pollCheck() {
        if (stopped) {
            return;
        }
        queue.schedule(POLL_INTERVAL_NANOS, this::pollCheck);
        for (SimulatedNode owner : nodes) {
            if (isDegraded(owner)) {
                degradationStartNanos.putIfAbsent(owner, queue.getNanos());
            } else {
                degradationStartNanos.remove(owner);
            }
        }
        long startNanos = checkStartNanos;
        if (queue.getNanos() >= startNanos) {
            checkingNode.execute(core -> {
                if (startNanos == checkStartNanos
                        && core.getAdminService()
                                .getCluster()
                                .advanceHealthCheck("check-" + startNanos)
                                .obstacles()
                                .isEmpty()) {
                    onCheckPassed();
                }
            });
        }
    }

    /** An owner that may have lost its own data, or that is down, has no redundancy to protect. */
    private boolean isDegraded(SimulatedNode owner) {
        return owner.dataLossAllowedUntilNanos == Durations.NEVER
                && owner.process.isAlive()
                && (owner.getStatus().get(Metric.DEGRADED_STRIPES) > 0
                        || nodes.stream().anyMatch(holder -> holder.lacksCommittedCopy(owner)));
    }

    private void onCheckPassed() {
        for (SimulatedNode owner : nodes) {
            long degradedNanos = queue.getNanos() - degradationStartNanos.getOrDefault(owner, queue.getNanos());
            Violation.check(
                    degradedNanos <= MAX_UNNOTICED_NANOS,
                    "Health: a check on {0} passes although {1} has lacked redundancy for {2} ms",
                    checkingNode.info,
                    owner.info,
                    degradedNanos / Durations.MILLISECOND);
        }
        checkingNode = queue.drawElement(nodes);
        // The pause leaves time in which only the owners' own timers renew leases.
        checkStartNanos = queue.getNanos() + queue.drawLogUniform(POLL_INTERVAL_NANOS, 30 * Durations.SECOND);
    }
}

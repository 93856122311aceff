package io.spongepool.simulator;

import io.spongepool.core.common.Durations;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.ProcessStaller;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One fault of the lenders in a {@link ScaleSimulation}, and the time that the cluster takes to recover from it. */
final class ScaleFault {
    /** No task may run in this rack, since it would end with it. */
    static final String LOST_RACK = "r0";

    private static final long POLL_NANOS = 100 * Durations.MILLISECOND;
    private static final long OUTAGE_NANOS = 5 * Durations.SECOND;
    private static final int SLOWDOWN_FACTOR = 40;
    private static final int CPU_SLOWDOWN_FACTOR = 5;
    private static final long MEAN_STALL_NANOS = 50 * Durations.MILLISECOND;

    /** The fullest lender is the target, unless stated otherwise. */
    enum Action {
        NONE,
        KILL,
        PAUSE,
        RECLAIM,
        SLOW_LINK,
        SLOW_DISK,
        /** The process runs for a fifth of the time, and its transfers and computations take five times as long. */
        SLOW_CPU,
        /** Each worker is paused for 7 to 50% of the time, for {@link #MEAN_STALL_NANOS} on average. */
        STALLS,
        /** {@link #LOST_RACK} loses power. */
        RACK_LOSS,
        /** A tenth of all workers are drained, and restarted once they are empty. */
        DRAIN,
        /** The node is restarted without a drain. */
        RESTART;

        static Action parse(String name) {
            return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
        }
    }

    private final EventQueue queue;
    private final List<SimulatedNode> nodes;
    private final List<SimulatedNode> lenders;
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private long startNanos;

    ScaleFault(EventQueue queue, List<SimulatedNode> nodes, List<SimulatedNode> lenders) {
        this.queue = queue;
        this.nodes = nodes;
        this.lenders = lenders;
    }

    Map<String, Double> getFigures() {
        return figures;
    }

    void injectFault(Action action) {
        startNanos = queue.getNanos();
        SimulatedNode target = lenders.stream()
                .max(Comparator.comparingLong(SimulatedNode::getLentBytes))
                .orElseThrow();
        switch (action) {
            case NONE -> {}
            case KILL -> killNode(target);
            case PAUSE -> {
                target.faultyUntilNanos = Long.MAX_VALUE;
                target.process.setPaused(true);
            }
            case RECLAIM -> {
                target.lendLimitBytes = 0;
                target.execute(core -> core.getAdminService().setLendLimit(0));
            }
            case SLOW_LINK -> throttleLink(target, SLOWDOWN_FACTOR);
            case SLOW_CPU -> {
                throttleLink(target, CPU_SLOWDOWN_FACTOR);
                target.process.extraWorkNanos = CPU_SLOWDOWN_FACTOR * Durations.MILLISECOND;
                new ProcessStaller(target, 1 - 1.0 / CPU_SLOWDOWN_FACTOR, MEAN_STALL_NANOS);
            }
            case STALLS ->
                nodes.forEach(node -> new ProcessStaller(node, queue.drawLogUniform(70, 500) / 1e3, MEAN_STALL_NANOS));
            case SLOW_DISK -> target.disk.device.slowdownFactor = SLOWDOWN_FACTOR;
            case RACK_LOSS ->
                lenders.stream()
                        .filter(node -> node.info.rack().equals(LOST_RACK))
                        .forEach(node -> {
                            node.poweredOff = true;
                            killNode(node);
                        });
            case DRAIN ->
                lenders.stream().limit(nodes.size() / 10).forEach(node -> {
                    node.execute(core -> core.getAdminService().drain());
                    restartOnceDrained(node);
                });
            case RESTART -> restartNode(target);
        }
        pollDegradedStripes();
    }

    static void throttleLink(SimulatedNode node, int factor) {
        node.linkThrottled = true;
        node.egress.bytesPerSecond /= factor;
        node.ingress.bytesPerSecond /= factor;
    }

    private void pollDegradedStripes() {
        if (nodes.stream()
                .anyMatch(node -> !lenders.contains(node) && node.getStatus().get(Metric.DEGRADED_STRIPES) > 0)) {
            recordElapsedTime("seconds until no stripe is degraded");
        }
        queue.schedule(Durations.SECOND, this::pollDegradedStripes);
    }

    private void restartOnceDrained(SimulatedNode node) {
        recordElapsedTime("seconds of the longest drain");
        if (node.getStatus().summary().state() == HolderState.DRAINED) {
            restartNode(node);
        } else {
            queue.schedule(POLL_NANOS, () -> restartOnceDrained(node));
        }
    }

    private void restartNode(SimulatedNode node) {
        killNode(node);
        queue.schedule(OUTAGE_NANOS, () -> {
            node.start();
            node.execute(core -> core.getAdminService().setLendLimit(node.lendLimitBytes));
        });
    }

    private static void killNode(SimulatedNode node) {
        node.faultyUntilNanos = Long.MAX_VALUE;
        node.kill();
    }

    private void recordElapsedTime(String name) {
        figures.put(name, (queue.getNanos() - startNanos) / 1e9);
    }
}

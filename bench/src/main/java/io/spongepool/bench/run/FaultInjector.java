package io.spongepool.bench.run;

import io.spongepool.bench.scenario.FaultSpec;
import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.Commands;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.bench.testbed.VirtualNetwork;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;

/** Applies a scenario's faults to running nodes. */
record FaultInjector(Testbed testbed, SpongepoolDeployment deployment, ClusterMonitor monitor, RunRecorder recorder) {
    private static final int SLOW_LINK_DIVISOR = 20;
    private static final Duration RECLAIM_TIMEOUT = Duration.ofMinutes(5);

    /** Applies {@code fault} now, and returns when it is undone or, for a reclaim, complete. */
    void inject(FaultSpec fault) throws IOException, InterruptedException {
        boolean unavailable = fault.action() != FaultSpec.Action.RECLAIM && fault.action() != FaultSpec.Action.DRAIN;
        int localCount = (int) fault.candidates().stream()
                .limit(fault.count())
                .filter(node -> testbed.share.isLocal(node.index()))
                .count();
        Commands.runConcurrently(monitor.selectTargets(fault.candidates(), localCount, unavailable), node -> {
            setFault(fault.action(), node, true);
            if (fault.durationMillis() > 0) {
                Thread.sleep(fault.durationMillis());
                setFault(fault.action(), node, false);
                monitor.faultyNodes.remove(node);
            }
        });
    }

    private void setFault(FaultSpec.Action action, NodeSpec spec, boolean active)
            throws IOException, InterruptedException {
        LocalNode node = deployment.getNode(spec);
        switch (action) {
            case KILL -> {
                if (active) {
                    node.kill();
                } else {
                    node.start();
                }
            }
            case PAUSE -> {
                if (active) {
                    node.pause();
                } else {
                    node.resume();
                }
            }
            case PARTITION, SLOW -> setNetworkFault(action, spec, active);
            case RECLAIM, DRAIN -> {
                if (active) {
                    reclaimMemory(node, action);
                } else {
                    node.lend(Long.MAX_VALUE);
                }
            }
        }
    }

    private void setNetworkFault(FaultSpec.Action action, NodeSpec node, boolean active) throws IOException {
        VirtualNetwork network = testbed.getNetwork().orElse(null);
        if (network == null) {
            testbed.unenforcedLimits.add("network faults (need an enforced link rate)");
        } else if (action == FaultSpec.Action.PARTITION) {
            network.setConnected(node, !active);
        } else {
            network.setLinkRate(node, node.linkRate() / (active ? SLOW_LINK_DIVISOR : 1));
        }
    }

    private void reclaimMemory(LocalNode node, FaultSpec.Action action) throws IOException, InterruptedException {
        long initialBytes = node.getMetric("LENT_BYTES");
        long startNanos = System.nanoTime();
        if (action == FaultSpec.Action.DRAIN) {
            node.drain();
        } else {
            node.reclaim(0);
        }
        waitUntilBelow(node, "LENT_BYTES", Math.max(1, initialBytes), startNanos, 5);
        recorder.recordSecondsSince("reclaim_first_release_seconds", startNanos);
        waitUntilBelow(node, "RECLAIM_REMAINING_BYTES", 1, startNanos, 100);
        recorder.recordSecondsSince("reclaim_seconds", startNanos);
    }

    private static void waitUntilBelow(LocalNode node, String metric, long bound, long startNanos, long pollMillis)
            throws IOException, InterruptedException {
        while (node.getMetric(metric) >= bound) {
            if (System.nanoTime() - startNanos > RECLAIM_TIMEOUT.toNanos()) {
                throw new IOException(node + " did not finish its reclaim within " + RECLAIM_TIMEOUT);
            }
            Thread.sleep(pollMillis);
        }
    }
}

package io.spongepool.bench.run;

import io.spongepool.bench.scenario.FaultSpec;
import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.testbed.Concurrency;
import io.spongepool.bench.testbed.EmulatedDisk;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.bench.testbed.VirtualNetwork;
import io.spongepool.bench.testbed.WorkerMemory;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;

/** Applies a scenario's faults to running nodes. */
record FaultInjector(
        Testbed testbed,
        SpongepoolDeployment deployment,
        ClusterMonitor monitor,
        ReclaimMeter reclaimMeter,
        DiskUsage diskUsage,
        RunRecorder recorder) {
    private static final int SLOWDOWN_FACTOR = 20;

    /** Applies {@code fault} now, and returns when it is undone or, for a reclaim, complete. */
    void injectFault(FaultSpec fault) throws IOException, InterruptedException {
        boolean unavailable = !fault.action().keepsNodeAvailable();
        int localCount = (int) fault.candidates().stream()
                .limit(fault.count())
                .filter(node -> testbed.share.isLocal(node.index()))
                .count();
        if (fault.startsDiskJobs()) {
            diskUsage.startJobs();
        }
        Concurrency.runConcurrently(monitor.selectTargets(fault, localCount, unavailable), node -> {
            setFault(fault.action(), node, true);
            if (fault.waitsForRepair()) {
                monitor.waitForRepair();
            }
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
                    testbed.cleanup.runSetUp(() -> {
                        node.start();
                        return node;
                    });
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
            case SLOW_DISK -> {
                for (EmulatedDisk disk : testbed.getEmulatedDisks(spec)) {
                    disk.scaleServiceTime(active ? SLOWDOWN_FACTOR : 1);
                }
            }
            case RECLAIM, DRAIN -> {
                if (active) {
                    reclaimMeter.runReclaim(spec, action);
                } else {
                    node.lend(Long.MAX_VALUE);
                }
            }
            case GROW -> setMemoryFault(spec, active);
        }
    }

    private void setMemoryFault(NodeSpec node, boolean active) throws IOException, InterruptedException {
        WorkerMemory memory = testbed.getMemory(node).orElse(null);
        if (memory == null) {
            testbed.unenforcedLimits.add("memory growth (needs enforced worker memory)");
        } else if (active) {
            long startNanos = System.nanoTime();
            memory.allocateIdleMemory();
            recorder.recordSecondsSince("grow_seconds", startNanos);
        } else {
            memory.freeIdleMemory();
        }
    }

    private void setNetworkFault(FaultSpec.Action action, NodeSpec node, boolean active) throws IOException {
        VirtualNetwork network = testbed.getNetwork().orElse(null);
        if (network == null || (action == FaultSpec.Action.SLOW && node.linkRate() == 0)) {
            testbed.unenforcedLimits.add("network faults (need an enforced link rate)");
        } else if (action == FaultSpec.Action.PARTITION) {
            network.setConnected(node, !active);
        } else {
            network.setLinkRate(node, node.linkRate() / (active ? SLOWDOWN_FACTOR : 1));
        }
    }
}

package io.spongepool.bench.run;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.Scenario;
import io.spongepool.bench.scenario.Store;
import io.spongepool.bench.scenario.TaskSpec;
import io.spongepool.bench.testbed.Concurrency;
import io.spongepool.bench.testbed.Testbed;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Untimed tasks that compile the servers' code. Only their errors and mismatches are recorded. */
final class WarmUp {
    /** Lets the compile queues drain. */
    private static final long COMPILATION_WAIT_MILLIS = 3000;

    private WarmUp() {}

    static void runTasks(Testbed testbed, Store store, Deployment deployment, RunRecorder recorder)
            throws IOException, InterruptedException {
        Scenario scenario = testbed.scenario;
        if (scenario.warmUp().isZero()) {
            return;
        }
        System.err.println("  Warming up for " + scenario.warmUp().toSeconds() + " s");
        RunRecorder warmUpRecorder = new RunRecorder();
        CountDownLatch openLatch = new CountDownLatch(0);
        Concurrency.runConcurrently(
                testbed.nodes.stream().filter(node -> isOwner(scenario, node)).toList(), node -> {
                    TaskSpec task = TaskSpec.createWarmUp(
                            node.index(), scenario.settings().resolveMemoryBytes(node), scenario.warmUp());
                    new TaskProcess(task, List.of(), store, deployment.getAddresses(node), testbed.cleanup)
                            .run(System.currentTimeMillis(), openLatch, openLatch, warmUpRecorder);
                });
        recorder.errors.addAll(warmUpRecorder.errors);
        warmUpRecorder.tasks.stream()
                .filter(task -> task.mismatches() > 0 || !task.error().isEmpty())
                .forEach(recorder.tasks::add);
        Thread.sleep(COMPILATION_WAIT_MILLIS);
    }

    private static boolean isOwner(Scenario scenario, NodeSpec node) {
        return node.group().equals(NodeSpec.OWNER_GROUP)
                || scenario.tasks().stream().anyMatch(task -> task.nodeIndex() == node.index());
    }
}

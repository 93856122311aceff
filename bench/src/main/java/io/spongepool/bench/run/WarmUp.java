package io.spongepool.bench.run;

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
    /** Lets the compile queues drain, and the nodes return freed memory, which would count as their JVMs' size. */
    private static final long IDLE_MILLIS = 9000;

    private WarmUp() {}

    static void runTasks(Testbed testbed, Store store, Deployment deployment, RunRecorder recorder)
            throws IOException, InterruptedException {
        Scenario scenario = testbed.scenario;
        if (scenario.warmUp().isZero()) {
            return;
        }
        System.err.println("  Warming up for " + scenario.warmUp().toSeconds() + " s");
        RunRecorder warmUpRecorder = new RunRecorder();
        TaskSpec.Content content =
                scenario.tasks().stream().map(TaskSpec::content).findFirst().orElse(TaskSpec.Content.RANDOM);
        CountDownLatch openLatch = new CountDownLatch(0);
        Concurrency.runConcurrently(
                testbed.nodes.stream().filter(scenario::isOwner).toList(), node -> {
                    TaskSpec task = TaskSpec.createWarmUp(
                            node.index(), content, scenario.settings().resolveMemoryBytes(node), scenario.warmUp());
                    TaskProcess process = new TaskProcess(
                            task, List.of(), deployment.createWarmUpAddresses(node), testbed, store, deployment);
                    process.run(System.currentTimeMillis(), openLatch, openLatch, warmUpRecorder);
                    process.stop();
                });
        recorder.errors.addAll(warmUpRecorder.errors);
        warmUpRecorder.tasks.stream()
                .filter(task -> task.mismatches() > 0 || !task.error().isEmpty())
                .forEach(recorder.tasks::add);
        Thread.sleep(IDLE_MILLIS);
    }
}

package io.spongepool.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No OutOfMemoryError in the client ends a session, loses an acknowledged byte, blocks a call or leaks a resource. */
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AllocationFailureTest {
    private static final int ROUND_COUNT = Integer.getInteger("spongepool.allocation.rounds", 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesFailureOfEachAllocation(boolean shortCircuit, @TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                .enableShortCircuit(index -> shortCircuit)
                .nodeCount(1)
                .memoryBytes(64 << 20)
                .diskBytes(1 << 30)
                .setting("quota.session-total", AllocationFailureTask.QUOTA_MIB + "m")
                .start()) {
            LocalNode node = cluster.getNode(0);
            Class<?> taskClass = new AllocationFaults().loadClass(AllocationFailureTask.class.getName());
            for (int round = 0; round < ROUND_COUNT; round++) {
                Object task = taskClass.getConstructor(Path.class, long.class).newInstance(node.getSocket(), round);
                runTask((Callable<?>) task);
                await().atMost(Duration.ofSeconds(60)).until(() -> node.getMetric("SESSIONS") == 0);
            }
        }
    }

    /** The client's threads inherit the group of the task's thread. */
    private static void runTask(Callable<?> task) throws Exception {
        List<Throwable> uncaughtErrors = new CopyOnWriteArrayList<>();
        ThreadGroup group = new ThreadGroup("task") {
            @Override
            public void uncaughtException(Thread thread, Throwable error) {
                uncaughtErrors.add(error);
            }
        };
        FutureTask<?> result = new FutureTask<>(task);
        new Thread(group, result).start();
        assertThat((Integer) result.get()).as("injected errors").isGreaterThan(100);
        await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> {
            Thread[] threads = new Thread[100];
            assertThat(Arrays.copyOf(threads, group.enumerate(threads)))
                    .noneMatch(thread -> thread.getName().startsWith("spongepool-"));
        });
        assertThat(uncaughtErrors).isEmpty();
    }
}

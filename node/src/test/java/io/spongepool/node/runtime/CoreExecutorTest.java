package io.spongepool.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CoreExecutorTest {
    private final List<Object> events = new CopyOnWriteArrayList<>();

    @AutoClose
    private final CoreExecutor executor = new CoreExecutor(events::add);

    @Test
    void serializesTasksOfManyThreads() throws Exception {
        List<Integer> unsynchronized = new ArrayList<>();
        IntStream.range(0, 500_000).parallel().forEach(index -> executor.execute(() -> unsynchronized.add(index)));
        assertThat(CompletableFuture.supplyAsync(unsynchronized::size, executor).get())
                .isEqualTo(500_000);
    }

    @Test
    void runsNestedTaskAfterTheCurrentOneOnTheSubmitter() {
        executor.execute(() -> {
            executor.execute(() -> events.add(Thread.currentThread()));
            events.add("outer");
        });
        assertThat(events).containsExactly("outer", Thread.currentThread());
    }

    @Test
    void transfersLongQueueToDedicatedThread() {
        executor.execute(() -> {
            for (int index = 0; index < CoreExecutor.MAX_BATCH_TASK_COUNT; index++) {
                executor.execute(() -> events.add(Thread.currentThread().getName()));
            }
        });
        await().until(() -> events.size() == CoreExecutor.MAX_BATCH_TASK_COUNT);
        assertThat(events).startsWith(Thread.currentThread().getName()).endsWith("spongepool-core");
    }

    @Test
    void runsTimerNoEarlierThanItsDelay() {
        executor.schedule(Long.MAX_VALUE, () -> events.add("overflow"));
        long startNanos = executor.getNanos();
        executor.schedule(50_000_000, () -> events.add(executor.getNanos() - startNanos >= 50_000_000));
        await().untilAsserted(() -> assertThat(events).containsExactly(true));
    }

    @Test
    void stopsAfterFailedTask() {
        RuntimeException failure = new IllegalStateException("test failure");
        executor.execute(() -> {
            executor.execute(() -> events.add("queued"));
            throw failure;
        });
        executor.execute(() -> events.add("later"));
        assertThat(events).containsExactly(failure);
    }
}

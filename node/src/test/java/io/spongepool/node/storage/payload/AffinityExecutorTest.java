package io.spongepool.node.storage.payload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AffinityExecutorTest {
    private final List<Runnable> workerTasks = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final AffinityExecutor executor = new AffinityExecutor(workerTasks::add);

    @Test
    void runsTasksAfterTheOutermostAction() {
        executor.runInScope(() -> {
            executor.runInScope(() -> executor.execute(() -> events.add("task")));
            events.add("action");
        });
        assertThat(events).containsExactly("action", "task");
        assertThat(workerTasks).isEmpty();
    }

    @Test
    void passesEndlessChainAndTasksOutsideScopeToWorkers() {
        executor.runInScope(this::submitEndlessChain);
        assertThat(events).hasSize(AffinityExecutor.MAX_TASKS_PER_SCOPE);
        submitEndlessChain();
        assertThat(workerTasks).hasSize(2);
    }

    private void submitEndlessChain() {
        executor.execute(() -> {
            events.add("task");
            submitEndlessChain();
        });
    }
}

package io.spongepool.core.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.port.Scheduler;
import io.spongepool.core.status.Problem;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProblemsTest {
    private long nowNanos;

    private final Scheduler clock = new Scheduler() {
        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }
    };

    @Test
    void namesEveryTaskOfLargeWorker() {
        Problems problems = new Problems(clock);
        List<Problem> expected = IntStream.range(0, 100)
                .mapToObj(index -> Problem.createCritical("Data unreadable", "task " + index))
                .toList();
        problems.addSource(() -> expected);

        assertThat(problems.listProblems()).isEqualTo(expected);
    }

    @Test
    void listsRestoredEventForRestOfItsHour() {
        AtomicReference<List<Problems.StoredEvent>> stored = new AtomicReference<>();
        Problem early = Problem.createWarning("Data lost", "early");
        Problem late = Problem.createWarning("Data lost", "late");
        Problems previous = new Problems(clock);
        previous.restoreEvents(List.of(), stored::set);
        previous.recordEvent("first", early);
        nowNanos = 3000 * Durations.SECOND;
        previous.recordEvent("second", late);

        nowNanos = 0;
        Problems restarted = new Problems(clock);
        restarted.restoreEvents(stored.get(), stored::set);
        assertThat(restarted.listProblems()).containsExactly(late, early);
        nowNanos = 601 * Durations.SECOND;
        assertThat(restarted.listProblems()).containsExactly(late);
    }
}

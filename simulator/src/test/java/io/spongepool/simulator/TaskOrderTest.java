package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.simulator.ScaleScenario.Job;
import io.spongepool.simulator.ScaleScenario.Task;
import io.spongepool.simulator.ScaleScenario.Worker;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nine tasks of the peak on fifteen workers, whose disks seek. */
class TaskOrderTest {
    private static final String SLOWEST = "speedup of the slowest 1%";
    private static final String MEAN = "speedup of the mean task";
    private static final String LOWEST = "lowest speedup of a task";
    private static final ScaleScenario PEAK = ScaleScenarios.create("peak", 15);

    @Test
    void readsAlmostNothingFromDiskWithAnnouncedSizes() {
        Map<String, Double> figures = ScaleSimulation.run(PEAK.withHints(), 1);

        assertThat(figures.get(SLOWEST)).isGreaterThan(3.2);
        assertThat(figures.get(MEAN)).isGreaterThan(3.5);
        assertThat(figures.get("disk reads per spilled byte")).isLessThan(0.1);
    }

    /** At true size, lenders have a minute of unwritten bytes, behind which parity must not wait. */
    @Test
    @Tag("long")
    void keepsOrderAtTrueSize() {
        assertThat(ScaleSimulation.run(ScaleScenarios.create("true-peak", 15).withHints(), 1)
                        .get(MEAN))
                .isGreaterThan(3.6);
    }

    @Test
    @Tag("long")
    void keepsOrderAtTrueSizeOnBusyDisks() {
        assertThat(ScaleSimulation.run(
                                ScaleScenarios.create("true-busy-peak", 15).withHints(), 1)
                        .get(MEAN))
                .isGreaterThan(3.4);
    }

    @Test
    void endsNoTaskLaterThanOnItsOwnDiskWhenMemoryIsShort() {
        assertThat(ScaleSimulation.run(ScaleScenarios.create("peak-4tb", 15).withHints(), 1)
                        .get(LOWEST))
                .isGreaterThan(1);
    }

    /** The first task in the order computes at a third of its disk's rate, so it leaves the holders to the others. */
    @Test
    void letsNoSlowTaskHoldUpOthers() {
        ScaleScenario scenario = PEAK.withHints()
                .withTasks(task ->
                        task.workerIndex() > 0 ? task : new Task(0, 100_000_000, task.runBytes(), 0, 5_000_000, true));

        assertThat(ScaleSimulation.run(scenario, 1).get(SLOWEST)).isGreaterThan(3.2);
    }

    /** Ranked at its link's rate, the task on the slow worker writes late, and the speedup is 2.84. */
    @Test
    void servesTaskOfSlowWorkerEarly() {
        Iterator<Integer> indexes = IntStream.range(0, 15).iterator();
        ScaleScenario scenario = ScaleScenarios.create("peak-12tb", 15)
                .withHints()
                .withWorkers(worker -> indexes.next() == 5 ? new Worker(worker.hardware(), Job.COMPUTATION) : worker);

        assertThat(ScaleSimulation.run(scenario, 1).get("speedup of the slowest task"))
                .isGreaterThan(2.95);
    }

    /** The first task has filled the pool of 39 MB when two of 8 MB start on its worker. */
    @Test
    void keepsSmallTasksInLocalMemoryBesideLargeOne() {
        ScaleScenario scenario = ScaleScenarios.create("peak", 5)
                .withTasks(task -> task.workerIndex() == 0
                        ? new Task(0, 84_000_000, task.runBytes(), 0, 8_000_000, false)
                        : new Task(0, 8_000_000, task.runBytes(), 12 * SECOND, 4_000_000, false));

        assertThat(ScaleSimulation.run(scenario, 1).get("share of LOCAL_MEMORY"))
                .isGreaterThan(0.5);
    }

    /** On its own disk, this task would take over 4 s. */
    @Test
    void servesSmallTaskAtOnceAmongLargeOnes() {
        ScaleScenario scenario = PEAK.withTasks(
                task -> task.workerIndex() > 0 ? task : new Task(0, 60_000_000, task.runBytes(), 8 * SECOND, 0, false));

        assertThat(ScaleSimulation.run(scenario, 1).get("seconds of the fastest task"))
                .isLessThan(2);
    }
}

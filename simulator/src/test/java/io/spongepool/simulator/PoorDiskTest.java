package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three tasks of 400 MiB beside lenders with slow or tiny disks. See journal/design/poor-disks.md. */
class PoorDiskTest {
    private static final int TASK_COUNT = 3;

    /** With stripes as wide as the cluster, the first two cases take 27 s and 26 s. The tasks' own disks need 53 s. */
    @ParameterizedTest
    @CsvSource({"5, 512, 65536, 5, 24", "9, 512, 65536, 3, 24", "9, 15360, 54, 0, 24", "9, 15360, 54, 3, 17"})
    void writesToIdleDisksAndReadsFromIdleMemory(
            int lenderCount, long lenderKibPerSecond, long lenderDiskMib, int idleDiskCount, double maxSeconds) {
        Hardware lender = new Hardware(5_400_000_000L / lenderCount, lenderDiskMib << 20, lenderKibPerSecond << 10);
        Hardware other = new Hardware(0, 1L << 36, 15 << 20);
        int nodeCount = TASK_COUNT + lenderCount + idleDiskCount;
        var scenario = new ScaleScenario(
                ScaleScenarios.createList(
                        nodeCount,
                        index -> new ScaleScenario.Worker(
                                index >= TASK_COUNT && index < TASK_COUNT + lenderCount ? lender : other,
                                ScaleScenario.Job.NONE)),
                1,
                nodeCount,
                128 << 10,
                48,
                118_000_000,
                Duration.ofSeconds(5),
                ScaleScenarios.createList(TASK_COUNT, index -> new ScaleScenario.Task(index, 400L << 20)));

        var figures = ScaleSimulation.run(scenario, 1);

        assertThat(figures.get("seconds of the slowest 1%")).isLessThan(maxSeconds);
        assertThat(figures.get("disk reads per spilled byte")).isLessThan(0.1);
    }
}

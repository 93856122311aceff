package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.simulator.model.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Skewed spills in racks that are larger than a working set of 48 holders. */
class LenderBalanceTest {
    private static final String IMBALANCE = "busiest lender over the mean";
    private static final String CROSS_RACK_SHARE = "share of puts to other racks";
    private static final String MAX_PEER_COUNT = "most peers of a node";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void spreadsLargeSpillBeyondWorkingSetWithinRack(long seed) {
        // The number of replaced holders depends on their pool size.
        ScaleScenario scenario = ScaleScenarios.createSkewed(200, 1)
                .withWorkers(worker -> new ScaleScenario.Worker(
                        new SimulatedNode.Hardware(
                                Math.min(worker.hardware().poolBytes(), 128L << 20),
                                worker.hardware().dirtyBytes(),
                                worker.hardware().diskBytes(),
                                worker.hardware().diskRate()),
                        worker.job()));
        Map<String, Double> figures = ScaleSimulation.run(scenario, seed);

        assertThat(figures.get(IMBALANCE)).isLessThan(199.0 / 48);
        assertThat(figures.get(CROSS_RACK_SHARE)).isZero();
        assertThat(figures.get(MAX_PEER_COUNT)).isBetween(80.0, 2 * 48.0 + 8);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void spreadsLargeSpillOverLargerPools(long seed) {
        Map<String, Double> figures = ScaleSimulation.run(ScaleScenarios.createSkewed(200, 1), seed);

        assertThat(figures.get(IMBALANCE)).isLessThan(199.0 / 48);
        assertThat(figures.get(CROSS_RACK_SHARE)).isZero();
        assertThat(figures.get(MAX_PEER_COUNT)).isBetween(70.0, 2 * 48.0 + 8);
    }

    @Test
    void keepsSimultaneousSpillsWithinRacks() {
        Map<String, Double> figures = ScaleSimulation.run(ScaleScenarios.createSkewed(200, 40), 1);

        assertThat(figures.get(IMBALANCE)).isLessThan(1.5);
        assertThat(figures.get(CROSS_RACK_SHARE)).isLessThan(0.02);
    }

    @Test
    @Tag("long")
    void balancesLendersAmongThousandNodes() {
        Map<String, Double> figures = ScaleSimulation.run(ScaleScenarios.createSkewed(1000, 300), 1);

        assertThat(figures.get(IMBALANCE)).isLessThan(1.5);
        assertThat(figures.get(MAX_PEER_COUNT)).isLessThan(4 * 48);
    }
}

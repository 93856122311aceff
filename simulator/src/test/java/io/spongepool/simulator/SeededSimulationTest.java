package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeededSimulationTest {
    @Test
    void keepsPromises() {
        IntStream.range(0, 500)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.run(seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    /** In this seed, moves off a failed disk keep requesting sweeps for another slot size. */
    @Test
    void refusesBlockedAppendsWhileMovesLackSpace() {
        assertThatCode(() -> SeededSimulation.run(3013282)).doesNotThrowAnyException();
    }

    /** In this seed, a reclaim finds every lent chunk already under urgent eviction. */
    @Test
    void acceptsReclaimWithNoEvictionLeftToStart() {
        assertThatCode(() -> SeededSimulation.run(2007967)).doesNotThrowAnyException();
    }

    @Test
    void replaysSeedExactly() {
        for (int seed = 0; seed < 10; seed++) {
            assertThat(SeededSimulation.run(seed)).isEqualTo(SeededSimulation.run(seed));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void replaysSeedExactlyInAnotherJvm(int seed) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulatorMain.class.getName(),
                        "seeds",
                        Integer.toString(seed),
                        "1")
                .redirectErrorStream(true)
                .start();
        try (var output = process.inputReader()) {
            assertThat(output.lines()).contains("Event digest: " + SeededSimulation.run(seed));
        }
        assertThat(process.waitFor()).isZero();
    }
}

package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeededSimulationTest {
    @Test
    void keepsPromises() {
        IntStream.range(0, 500)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.run(seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void keepsPromisesWithOwnFilesAndAllFaults() {
        IntStream.range(0, 500)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.runExtended(seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void keepsPromisesWithDiscards() {
        IntStream.range(0, 200)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.runWithDiscards(seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void keepsPromisesWithReservedMemory() {
        IntStream.range(0, 200)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.runWithReservedMemory(seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    @Test
    void keepsPromisesWithTenants() {
        IntStream.range(0, 100)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.runWithTenants(seed))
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
            assertThat(SeededSimulation.runExtended(seed)).isEqualTo(SeededSimulation.runExtended(seed));
        }
    }

    @ParameterizedTest
    @CsvSource({"basic-seeds, 1", "basic-seeds, 2", "basic-seeds, 3", "seeds, 1", "seeds, 2", "seeds, 3"})
    void replaysSeedExactlyInAnotherJvm(String command, int seed) throws Exception {
        long digest = command.equals("seeds") ? SeededSimulation.runExtended(seed) : SeededSimulation.run(seed);
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulatorMain.class.getName(),
                        command,
                        Integer.toString(seed),
                        "1")
                .redirectErrorStream(true)
                .start();
        try (var output = process.inputReader()) {
            assertThat(output.lines()).contains("Event digest: " + digest);
        }
        assertThat(process.waitFor()).isZero();
    }
}

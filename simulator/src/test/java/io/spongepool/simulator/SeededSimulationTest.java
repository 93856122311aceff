package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    void replaysSeedExactly() {
        for (int seed = 0; seed < 10; seed++) {
            assertThat(SeededSimulation.run(seed)).isEqualTo(SeededSimulation.run(seed));
        }
    }
}

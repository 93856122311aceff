package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulated log checks that each snapshot equals the records that it replaces, and restarts replay it. */
class CompactionStepTest {
    @Test
    void keepsPromisesWhileStateChangesDuringCompactions() {
        IntStream.range(0, 50)
                .parallel()
                .forEach(seed -> assertThatCode(() -> SeededSimulation.runWithCompactionSteps(seed))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }
}

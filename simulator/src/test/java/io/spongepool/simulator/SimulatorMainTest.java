package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorMainTest {
    @ParameterizedTest
    @CsvSource({
        "scale 0 0, CLUSTER_SIZE must be an integer from 4 to 10000",
        "scale 10001 1, CLUSTER_SIZE must be an integer from 4 to 10000",
        "scale 10 0, TASK_COUNT must be an integer from 1 to 9",
        "skew 10 10, TASK_COUNT must be an integer from 1 to 9",
        "seeds -1 5, FIRST_SEED must be an integer from 0",
        "seeds 0 0, SEED_COUNT must be an integer from 1",
        "seeds 0 99999999999, SEED_COUNT must be an integer from 1",
        "seeds 0, Expected 3 arguments",
        "herd 10 1, Expected hints or no-hints",
        "flock 10 1, Unknown command"
    })
    void rejectsInvalidArguments(String commandLine, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SimulatorMain.parseCommand(commandLine.split(" ", -1)))
                .withMessageStartingWith(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"scale 4 1", "skew 4 3", "seeds 0 1"})
    void runsSmallestValidArguments(String commandLine) {
        assertThat(SimulatorMain.parseCommand(commandLine.split(" ", -1)).getAsInt())
                .isZero();
    }
}

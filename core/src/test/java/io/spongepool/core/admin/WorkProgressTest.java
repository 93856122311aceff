package io.spongepool.core.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkProgressTest {
    private final WorkProgress progress = new WorkProgress();

    @Test
    void countsFromThePeak() {
        assertThat(LongStream.of(0, 3, 2, 100, 90, 90, 80).filter(progress::recordCount))
                .containsExactly(2L, 90L, 80L);
    }

    @Test
    void ignoresOscillation() {
        assertThat(LongStream.of(50, 20, 50, 20, 0, 50, 20, 0).filter(progress::recordCount))
                .containsExactly(20L, 0L);
    }
}

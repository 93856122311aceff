package io.spongepool.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.common.Durations;
import java.util.List;
import org.junit.jupiter.api.Test;

class PriorityTest {
    private static final long GIB = 1L << 30;

    @Test
    void ranksAnnouncedSizesAscendingAndOthersDescending() {
        assertThat(List.of(
                        Priority.LOWEST,
                        Priority.ofSession(10 * GIB, 0, -1),
                        // The announcement has turned out wrong.
                        Priority.ofSession(40 * GIB, 10 * GIB, 0),
                        Priority.ofSession(80 * GIB, 0, 0),
                        Priority.ofSession(0, Long.MAX_VALUE, 0),
                        Priority.ofSession(70 * GIB, 80 * GIB, 0),
                        Priority.ofSession(GIB, 30 * GIB, -1),
                        Priority.ofCriticalSession(60 * Durations.SECOND, -1),
                        Priority.ofCriticalSession(64 * Durations.SECOND, 0),
                        Priority.ofCriticalSession(Long.MAX_VALUE, -1),
                        Priority.URGENT,
                        Priority.HOLDER))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void advancesSessionWithAgeWithinItsGroup() {
        long large = Priority.ofSession(0, 80 * GIB, 0);
        long small = Priority.ofSession(0, 30 * GIB, 0);

        assertThat(List.of(
                        Priority.addAge(large, 49 * GIB),
                        small,
                        Priority.addAge(large, 51 * GIB),
                        Priority.addAge(small, Long.MAX_VALUE),
                        Priority.ofCriticalSession(1, 0),
                        Priority.addAge(Priority.ofCriticalSession(Long.MAX_VALUE, -1), Long.MAX_VALUE),
                        Priority.URGENT))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsOrderOfSessionsThatGrowTogether() {
        for (long bytes = GIB; bytes < 100 * GIB; bytes += GIB / 3) {
            assertThat(Priority.ofSession(bytes, 0, 5L << 60)).isGreaterThan(Priority.ofSession(bytes, 0, 4L << 60));
        }
        assertThat(Priority.ofSession(33 * GIB, 0, 7)).isEqualTo(Priority.ofSession(39 * GIB, 0, 7));
    }
}

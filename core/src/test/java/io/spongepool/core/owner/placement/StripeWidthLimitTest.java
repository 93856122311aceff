package io.spongepool.core.owner.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StripeWidthLimitTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 9",
        "1, 0, 0, 9",
        "10, 0, 0, 9",
        "5, 5, 1, 5",
        "5, 5, 80, 9",
        "9, 39, 1, 9",
        "2, 46, 25, 9",
        "1, 9, 1, 9"
    })
    void narrowsOnlyWhereSlowDisksWouldSetTheRate(int fastCount, int slowCount, long slowPercent, int expectedCount) {
        long[] rates = IntStream.range(0, fastCount + slowCount)
                .mapToLong(index -> index < fastCount ? 100 : slowPercent)
                .toArray();

        assertThat(StripeWidthLimit.getMemberCount(rates, 9)).isEqualTo(expectedCount);
    }
}

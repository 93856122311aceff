package io.spongepool.node.buffer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LazyReuseLimitTest {
    private final LazyReuseLimit limit = new LazyReuseLimit(0);

    @Test
    void replacesPagesSoonerForFiveMinutesAfterALoss() {
        assertThat(isExpired(0, 9)).isFalse();
        assertThat(isExpired(0, 11)).isTrue();

        limit.recordLoss(SECONDS.toNanos(20));

        assertThat(isExpired(20, 22)).isFalse();
        assertThat(isExpired(20, 24)).isTrue();
        assertThat(isExpired(310, 314)).isTrue();
        assertThat(isExpired(320, 324)).isFalse();
    }

    private boolean isExpired(long freedSeconds, long nowSeconds) {
        return limit.isExpired(SECONDS.toNanos(freedSeconds), SECONDS.toNanos(nowSeconds));
    }
}

package io.spongepool.node.storage.disk;

import static io.spongepool.node.storage.StoreDriver.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteRateEstimatorTest {
    private final WriteRateEstimator estimator = new WriteRateEstimator();
    private long nowNanos;

    @BeforeEach
    void addProbeSample() {
        estimator.addSample(100 * MIB, TimeUnit.SECONDS.toNanos(1), nowNanos);
    }

    @Test
    void convergesGraduallyToSaturatedRate() {
        runWrites(60, MIB, 20, 0, 0);
        assertThat(estimator.getBytesPerSecond()).isBetween(70L * MIB, 71L * MIB);

        runWrites(1000, MIB, 20, 0, 0);
        assertThat(estimator.getBytesPerSecond()).isBetween(50L * MIB, 51L * MIB);
    }

    @Test
    void ignoresBurstsSmallWritesAndPeriodsWithOwnReads() {
        runWrites(1000, MIB, 1, 100, 0);
        runWrites(5000, 4096, 1, 0, 0);
        runWrites(1000, MIB, 40, 0, MIB);

        assertThat(estimator.getBytesPerSecond()).isEqualTo(100 * MIB);
    }

    @Test
    void requestsProbeOnceEstimateIsStale() {
        assertThat(estimator.needsProbe(TimeUnit.MINUTES.toNanos(9))).isFalse();
        assertThat(estimator.needsProbe(TimeUnit.MINUTES.toNanos(11))).isTrue();
    }

    private void runWrites(int count, int length, long writeMillis, long idleMillis, int readBytes) {
        for (int index = 0; index < count; index++) {
            estimator.recordWriteStart(nowNanos);
            estimator.recordRead(readBytes);
            nowNanos += TimeUnit.MILLISECONDS.toNanos(writeMillis);
            estimator.recordWriteEnd(length, nowNanos);
            nowNanos += TimeUnit.MILLISECONDS.toNanos(idleMillis);
        }
    }
}

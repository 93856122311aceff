package io.spongepool.node.storage.disk;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.getTransferNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.storage.disk.DiskProbes.DirectWriter;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes models of devices in virtual time. */
class DiskProbesTest {
    private static final long MIB = 1 << 20;
    private static final long THROTTLE_PERIOD_NANOS = 100 * MILLISECOND;

    private long nowNanos;
    private long writtenBytes;

    @ParameterizedTest(name = "{0} MiB/s, {1} ms of scheduling delay for each write")
    @CsvSource({"200, 0, 199", "200, 4, 180", "200, 15, 140", "15, 4, 14", "2000, 0, 1999"})
    void measuresRateDespiteSchedulingDelays(long rateMib, long delayMillis, long minRateMib) throws IOException {
        DirectWriter writer =
                (offset, length) -> nowNanos += getTransferNanos(length, rateMib * MIB) + delayMillis * MILLISECOND;

        assertThat(measureRate(writer, Long.MAX_VALUE) / MIB).isBetween(minRateMib, rateMib);
        assertThat(nowNanos).isLessThan(950 * MILLISECOND);
    }

    @ParameterizedTest(name = "{0} MiB/s, delays of up to {1} ms")
    @CsvSource({"200, 0, true", "200, 40, false", "1, 0, false"})
    void reportsSteadyOnlyForManyWritesOfEqualRate(long rateMib, long maxDelayMillis, boolean expectedSteady)
            throws IOException {
        Random random = new Random(1);
        DirectWriter writer = (offset, length) ->
                nowNanos += getTransferNanos(length, rateMib * MIB) + random.nextLong(maxDelayMillis + 1) * MILLISECOND;

        assertThat(DiskProbes.measureWriteRate(writer, () -> nowNanos, Long.MAX_VALUE)
                        .steady())
                .isEqualTo(expectedSteady);
    }

    @Test
    void overestimatesThrottledDeviceByLessThanOnePeriod() throws IOException {
        for (long rate = 5 * MIB; rate <= 300 * MIB; rate += MIB) {
            long periodBytes = rate / 10;
            nowNanos = 0;
            writtenBytes = 0;
            DirectWriter writer = (offset, length) -> {
                writtenBytes += length;
                nowNanos = Math.max(nowNanos + MILLISECOND, (writtenBytes - 1) / periodBytes * THROTTLE_PERIOD_NANOS);
            };

            assertThat((double) measureRate(writer, Long.MAX_VALUE) / rate)
                    .as("%d MiB/s", rate / MIB)
                    .isBetween(0.85, 1.15);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {MIB, 3 * MIB + 5, 20 * MIB})
    void writesWithinMaxFileBytes(long maxFileBytes) throws IOException {
        DirectWriter writer = (offset, length) -> {
            assertThat(offset + length).isLessThanOrEqualTo(maxFileBytes);
            writtenBytes += length;
        };

        measureRate(writer, maxFileBytes);

        assertThat(writtenBytes).isBetween(248 * MIB, 256 * MIB);
    }

    private long measureRate(DirectWriter writer, long maxFileBytes) throws IOException {
        return DiskProbes.measureWriteRate(writer, () -> nowNanos, maxFileBytes).bytesPerSecond();
    }
}

package io.spongepool.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolLimitPolicyTest {
    private static final long GIB = 1 << 30;

    /** The machine has 64 GiB, so the headroom is 2 GiB. */
    private final PoolLimitPolicy policy =
            new PoolLimitPolicy(new PoolSettings(40 * GIB, PoolSettings.AUTOMATIC_HEADROOM, GIB));

    @ParameterizedTest
    @CsvSource({"60, 0, 40", "24, 0, 21", "14, 10, 21", "1, 5, 3", "2, 0, 0"})
    void leavesHeadroomAndStagingWithinCap(long availableGib, long residentGib, long expectedGib) {
        assertThat(updateLimit(availableGib, residentGib, 0)).isEqualTo(expectedGib);
    }

    @ParameterizedTest
    @CsvSource({"true, 64, 9223372036854775807", "false, 64, 536870912", "false, 4, 33554432"})
    void limitsUnwrittenBytesUnlessKernelWaits(boolean kernelWaits, long machineGib, long expectedBytes) {
        assertThat(PoolLimitPolicy.computeMaxUnwrittenBytes(machineGib * GIB, kernelWaits))
                .isEqualTo(expectedBytes);
    }

    @Test
    void leavesUnusedReservedMemory() {
        policy.setUnusedReservedBytes(8 * GIB);

        assertThat(updateLimit(24, 0, 0)).isEqualTo(13);
    }

    @Test
    void followsTightestDomainWithItsOwnHeadroom() {
        List<MemoryDomain> domains = List.of(new MemoryDomain(64 * GIB, 60 * GIB), new MemoryDomain(8 * GIB, 6 * GIB));

        assertThat(policy.updateLimit(domains, 0, 0)).isEqualTo(4 * GIB + 3 * GIB / 4);
        assertThat(new PoolLimitPolicy(new PoolSettings(Long.MAX_VALUE, 3 * GIB, 0)).updateLimit(domains, 0, 0))
                .isEqualTo(3 * GIB);
    }

    @Test
    void fallsAtOnceAndRisesOnlyToSustainedLevel() {
        assertThat(updateLimit(24, 0, 0)).isEqualTo(21);
        assertThat(updateLimit(4, 0, 1)).isEqualTo(1);
        assertThat(updateLimit(24, 0, 2)).isEqualTo(1);
        assertThat(updateLimit(14, 0, 4)).isEqualTo(1);
        assertThat(updateLimit(24, 0, 7)).isEqualTo(11);
    }

    @Test
    void subtractsReservationsUntilTheyEnd() {
        policy.addReservation("first", 4 * GIB, 0);
        policy.addReservation("first", 4 * GIB, 0);
        policy.addReservation("second", 2 * GIB, 0);
        assertThat(updateLimit(24, 0, 0)).isEqualTo(15);

        policy.removeReservation("second");
        updateLimit(24, 0, 1);
        assertThat(updateLimit(24, 0, 29)).isEqualTo(17);

        updateLimit(24, 0, 30);
        assertThat(updateLimit(24, 0, 35)).isEqualTo(21);
    }

    @Test
    void doesNotOverflowOnHugeReservations() {
        IntStream.range(0, 100_000).forEach(index -> policy.addReservation("container_" + index, Long.MAX_VALUE, 0));

        assertThat(updateLimit(60, 0, 0)).isZero();
    }

    private long updateLimit(long availableGib, long residentGib, long seconds) {
        return policy.updateLimit(
                        List.of(new MemoryDomain(64 * GIB, availableGib * GIB)),
                        residentGib * GIB,
                        TimeUnit.SECONDS.toNanos(seconds))
                / GIB;
    }
}

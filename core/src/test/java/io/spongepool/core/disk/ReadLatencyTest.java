package io.spongepool.core.disk;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each reader needs two slots of its stream, and gets a window of 25 MiB. */
class ReadLatencyTest extends StoreTestBase {
    @ParameterizedTest(name = "{0} readers at {1} MiB/s, slots 0 and {2}")
    @CsvSource({"16, 4, 1", "16, 4, 20", "300, 100, 1"})
    void servesWaitingReadsBeforeRestOfWindows(int readerCount, long mibPerSecond, int secondSlotIndex) {
        startStore(disk);
        store.setCacheLimits(Long.MAX_VALUE, 10_000L * MIB, 0);
        List<Long> addresses = writeEvictedSlots(25 * readerCount, readerCount).stream()
                .sorted()
                .toList();
        disk.bytesPerSecond = mibPerSecond * MIB;

        for (int index = 0; index < addresses.size(); index += 25) {
            readSlot(addresses.get(index), () -> {});
            readSlot(addresses.get(index + secondSlotIndex), () -> {});
        }

        assertThat(measureMillisUntil(() -> readCount == 2 * readerCount)).isLessThan(17_000);
        clock.runForMillis(300_000);
        assertThat(disk.getTransferredBytes(false)).isLessThanOrEqualTo(25L * readerCount * MIB);
        assertThat(disk.getCachedBytes()).isZero();
    }
}

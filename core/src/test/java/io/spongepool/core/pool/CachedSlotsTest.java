package io.spongepool.core.pool;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.disk.StoreTestBase;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CachedSlotsTest extends StoreTestBase {
    private static final int SLOT_BYTES = 4 * MIB;

    /** The disk writes the 240 MiB in 2.4 s. A reclaim gets most of its time, and other evictions get half. */
    @ParameterizedTest
    @CsvSource({"0, 2400, 3300", "240, 4000, 6000"})
    void expeditesReleasedSlotsOnlyAboveLimit(long limitMib, long minMillis, long maxMillis) {
        startStore(disk);
        store.setCacheLimits(Long.MAX_VALUE, 400 * MIB, 0);
        writeEvictedSlots(1000, 10).forEach(address -> readSlot(address, () -> {}));
        CachedSlots slots = new CachedSlots(clock, store, 0, "lent memory");
        List<Long> addresses = writeSlots(60, SLOT_BYTES, 2);
        for (long address : addresses) {
            slots.chargeBytes(SLOT_BYTES);
            slots.addSlot(address, SLOT_BYTES, () -> slots.chargeBytes(-SLOT_BYTES));
        }
        addresses.forEach(slots::releaseSlot);

        slots.setLimit(limitMib * MIB);

        assertThat(measureMillisUntil(() -> slots.getUsedBytes() == 0)).isBetween(minMillis, maxMillis);
    }
}

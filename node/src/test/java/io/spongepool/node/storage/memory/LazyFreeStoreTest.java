package io.spongepool.node.storage.memory;

import static io.spongepool.node.storage.StoreDriver.KIB;
import static io.spongepool.node.storage.StoreDriver.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.api.Payload;
import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.storage.StoreDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LazyFreeStoreTest {
    private final StoreDriver driver = new StoreDriver();
    private final LazyFreeStore store = new LazyFreeStore(MIB, driver.allocator, driver.workers, driver.core);

    LazyFreeStoreTest() throws IOException {}

    @AfterEach
    void closeDriver() {
        driver.close();
    }

    @Test
    void readsRangesOfReusedSlots() {
        for (int seed = 0; seed < 4; seed++) {
            byte[] bytes = StoreDriver.createBytes(MIB - 1000 * seed, seed);
            long address = writeBytes(bytes);

            assertThat(readRange(address, 0, bytes.length)).isEqualTo(bytes);
            assertThat(readRange(address, 4095, 3)).isEqualTo(Arrays.copyOfRange(bytes, 4095, 4098));
            driver.core.execute(() -> store.free(address));
        }
    }

    @Test
    void failsReadOfPagesThatKernelHasTaken() {
        byte[] bytes = StoreDriver.createBytes(MIB, 1);
        long address = writeBytes(bytes);

        assertThat(store.isResident(address, MIB)).isTrue();

        // Reclaim has the same effect on the pages.
        store.adviseSlot(address + 64 * KIB, 64 * KIB, MemoryMapping.Advice.DONTNEED);

        assertThat(store.isResident(address, MIB)).isFalse();
        assertThat(readRange(address, 0, 64 * KIB)).isEqualTo(Arrays.copyOf(bytes, 64 * KIB));
        assertThatThrownBy(() -> readRange(address, 0, 64 * KIB + 1)).hasMessageContaining("kernel has taken");
        assertThatThrownBy(() -> readRange(address, 128 * KIB - 1, KIB)).hasMessageContaining("kernel has taken");
    }

    @Test
    void countsAndReturnsPagesAndPageTablesOfSmallSlots() throws IOException {
        long initialBytes = readPageTableBytes();
        byte[] bytes = StoreDriver.createBytes(300, 1);
        long[] addresses =
                LongStream.generate(() -> writeBytes(bytes)).limit(8192).toArray();
        long slotPageTableBytes = (readPageTableBytes() - initialBytes) / addresses.length;

        assertThat((long) store.getMemoryBytes(bytes.length))
                .isCloseTo(MemoryMapping.PAGE_BYTES + slotPageTableBytes, withinPercentage(5));

        driver.core.execute(() -> LongStream.of(addresses).forEach(store::free));
        await().atMost(Duration.ofSeconds(30)).until(() -> readPageTableBytes() < initialBytes + 2 * MIB);
        assertThat(readRange(writeBytes(bytes), 0, bytes.length)).isEqualTo(bytes);
    }

    private static long readPageTableBytes() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(candidate -> candidate.startsWith("VmPTE:"))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("\\D", "")) * KIB;
    }

    private long writeBytes(byte[] bytes) {
        return driver.<Long>startCall(callback -> store.write(driver.createPayload(bytes), callback))
                .join();
    }

    private byte[] readRange(long address, int offset, int length) {
        return StoreDriver.consumePayload(
                driver.<Payload>startCall(callback -> store.read(address, offset, length, callback))
                        .join());
    }
}

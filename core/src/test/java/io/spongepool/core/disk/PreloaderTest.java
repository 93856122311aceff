package io.spongepool.core.disk;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PreloaderTest extends StoreTestBase {
    private static final long REMOTE_RANK = 1000;

    @BeforeEach
    void startStoreWithSpareMemory() {
        startStore(disk);
        store.setCacheLimits(Long.MAX_VALUE, 16 * MIB, 256 * MIB);
    }

    @Test
    void loadsOnlyTheAnnouncedSlotsInDiskOrder() {
        List<Long> addresses = writeEvictedSlots(40, 1);
        List<Long> announced = new ArrayList<>(addresses.subList(10, 26));
        Collections.reverse(announced);

        store.announceReads(announced, 1, REMOTE_RANK);
        clock.runForMillis(1000);

        assertThat(disk.extents).containsExactly(createReadExtent(addresses.get(10), 16));
        announced.forEach(address -> readSlot(address, () -> {}));
        clock.runForMillis(0);
        assertThat(readCount).isEqualTo(16);
        assertThat(store.getCommittedCacheBytes()).isZero();
    }

    @Test
    void loadsAPooledSlotThatTheKernelEvictsAfterItsAnnouncement() {
        List<Long> addresses = writeSlots(8, MIB, 1);
        clock.runForMillis(30_000);
        store.announceReads(addresses, 1, REMOTE_RANK);
        clock.runForMillis(1000);
        assertThat(disk.getTransferredBytes(false)).isZero();

        evictPages(addresses.get(3));
        clock.runForMillis(1000);

        assertThat(disk.getTransferredBytes(false)).isEqualTo(MIB);
        assertThat(disk.getCachedBytes()).isEqualTo(8 * MIB);
    }

    @Test
    void servesWaitingReadsFirstAndThenTheLowestRank() {
        List<Long> highRank = writeEvictedSlots(8, 1);
        clock.runForMillis(11_000);
        List<Long> lowRank = writeEvictedSlots(8, 1);

        store.announceReads(highRank, 1, REMOTE_RANK + 1);
        store.announceReads(lowRank, 2, REMOTE_RANK);
        readSlot(highRank.get(7), () -> {});
        clock.runForMillis(1000);

        assertThat(disk.extents)
                .containsExactly(
                        createReadExtent(highRank.get(7), 1),
                        createReadExtent(lowRank.get(0), 8),
                        createReadExtent(highRank.get(0), 7));
    }

    @Test
    void loadsForAMergeBeforeItWritesBackButNotBeforeAReclaim() {
        List<Long> addresses = writeEvictedSlots(200, 1);
        List<Long> unwritten = writeSlots(600, MIB, 1);
        store.setCacheLimits(0, 16 * MIB, 256 * MIB);

        store.announceReads(addresses, 1, REMOTE_RANK);
        clock.runForMillis(1000);
        assertThat(disk.getTransferredBytes(false)).isGreaterThan(2 * disk.getTransferredBytes(true));

        disk.extents.clear();
        evictSlots(unwritten, true);
        clock.runForMillis(3000);
        assertThat(disk.getTransferredBytes(true)).isGreaterThan(4 * disk.getTransferredBytes(false));
    }

    @Test
    void sharesTheDiskEquallyBetweenALocalReaderAndWrites() {
        List<Long> addresses = writeEvictedSlots(200, 1);
        writeSlots(300, MIB, 1);
        store.setCacheLimits(0, 16 * MIB, 256 * MIB);

        store.announceReads(addresses, 1, DiskStore.LOCAL_READER_RANK);
        clock.runForMillis(3000);

        assertThat((double) disk.getTransferredBytes(false) / disk.getTransferredBytes(true))
                .isBetween(0.7, 1.4);
    }

    @Test
    void leavesSlotsBeyondItsLimitToTheReadAhead() {
        List<Long> addresses = writeEvictedSlots(40, 1);
        store.setCacheLimits(Long.MAX_VALUE, 16 * MIB, 0);

        store.announceReads(addresses, 1, REMOTE_RANK);
        clock.runForMillis(1000);
        assertThat(disk.getCachedBytes()).isEqualTo(8 * MIB);

        readInOrder(addresses.iterator());
        clock.runForMillis(5000);
        assertThat(readCount).isEqualTo(40);
        assertThat(disk.getTransferredBytes(false)).isEqualTo(40 * MIB);
    }

    @Test
    void releasesLoadedAndLoadingSlotsAtAReclaim() {
        List<Long> addresses = writeEvictedSlots(100, 1);
        store.announceReads(addresses, 1, REMOTE_RANK);
        clock.runForMillis(300);
        assertThat(disk.getCachedBytes()).isBetween(10L * MIB, 90L * MIB);

        store.setCacheLimits(Long.MAX_VALUE, 16 * MIB, 0);
        store.setReadAheadLimit(8 * MIB);
        clock.runForMillis(1000);

        assertThat(disk.getCachedBytes()).isZero();
        assertThat(store.getReadAheadBytes()).isZero();
    }

    @Test
    void releasesSlotsThatNobodyReads() {
        store.setCacheLimits(Long.MAX_VALUE, 64 * MIB, 0);
        store.announceReads(writeEvictedSlots(20, 1), 1, REMOTE_RANK);
        clock.runForMillis(80_000);
        assertThat(disk.getCachedBytes()).isEqualTo(20 * MIB);

        clock.runForMillis(11_000);

        assertThat(disk.getCachedBytes()).isZero();
    }

    @Test
    void forgetsFreedSlotsAndFinishesTheirReads() {
        List<Long> addresses = writeEvictedSlots(100, 1);
        store.announceReads(addresses, 1, REMOTE_RANK);
        readSlot(addresses.get(99), () -> {});

        freeSlots(addresses);
        clock.runForMillis(3000);

        assertThat(readCount).isOne();
        assertThat(disk.getTransferredBytes(false)).isEqualTo(MIB);
        assertThat(store.getCommittedCacheBytes()).isZero();
        assertThat(disk.chunkFileLengths).isEmpty();
    }

    @Test
    void failsTheWaitingReadsOfAHungDisk() {
        List<Long> addresses = writeEvictedSlots(100, 1);
        disk.blockCalls("load");
        disk.blockCalls("read");
        store.announceReads(addresses, 1, REMOTE_RANK);

        addresses.forEach(address -> store.read(address, 0, MIB, Callback.of(data -> readCount++, failures::add)));
        clock.runForMillis(120_000);

        assertThat(failures).hasSize(100);
        assertThat(store.getCommittedCacheBytes()).isZero();
    }

    @Test
    void loadsOptionalSlotsOnlyAfterRequiredReadsAndWrites() {
        List<Long> optional = writeEvictedSlots(8, 1);
        clock.runForMillis(11_000);
        List<Long> required = writeEvictedSlots(8, 1);
        writeSlots(300, MIB, 1);
        store.setCacheLimits(0, 16 * MIB, 256 * MIB);

        store.announceReads(optional, 1, DiskStore.OPTIONAL_READER_RANK);
        store.announceReads(required, 1, DiskStore.LOCAL_READER_RANK);
        clock.runForMillis(1000);
        assertThat(required).allMatch(store::isPreloaded);
        assertThat(optional).noneMatch(store::isPreloaded);

        clock.runForMillis(10_000);
        assertThat(optional).allMatch(store::isPreloaded);
    }

    @Test
    void readsAnOptionalSlotWithoutWaitingForAnIdleDisk() {
        List<Long> addresses = writeEvictedSlots(8, 1);
        writeSlots(600, MIB, 1);
        store.setCacheLimits(0, 16 * MIB, 256 * MIB);
        store.announceReads(addresses, 1, DiskStore.OPTIONAL_READER_RANK);

        readSlot(addresses.get(7), () -> {});
        store.announceReads(addresses.subList(0, 1), 1, DiskStore.LOCAL_READER_RANK);
        clock.runForMillis(1000);

        assertThat(readCount).isOne();
        assertThat(addresses.stream().filter(store::isPreloaded)).containsExactly(addresses.get(0));
    }

    @Test
    void releasesOptionalSlotsThatAreCanceledOrEvicted() {
        List<Long> addresses = writeEvictedSlots(3, 1);
        store.announceReads(addresses.subList(0, 2), 1, DiskStore.OPTIONAL_READER_RANK);
        store.announceReads(addresses.subList(2, 3), 1, DiskStore.LOCAL_READER_RANK);
        clock.runForMillis(1000);

        evictPages(addresses.get(0));
        addresses.subList(1, 3).forEach(store::cancelOptionalRead);
        clock.runForMillis(1000);

        assertThat(addresses.stream().filter(store::isAnnounced)).containsExactly(addresses.get(2));
        assertThat(store.getCommittedCacheBytes()).isEqualTo(MIB);
        assertThat(disk.getTransferredBytes(false)).isEqualTo(3 * MIB);
    }

    private static ScriptedFiles.Extent createReadExtent(long firstAddress, int slotCount) {
        DiskAddress first = DiskAddress.decode(firstAddress);
        return new ScriptedFiles.Extent(false, first.chunkFileId(), first.offset(), slotCount * MIB);
    }
}

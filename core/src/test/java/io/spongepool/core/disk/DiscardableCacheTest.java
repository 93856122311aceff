package io.spongepool.core.disk;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.DiscardableStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiscardableCacheTest extends StoreTestBase {
    private final class ScriptedCopies implements DiscardableStore {
        final Set<Long> allocatedAddresses = new HashSet<>();
        final Set<Long> residentAddresses = new HashSet<>();
        final Set<Long> zeroedAddresses = new HashSet<>();
        long writeCount;

        @Override
        public int getMaxSlotBytes() {
            return MIB;
        }

        @Override
        public int getMemoryBytes(int length) {
            return length;
        }

        @Override
        public void write(Payload data, Callback<Long> callback) {
            data.release();
            long address = writeCount++;
            allocatedAddresses.add(address);
            residentAddresses.add(address);
            clock.schedule(1_000_000, () -> callback.onSuccess(address));
        }

        @Override
        public void read(long address, int offset, int length, Callback<Payload> callback) {
            // As in Linux, a read makes the missing pages resident, with zeros.
            if (residentAddresses.add(address)) {
                zeroedAddresses.add(address);
            }
            clock.schedule(
                    0,
                    !zeroedAddresses.contains(address)
                            ? () -> callback.onSuccess(disk.createPayload(length))
                            : () -> callback.onFailure(new Failure(Failure.Kind.UNAVAILABLE, "the copy is gone")));
        }

        @Override
        public boolean isResident(long address, int length) {
            return residentAddresses.contains(address);
        }

        @Override
        public void activate(long address, int length) {}

        @Override
        public void free(long address) {
            assertThat(allocatedAddresses.remove(address)).isTrue();
            residentAddresses.remove(address);
        }
    }

    private final ScriptedCopies copies = new ScriptedCopies();

    @BeforeEach
    void startStoreWithCopies() {
        startStore(disk);
        store.setDiscardableStore(copies);
        store.setCacheLimits(Long.MAX_VALUE, 16 * MIB, 64 * MIB);
    }

    @Test
    void copiesNothingUntilTheKernelEvictsAPage() {
        List<Long> addresses = writeConfirmedSlots(10);

        assertThat(findEvictedSlots(addresses)).isEmpty();

        assertThat(copies.writeCount).isZero();
        assertThat(disk.getCachedBytes()).isEqualTo(10 * MIB);
    }

    @Test
    void servesMovedSlotsWithoutTheDiskAndFreesTheirCopies() {
        List<Long> addresses = writeMovedSlots();
        assertThat(disk.getCachedBytes()).isZero();
        assertThat(store.getDiscardableBytes()).isEqualTo(10 * MIB);
        assertThat(findEvictedSlots(addresses)).isEmpty();

        readInOrder(addresses.iterator());
        clock.runForMillis(100);
        assertThat(readCount).isEqualTo(10);
        assertThat(disk.getTransferredBytes(false)).isZero();

        evictSlots(addresses.subList(0, 5), true);
        freeSlots(addresses.subList(5, 10));
        assertThat(copies.allocatedAddresses).isEmpty();
        assertThat(store.getDiscardableBytes()).isZero();
        assertThat(disk.payloadCount).isZero();
    }

    @Test
    void movesASlotWhenTheDiskConfirmsItAndNotBefore() {
        writeMovedSlots();
        disk.blockCalls("writeBack");
        List<Long> addresses = writeSlots(20, MIB, 1);
        findEvictedSlots(addresses);
        assertThat(copies.writeCount).isEqualTo(10);
        assertThat(store.getCommittedCacheBytes()).isZero();

        evictSlots(addresses.subList(0, 4), false);
        freeSlots(addresses.subList(4, 5));
        disk.unblockCalls("writeBack");
        clock.runForMillis(30_000);

        assertThat(copies.writeCount).isEqualTo(25);
        assertThat(store.getDiscardableBytes()).isEqualTo(25 * MIB);
        assertThat(disk.getCachedBytes()).isZero();
    }

    @Test
    void keepsThePagesOfASlotUntilItIsOnDisk() {
        writeMovedSlots();
        disk.blockCalls("writeBack");
        // Only after such a loss are unconfirmed slots copied.
        List<Long> lostAddresses = writeSlots(1, MIB, 1);
        evictPages(lostAddresses.get(0));
        assertThat(findEvictedSlots(lostAddresses)).isEqualTo(lostAddresses);
        List<Long> addresses = writeSlots(100, MIB, 1);

        findEvictedSlots(addresses);
        assertThat(disk.getCachedBytes()).isEqualTo(100 * MIB);
        assertThat(store.getCommittedCacheBytes()).as("the spare memory").isEqualTo(64 * MIB);

        disk.unblockCalls("writeBack");
        clock.runForMillis(30_000);
        findEvictedSlots(addresses);
        assertThat(disk.getCachedBytes()).isZero();
        assertThat(store.getCommittedCacheBytes()).isZero();
    }

    @Test
    void freesACopyWhoseReadHasFailed() {
        List<Long> addresses = writeMovedSlots();
        copies.residentAddresses.clear();

        store.announceReads(addresses.subList(0, 1), 1, 1);
        readSlot(addresses.get(0), () -> {});
        clock.runForMillis(100);

        assertThat(readCount).isOne();
        assertThat(copies.allocatedAddresses).hasSize(9);
        assertThat(store.getDiscardableBytes()).isEqualTo(9 * MIB);
    }

    @Test
    void readsFromDiskAndStopsCopyingOnceTheKernelTakesCopiesToo() {
        List<Long> addresses = writeMovedSlots();
        copies.residentAddresses.clear();

        store.announceReads(addresses.subList(0, 1), 1, 1);
        readSlot(addresses.get(0), () -> {});
        clock.runForMillis(100);
        assertThat(readCount).isOne();
        assertThat(findEvictedSlots(addresses.subList(1, 10))).hasSize(9);
        findEvictedSlots(writeConfirmedSlots(10));

        assertThat(failures).isEmpty();
        assertThat(copies.writeCount).isEqualTo(10);
        assertThat(copies.allocatedAddresses).isEmpty();
    }

    @Test
    void freesTheCopiesOfSlotsThatAreFreedDuringTheirMove() {
        writeMovedSlots();
        List<Long> addresses = writeConfirmedSlots(10);
        store.findEvictedSlots(addresses, evicted -> clock.schedule(0, () -> freeSlots(addresses)));

        clock.runForMillis(3000);

        assertThat(copies.writeCount).isGreaterThan(10);
        assertThat(copies.allocatedAddresses).hasSize(10);
        assertThat(store.getCommittedCacheBytes()).isZero();
        assertThat(disk.payloadCount).isZero();
    }

    /** Returns ten slots that have moved, because the kernel has evicted another one. */
    private List<Long> writeMovedSlots() {
        List<Long> addresses = writeConfirmedSlots(11);
        evictPages(addresses.get(0));
        assertThat(findEvictedSlots(addresses)).containsExactly(addresses.get(0));
        return addresses.subList(1, 11);
    }

    private List<Long> writeConfirmedSlots(int slotCount) {
        List<Long> addresses = writeSlots(slotCount, MIB, 1);
        clock.runForMillis(30_000);
        return addresses;
    }

    private List<Long> findEvictedSlots(List<Long> addresses) {
        List<Long> evicted = new ArrayList<>();
        store.findEvictedSlots(addresses, evicted::addAll);
        clock.runForMillis(100);
        return evicted;
    }
}

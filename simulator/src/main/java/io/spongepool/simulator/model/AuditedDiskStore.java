package io.spongepool.simulator.model;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.disk.DiskAddress;
import io.spongepool.core.port.DiskStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Passes one process's calls to the production store, checks them, and counts the lent bytes that they imply. */
final class AuditedDiskStore implements DiskStore {
    private final SimulatedNode node;
    private final DiskStore store;
    private final Set<Long> evictedAddresses = new HashSet<>();

    /** The urgent evictions in progress. */
    private final Set<Long> urgentAddresses = new HashSet<>();

    /** The slots of other nodes' chunks in the memory tier, until they are freed or reported as evicted. */
    private final Set<Long> lentAddresses = new HashSet<>();

    private long lentBytes;

    AuditedDiskStore(SimulatedNode node, DiskStore store) {
        this.node = node;
        this.store = store;
    }

    long getLentBytes() {
        return lentBytes;
    }

    UrgentEvictions getUrgentEvictions() {
        return new UrgentEvictions(urgentAddresses.stream()
                .flatMap(address -> node.disk.findSlot(address).stream())
                .filter(slot -> slot.lent)
                .toList());
    }

    /** Counts a newly stored chunk of another node as lent, unless it is on its way to the disk tier. */
    void markHeld(long address) {
        if (!evictedAddresses.contains(address)) {
            setLent(address, true);
            node.disk.markLent(address);
        }
    }

    @Override
    public void write(Payload data, long streamId, Callback<Long> callback) {
        checkUnwrittenBytes();
        store.write(data, streamId, callback);
    }

    @Override
    public void writeDirectly(Payload data, long streamId, Callback<Long> callback) {
        checkUnwrittenBytes();
        store.writeDirectly(data, streamId, callback);
    }

    @Override
    public void writeUrgently(Payload data, long streamId, Callback<Long> callback) {
        // Such a write bypasses the page cache, so P7 does not limit it.
        store.writeUrgently(data, streamId, callback);
    }

    @Override
    public List<UnwrittenTail> listUnwrittenTails() {
        return store.listUnwrittenTails();
    }

    @Override
    public void deferHoles(long address) {
        store.deferHoles(address);
    }

    @Override
    public void announceReads(List<Long> addresses, long readerId, long rank) {
        store.announceReads(addresses, readerId, rank);
    }

    @Override
    public boolean isAnnounced(long address) {
        return store.isAnnounced(address);
    }

    @Override
    public boolean isPreloaded(long address) {
        return store.isPreloaded(address);
    }

    @Override
    public void cancelOptionalRead(long address) {
        store.cancelOptionalRead(address);
    }

    @Override
    public void waitForAnnouncedLoad(long address, Runnable waiter) {
        store.waitForAnnouncedLoad(address, waiter);
    }

    @Override
    public long getCommittedCacheBytes() {
        return store.getCommittedCacheBytes();
    }

    @Override
    public long getDiscardableBytes() {
        return store.getDiscardableBytes();
    }

    @Override
    public long getPreloadLimitBytes() {
        return store.getPreloadLimitBytes();
    }

    @Override
    public long getDirectWindowBytes() {
        return store.getDirectWindowBytes();
    }

    private void checkUnwrittenBytes() {
        Violation.check(
                store.getUnwrittenBytes() < node.getMaxUnwrittenBytes(),
                "P7: {0} adds to {1} bytes that the kernel cannot drop",
                node.info,
                store.getUnwrittenBytes());
    }

    @Override
    public void evict(long address, boolean urgent, Runnable onComplete) {
        Violation.check(evictedAddresses.add(address), "Accounting: slot {0} is evicted twice", address);
        node.lastEvictionNanos = node.queue.getNanos();
        if (urgent) {
            urgentAddresses.add(address);
        }
        store.evict(address, urgent, () -> {
            urgentAddresses.remove(address);
            setLent(address, false);
            onComplete.run();
        });
    }

    @Override
    public void expediteEviction(long address) {
        Violation.check(evictedAddresses.contains(address), "Accounting: slot {0} is not being evicted", address);
        node.lastEvictionNanos = node.queue.getNanos();
        urgentAddresses.add(address);
        store.expediteEviction(address);
    }

    @Override
    public void findEvictedSlots(List<Long> addresses, Consumer<List<Long>> callback) {
        store.findEvictedSlots(addresses, evicted -> {
            // The caller waits for the end of an eviction that it has started meanwhile.
            evicted.stream()
                    .filter(address -> !evictedAddresses.contains(address))
                    .forEach(address -> setLent(address, false));
            callback.accept(evicted);
        });
    }

    /** Only a holder's restore asks this. */
    @Override
    public boolean isCached(long address) {
        boolean cached = store.isCached(address);
        if (cached) {
            markHeld(address);
        }
        return cached;
    }

    @Override
    public void free(long address, int capacity) {
        auditFree(address, capacity);
        store.free(address, capacity);
    }

    @Override
    public void freeLentSlot(long address, int capacity) {
        auditFree(address, capacity);
        store.freeLentSlot(address, capacity);
    }

    private void auditFree(long address, int capacity) {
        Violation.check(
                DiskAddress.decode(address).length() == capacity,
                "Accounting: slot {0} is freed with another capacity",
                address);
        Violation.check(
                !node.log.committedDiskAddresses.contains(address),
                "P6: slot {0} is freed while the log names it",
                address);
        setLent(address, false);
        evictedAddresses.remove(address);
        urgentAddresses.remove(address);
    }

    private void setLent(long address, boolean lent) {
        if (lent ? lentAddresses.add(address) : lentAddresses.remove(address)) {
            lentBytes += (lent ? 1L : -1L) * DiskAddress.decode(address).length();
        }
    }

    @Override
    public void setListener(Listener listener) {
        store.setListener(listener);
    }

    @Override
    public void readCached(long address, int offset, int length, Callback<Payload> callback) {
        store.readCached(address, offset, length, callback);
    }

    @Override
    public void readFromDevice(long address, int length, Callback<Optional<Payload>> callback) {
        store.readFromDevice(address, length, callback);
    }

    @Override
    public boolean isKeptInCache(long address) {
        return store.isKeptInCache(address);
    }

    @Override
    public boolean isInFailedDirectory(long address) {
        return store.isInFailedDirectory(address);
    }

    @Override
    public void setCacheLimits(long writeBackThresholdBytes, long readAheadBytes, long spareBytes) {
        store.setCacheLimits(writeBackThresholdBytes, readAheadBytes, spareBytes);
    }

    @Override
    public void setReadAheadLimit(long bytes) {
        store.setReadAheadLimit(bytes);
    }

    @Override
    public long getReadAheadBytes() {
        return store.getReadAheadBytes();
    }

    @Override
    public void setExternalBytes(long bytes) {
        store.setExternalBytes(bytes);
    }

    @Override
    public long getUndroppedBytes() {
        return store.getUndroppedBytes();
    }

    @Override
    public long getDroppableBytes() {
        return store.getDroppableBytes();
    }

    @Override
    public long getFreedPoolBytes() {
        return store.getFreedPoolBytes();
    }

    @Override
    public long getPaddingBytes(boolean lent) {
        return store.getPaddingBytes(lent);
    }

    @Override
    public long getFreedLentBytes() {
        return store.getFreedLentBytes();
    }

    @Override
    public long getWritableBytesIn(long nanos) {
        return store.getWritableBytesIn(nanos);
    }

    @Override
    public long getUnwrittenBytes() {
        return store.getUnwrittenBytes();
    }

    @Override
    public long getMaxUnwrittenBytes() {
        return store.getMaxUnwrittenBytes();
    }

    @Override
    public long getAvailableBytes() {
        return store.getAvailableBytes();
    }

    @Override
    public long getFileSystemBytes() {
        return store.getFileSystemBytes();
    }

    @Override
    public long getMaxAvailableBytes() {
        return store.getMaxAvailableBytes();
    }

    @Override
    public long getMaxLendableBytes() {
        return store.getMaxLendableBytes();
    }

    @Override
    public long getLendableBytes() {
        return store.getLendableBytes();
    }

    @Override
    public long getWriteBytesPerSecond() {
        return store.getWriteBytesPerSecond();
    }

    @Override
    public int countFailedDirectories() {
        return store.countFailedDirectories();
    }

    @Override
    public boolean isContended() {
        return store.isContended();
    }

    @Override
    public boolean hasOtherWriters() {
        return store.hasOtherWriters();
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        store.read(address, offset, length, callback);
    }

    @Override
    public boolean restore(long address, int capacity) {
        return store.restore(address, capacity);
    }

    @Override
    public void finishRestore() {
        store.finishRestore();
    }
}

package io.spongepool.core.disk;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles.Range;
import io.spongepool.core.port.DiscardableStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pooled slots in discardable memory instead of the page cache, on a machine whose kernel evicts page cache and
 * leaves that memory. Such a slot stays pooled and on disk, and the kernel can still take it at once. See
 * journal/design/discardable-pool.md.
 */
final class DiscardableCache {
    /** Eviction is a property of the machine, and few slots are left to show it once the others have moved. */
    private static final long EVIDENCE_NANOS = 3600 * Durations.SECOND;

    /** Once the kernel has taken this fraction of the copies, they last no longer than pages, and no more are made. */
    private static final int MAX_LOSS_DIVISOR = 8;

    /** Unconfirmed slots get their copies while this fraction of the copied bytes is evicted before its confirmation. */
    private static final int MAX_EARLY_LOSS_DIVISOR = 64;

    /** Bounds the buffers, and the memory that the kernel cannot take back yet. */
    private static final int MAX_COPYING_COUNT = 4;

    /** A short slot stays in the page cache if its page tables would add more than this fraction to its memory. */
    private static final int MAX_OVERHEAD_DIVISOR = 64;

    private final DiskContext context;
    private final Map<Long, Long> copyAddressesBySlot = new HashMap<>();
    private final Set<Long> queuedAddresses = new LinkedHashSet<>();

    /** The slots that are being copied, and have been neither evicted nor freed since. */
    private final Set<Long> copyingAddresses = new HashSet<>();

    /** The slots that have a copy, or are about to get one, and whose pages have not been released. */
    private final Set<Long> duplicateAddresses = new HashSet<>();

    private @Nullable DiscardableStore store;
    private long bytes;
    private long duplicateBytes;
    private long spareBytes;
    private int copyingCount;
    private long lastPageEvictionNanos = Durations.NEVER;
    private long periodStartNanos;
    private long copiedBytes;
    private long lostBytes;
    private long earlyLostBytes;

    DiscardableCache(DiskContext context) {
        this.context = context;
    }

    void setStore(DiscardableStore newStore) {
        store = newStore;
    }

    /** Sets the unused pool memory, in which a slot can have its copy while its pages wait for the disk. */
    void setSpareBytes(long newSpareBytes) {
        spareBytes = newSpareBytes;
    }

    long getBytes() {
        return bytes;
    }

    /** Returns the memory that slots take twice. */
    long getDuplicateBytes() {
        return duplicateBytes;
    }

    boolean hasCopy(long address) {
        return copyAddressesBySlot.containsKey(address);
    }

    /** Takes the result of a check of a pooled slot's pages, and returns whether the slot is still in memory. */
    boolean updateSlot(ChunkFile chunkFile, Range slot, boolean pagesResident) {
        long address = chunkFile.getAddress(slot);
        boolean hadCopy = hasCopy(address);
        if (verifyCopy(chunkFile, slot)) {
            releasePagesIfWritten(chunkFile, slot);
            return true;
        }
        // Beyond the spare memory, the store's own caches push out pooled slots, in whichever memory they are.
        if (!hadCopy
                && !pagesResident
                && context.readAhead.getCachedBytes() + context.preloader.getBytes() <= spareBytes) {
            lastPageEvictionNanos = context.getNanos();
            earlyLostBytes += chunkFile.unconfirmedRanges.overlaps(slot) ? slot.length() : 0;
        } else if (!hadCopy && pagesResident) {
            queueSlot(chunkFile, slot);
        }
        return pagesResident;
    }

    /** Call it for a slot that stays pooled, when the device has confirmed it. The kernel may evict it from now on. */
    void moveConfirmedSlot(ChunkFile chunkFile, Range slot) {
        if (hasCopy(chunkFile.getAddress(slot))) {
            releasePagesIfWritten(chunkFile, slot);
        } else {
            queueSlot(chunkFile, slot);
        }
    }

    /** Returns false, without using {@code callback}, if the slot has no copy. The read fails if the copy is gone. */
    boolean tryRead(long address, int offset, int length, Callback<Payload> callback) {
        Long copyAddress = copyAddressesBySlot.get(address);
        if (copyAddress == null) {
            return false;
        }
        requireNonNull(store).read(copyAddress, offset, length, Callback.of(callback::onSuccess, failure -> {
            // The read has mapped the zero page at each missing page, so the copy would now pass as resident.
            if (copyAddress.equals(copyAddressesBySlot.get(address))) {
                removeLostCopy(address);
            }
            callback.onFailure(failure);
        }));
        return true;
    }

    /** Call it when a slot starts to leave the pool. */
    void removeSlot(long address) {
        queuedAddresses.remove(address);
        copyingAddresses.remove(address);
        removeDuplicate(address);
        Long copyAddress = copyAddressesBySlot.remove(address);
        if (copyAddress != null) {
            bytes -= DiskAddress.decode(address).length();
            requireNonNull(store).free(copyAddress);
        }
    }

    private boolean isActive() {
        long nowNanos = context.getNanos();
        if (nowNanos - periodStartNanos > EVIDENCE_NANOS) {
            periodStartNanos = nowNanos;
            copiedBytes = 0;
            lostBytes = 0;
            earlyLostBytes = 0;
        }
        return nowNanos - lastPageEvictionNanos < EVIDENCE_NANOS && lostBytes <= copiedBytes / MAX_LOSS_DIVISOR;
    }

    private boolean fitsStore(Range slot) {
        return store != null
                && slot.length() <= store.getMaxSlotBytes()
                && store.getMemoryBytes(slot.length()) - slot.length() <= slot.length() / MAX_OVERHEAD_DIVISOR;
    }

    /** Frees a copy of which the kernel has taken a part, and returns whether the slot has an intact one. */
    private boolean verifyCopy(ChunkFile chunkFile, Range slot) {
        long address = chunkFile.getAddress(slot);
        Long copyAddress = copyAddressesBySlot.get(address);
        if (copyAddress == null) {
            return false;
        }
        if (!requireNonNull(store).isResident(copyAddress, slot.length())) {
            removeLostCopy(address);
            return false;
        }
        if (chunkFile.volume.device.monitor.isContended()) {
            // As for a clean copy: another job's scan must not push out the pool.
            store.activate(copyAddress, slot.length());
        }
        return true;
    }

    private void removeLostCopy(long address) {
        lostBytes += DiskAddress.decode(address).length();
        removeSlot(address);
    }

    /**
     * Before Linux 6.5, the kernel writes and evicts slots long before the store notices. An earlier copy prevents that, but
     * takes memory that new chunks could have.
     */
    private boolean canCopyUnconfirmed(Range slot) {
        return earlyLostBytes > copiedBytes / MAX_EARLY_LOSS_DIVISOR
                && context.readCacheBudget.getCommittedBytes() + slot.length() <= spareBytes;
    }

    private void queueSlot(ChunkFile chunkFile, Range slot) {
        if (!isActive() || !fitsStore(slot) || !chunkFile.volume.isHealthy()) {
            return;
        }
        long address = chunkFile.getAddress(slot);
        boolean unconfirmed = chunkFile.unconfirmedRanges.overlaps(slot);
        if (copyingAddresses.contains(address) || (unconfirmed && !canCopyUnconfirmed(slot))) {
            return;
        }
        if (unconfirmed) {
            addDuplicate(address);
        }
        queuedAddresses.add(address);
        startCopies();
    }

    private void startCopies() {
        while (copyingCount < MAX_COPYING_COUNT && !queuedAddresses.isEmpty()) {
            long address = queuedAddresses.iterator().next();
            queuedAddresses.remove(address);
            startCopy(address);
        }
    }

    private void startCopy(long address) {
        DiskAddress slot = DiskAddress.decode(address);
        ChunkFile chunkFile = context.getChunkFile(slot);
        DiscardableStore target = requireNonNull(store);
        Runnable finishCopy = () -> {
            if (copyingAddresses.remove(address) && !hasCopy(address)) {
                removeDuplicate(address);
            }
            copyingCount--;
            startCopies();
        };
        Callback<Long> commit = Callback.of(
                copyAddress -> {
                    if (copyingAddresses.contains(address)) {
                        copyAddressesBySlot.put(address, copyAddress);
                        bytes += slot.length();
                        copiedBytes += slot.length();
                        releasePagesIfWritten(chunkFile, slot.toRange());
                    } else {
                        target.free(copyAddress);
                    }
                    finishCopy.run();
                },
                failure -> finishCopy.run());
        copyingCount++;
        copyingAddresses.add(address);
        addDuplicate(address);
        context.reader.readPages(address, Callback.of(data -> target.write(data, commit), failure -> finishCopy.run()));
    }

    /** Until the device has confirmed them, the pages are the only copy that the kernel cannot take. */
    private void releasePagesIfWritten(ChunkFile chunkFile, Range slot) {
        if (!chunkFile.unconfirmedRanges.overlaps(slot) && removeDuplicate(chunkFile.getAddress(slot))) {
            context.dropper.releaseRange(chunkFile, slot);
        }
    }

    private void addDuplicate(long address) {
        duplicateBytes +=
                duplicateAddresses.add(address) ? DiskAddress.decode(address).length() : 0;
    }

    private boolean removeDuplicate(long address) {
        boolean removed = duplicateAddresses.remove(address);
        duplicateBytes -= removed ? DiskAddress.decode(address).length() : 0;
        return removed;
    }
}

package io.spongepool.node.storage.disk;

import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Writes the dirty slots of one directory to disk, a long range of one segment at a time: those that wait for an
 * eviction, those above the store's threshold, and old ones. Thread-safe.
 *
 * <p>The kernel may write a slot earlier. Its write-back here then returns at once, so the count of unwritten bytes is
 * an upper bound that corrects itself when it matters.
 */
final class WriteBack {
    /** A batch of this duration spends 4% of it on a hard disk's seek. */
    private static final long BATCH_MILLIS = 200;

    /** A disk divides its time by queued bytes, so a long batch keeps reads and other jobs from delaying a reclaim. */
    private static final long URGENT_BATCH_MILLIS = 3000;

    private static final int MIN_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = 64 << 20;
    /** No device is this fast, so such a batch was on disk already. */
    private static final long MAX_DEVICE_BYTES_PER_NANO = 20;

    /** The dirty slots of one segment. */
    private static final class DirtySegment {
        final DiskSegment segment;
        final long sinceNanos = System.nanoTime();
        final NavigableMap<Integer, DiskAddress> slots = new TreeMap<>();
        final NavigableMap<Integer, Runnable> evictions = new TreeMap<>();
        long bytes;
        boolean urgent;

        DirtySegment(DiskSegment segment) {
            this.segment = segment;
        }
    }

    private record Batch(DirtySegment source, List<DiskAddress> slots) {}

    private final DiskVolume volume;
    private final UnwrittenBytes storeTotal;
    private final Duration maxAge;
    private final IoWatchdog watchdog;
    private final ExecutorService writer = ThreadPools.createPool("disk-write-back", 1);
    private final ExecutorService dropper = ThreadPools.createPool("disk-evict", 1);
    /** Oldest first. */
    private final Map<DiskSegment, DirtySegment> dirtySegments = new LinkedHashMap<>();
    /** In the order in which they get a batch. */
    private final Set<DirtySegment> evictingSegments = new LinkedHashSet<>();

    private volatile long unwrittenBytes;
    private boolean running;

    WriteBack(DiskVolume volume, UnwrittenBytes storeTotal, Duration maxAge, IoWatchdog watchdog) {
        this.volume = volume;
        this.storeTotal = storeTotal;
        this.maxAge = maxAge;
        this.watchdog = watchdog;
    }

    /** Includes the slots that are being copied to the page cache. */
    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    /** Counts a slot from the start of its copy. Call {@link #addSlot} or {@link #releaseBytes} after it. */
    synchronized void reserveBytes(long bytes) {
        unwrittenBytes += bytes;
        storeTotal.addBytes(bytes);
    }

    synchronized void releaseBytes(long bytes) {
        unwrittenBytes -= bytes;
        storeTotal.releaseBytes(bytes);
    }

    synchronized void addSlot(DiskSegment segment, DiskAddress slot) {
        DirtySegment dirty = dirtySegments.computeIfAbsent(segment, DirtySegment::new);
        dirty.slots.put(slot.offset(), slot);
        dirty.bytes += slot.length();
    }

    /** Forgets a freed slot, which need not be written. */
    synchronized void removeSlot(DiskSegment segment, DiskAddress slot) {
        DirtySegment dirty = dirtySegments.get(segment);
        Runnable eviction = dirty == null ? null : finishSlot(dirty, slot);
        if (eviction != null) {
            dropper.execute(eviction);
        }
    }

    /** Drops a slot from the page cache once it is on disk. {@code onComplete} runs on another thread. */
    synchronized void evictSlot(DiskSegment segment, DiskAddress slot, boolean urgent, Runnable onComplete) {
        DirtySegment dirty = dirtySegments.get(segment);
        if (dirty == null || !dirty.slots.containsKey(slot.offset())) {
            if (segment.inherited) {
                reserveBytes(slot.length());
                addSlot(segment, slot);
                evictSlot(segment, slot, urgent, onComplete);
            } else {
                dropSlot(segment, slot, onComplete);
            }
            return;
        }
        dirty.evictions.merge(slot.offset(), onComplete, (first, second) -> () -> {
            first.run();
            second.run();
        });
        dirty.urgent |= urgent;
        evictingSegments.add(dirty);
        startIfNeeded();
    }

    synchronized void startIfNeeded() {
        if (watchdog.isStalled()) {
            failAllSegments();
        } else if (!running && selectSegment() != null) {
            running = true;
            writer.execute(this::writeBatches);
        }
    }

    void close() {
        synchronized (this) {
            dirtySegments.clear();
            evictingSegments.clear();
        }
        ThreadPools.stopPool(writer);
        ThreadPools.stopPool(dropper);
    }

    private @Nullable DirtySegment selectSegment() {
        if (!evictingSegments.isEmpty()) {
            return evictingSegments.iterator().next();
        }
        if (dirtySegments.isEmpty()) {
            return null;
        }
        if (storeTotal.exceedsThreshold()) {
            return Collections.max(dirtySegments.values(), Comparator.comparingLong(dirty -> dirty.bytes));
        }
        DirtySegment oldest = dirtySegments.values().iterator().next();
        return System.nanoTime() - oldest.sinceNanos >= maxAge.toNanos() ? oldest : null;
    }

    private synchronized @Nullable Batch takeBatch() {
        DirtySegment dirty = selectSegment();
        running = dirty != null;
        if (dirty == null) {
            return null;
        }
        int startOffset = dirty.slots.firstKey();
        long batchMillis = BATCH_MILLIS;
        if (evictingSegments.remove(dirty)) {
            evictingSegments.add(dirty);
            batchMillis = dirty.urgent ? URGENT_BATCH_MILLIS : BATCH_MILLIS;
            startOffset = dirty.evictions.firstKey();
        }
        long batchBytes = Math.max(
                MIN_BATCH_BYTES, Math.min(MAX_BATCH_BYTES, volume.getWriteBytesPerSecond() * batchMillis / 1000));
        return new Batch(
                dirty,
                List.copyOf(dirty.slots
                        .subMap(startOffset, startOffset + (int) batchBytes)
                        .values()));
    }

    private void writeBatches() {
        for (Batch batch = takeBatch(); batch != null; batch = takeBatch()) {
            IoWatchdog.Operation operation = watchdog.startOperation(this::failAllSegments);
            IOException failure = null;
            try {
                writeBatch(batch);
            } catch (IOException e) {
                failure = e;
            }
            operation.complete();
            finishBatch(batch, failure);
        }
    }

    private void writeBatch(Batch batch) throws IOException {
        int offset = batch.slots().get(0).offset();
        DiskAddress last = batch.slots().get(batch.slots().size() - 1);
        int length = last.offset() + last.length() - offset;
        DiskDevice device = volume.getDevice();
        long startNanos = System.nanoTime();
        int measuredBytes = 0;
        device.recordTransferStart(length);
        device.writeRate.recordWriteStart(startNanos);
        try (NativeFile file = NativeFile.openReadOnly(batch.source().segment.path)) {
            file.writeBackRange(offset, length);
            if (length < MAX_DEVICE_BYTES_PER_NANO * (System.nanoTime() - startNanos)) {
                measuredBytes =
                        batch.slots().stream().mapToInt(DiskAddress::length).sum();
            }
        } finally {
            device.writtenBytes.addAndGet(measuredBytes);
            device.writeRate.recordWriteEnd(measuredBytes, System.nanoTime());
            device.recordTransferEnd(length);
        }
    }

    private synchronized void finishBatch(Batch batch, @Nullable IOException failure) {
        DirtySegment dirty = batch.source();
        if (failure == null) {
            for (DiskAddress slot : batch.slots()) {
                Runnable eviction = finishSlot(dirty, slot);
                if (eviction != null) {
                    dropSlot(dirty.segment, slot, eviction);
                }
            }
        } else if (!dirty.slots.isEmpty() && !ErrnoException.isTransient(failure)) {
            // Otherwise the batch is repeated, or all slots were freed meanwhile and the file may be gone.
            volume.recordWriteBackFailure(failure);
            failSegment(dirty);
        }
    }

    private synchronized void failAllSegments() {
        List.copyOf(dirtySegments.values()).forEach(this::failSegment);
    }

    /** The kernel reports an error once for the whole file, so any of its dirty slots may be affected. */
    private void failSegment(DirtySegment dirty) {
        dirty.segment.writeBackFailed = true;
        List<DiskAddress> slots = List.copyOf(dirty.slots.values());
        storeTotal.reportFailure(slots);
        for (DiskAddress slot : slots) {
            Runnable eviction = finishSlot(dirty, slot);
            if (eviction != null) {
                dropper.execute(eviction);
            }
        }
    }

    /** Removes a slot unless it is gone already, and returns the eviction that waits for it. */
    private @Nullable Runnable finishSlot(DirtySegment dirty, DiskAddress slot) {
        if (dirty.slots.remove(slot.offset()) == null) {
            return null;
        }
        dirty.bytes -= slot.length();
        releaseBytes(slot.length());
        Runnable eviction = dirty.evictions.remove(slot.offset());
        if (dirty.evictions.isEmpty()) {
            evictingSegments.remove(dirty);
            dirty.urgent = false;
        }
        if (dirty.slots.isEmpty()) {
            dirtySegments.remove(dirty.segment);
        }
        return eviction;
    }

    private void dropSlot(DiskSegment segment, DiskAddress slot, Runnable onComplete) {
        dropper.execute(() -> {
            if (!segment.writeBackFailed) {
                try (NativeFile file = NativeFile.openReadOnly(segment.path)) {
                    file.dropRange(slot.offset(), slot.length());
                } catch (IOException ignored) {
                    // A deleted file has no pages, and a read reports any other error.
                }
            }
            onComplete.run();
        });
    }
}

package io.spongepool.simulator.model;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk with one queue for reads and writes and no seek time, behind a page cache that outlives the node's process. */
public final class SimulatedDisk extends SlotStore implements DiskStore {
    private static final long WRITE_BACK_DELAY_NANOS = 28 * Durations.SECOND;

    private record Read(int length, Runnable onComplete) {}

    /** Every operation fails. */
    public boolean failing;
    /** The kind of a failing read. */
    public Failure.Kind readFailureKind = Failure.Kind.UNAVAILABLE;
    /** Other users have taken the free space. */
    public boolean full;
    /** Other jobs use the disk. */
    public boolean contended;
    /** Other jobs divide the disk's rate by this. */
    public int slowdownFactor = 1;

    private final long sizeBytes;
    public final RateQueue device;
    private final Set<Long> cachedAddresses = new LinkedHashSet<>();
    /** The cached copies of other nodes' chunks that are meant to stay in memory. */
    private final Set<Long> lentAddresses = new HashSet<>();
    /** All copies of other nodes' chunks. */
    private final Set<Long> heldAddresses = new HashSet<>();

    /** The lent slots whose eviction has not been reported to the current process. */
    private final Set<Long> reportedLentAddresses = new HashSet<>();

    /** The time of each unwritten slot's write, oldest first. */
    private final Map<Long, Long> dirtyNanos = new LinkedHashMap<>();

    private final Map<Long, Runnable> evictions = new LinkedHashMap<>();
    /** The slots for which an eviction has ever been requested. */
    private final Set<Long> evictedAddresses = new HashSet<>();

    private final Queue<Read> reads = new ArrayDeque<>();
    private @Nullable Listener listener;
    private long thresholdBytes = Long.MAX_VALUE;
    private long unwrittenBytes;
    private long lentBytes;
    private long reportedLentBytes;
    private long transferredBytes;
    private boolean reading;
    private boolean writingBack;
    private boolean timerPending;

    SimulatedDisk(SimulatedNode node, long sizeBytes, RateQueue device) {
        super(node);
        this.sizeBytes = sizeBytes;
        this.device = device;
    }

    public long getLentBytes() {
        return lentBytes;
    }

    long getReportedLentBytes() {
        return reportedLentBytes;
    }

    /** Returns the bytes that the device has read and written. */
    public long getTransferredBytes() {
        return transferredBytes;
    }

    /** Drops each clean slot with the given probability, as the kernel does when another process grows. */
    public void dropCleanSlots(double probability) {
        for (long address : List.copyOf(cachedAddresses)) {
            if (!dirtyNanos.containsKey(address) && node.queue.drawBoolean(probability)) {
                dropSlot(address);
            }
        }
    }

    /** Counts a slot as lent memory, unless it is on its way to the disk. */
    void markHeld(long address) {
        if (heldAddresses.add(address) && !evictedAddresses.contains(address)) {
            setReportedAsLent(address, true);
            if (cachedAddresses.contains(address) && lentAddresses.add(address)) {
                lentBytes += getSlot(address).capacity;
            }
        }
    }

    private void setReportedAsLent(long address, boolean lent) {
        if (lent ? reportedLentAddresses.add(address) : reportedLentAddresses.remove(address)) {
            reportedLentBytes += (lent ? 1L : -1L) * getSlot(address).capacity;
        }
    }

    /** Returns an action that notes a reported eviction, unless the slot has been freed by then. */
    private Runnable createEvictionReport(long address) {
        Slot slot = getSlot(address);
        return () -> {
            if (heldAddresses.contains(address) && getSlot(address).equals(slot)) {
                setReportedAsLent(address, false);
            }
        };
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
        evictions.clear();
    }

    @Override
    public void write(Payload data, long streamId, Callback<Long> callback) {
        Content content = SimulatedProcess.consumeContent(data);
        int capacity = DiskStore.getSlotBytes(content.length());
        if (failing || getAvailableBytes() < capacity) {
            node.process.scheduleWork(
                    () -> callback.onFailure(new Failure(Failure.Kind.NO_SPACE, "the disk is full or failing")));
            return;
        }
        Violation.check(
                unwrittenBytes < node.getMaxUnwrittenBytes(),
                "P7: {0} adds to {1} bytes that the kernel cannot drop",
                node.info,
                unwrittenBytes);
        long address = allocateSlot(content, capacity);
        cachedAddresses.add(address);
        dirtyNanos.put(address, node.queue.getNanos());
        unwrittenBytes += capacity;
        node.process.scheduleWork(() -> callback.onSuccess(address));
        // A slot is not written back before its copy has ended.
        node.queue.schedule(SimulatedProcess.MAX_WORK_NANOS, this::startWriteBack);
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        Content content = getSlot(address).content.slice(offset, length);
        if (failing) {
            node.process.scheduleWork(() -> callback.onFailure(new Failure(readFailureKind, "the disk is failing")));
            return;
        }
        Payload data = node.process.createPayload(content);
        if (cachedAddresses.contains(address)) {
            node.process.scheduleWork(() -> callback.onSuccess(data));
        } else {
            SimulatedProcess process = node.process;
            reads.add(new Read(length, () -> process.schedule(0, () -> callback.onSuccess(data))));
            startRead();
        }
    }

    @Override
    public void readCached(long address, int offset, int length, Callback<Payload> callback) {
        read(address, offset, length, callback);
    }

    @Override
    public void evict(long address, boolean urgent, Runnable onComplete) {
        Violation.check(
                getSlot(address).capacity > 0 && !evictions.containsKey(address),
                "Accounting: slot {0} is evicted twice",
                address);
        node.lastEvictionNanos = node.queue.getNanos();
        SimulatedProcess process = node.process;
        Runnable report = createEvictionReport(address);
        evictedAddresses.add(address);
        evictions.put(
                address,
                () -> process.scheduleWork(() -> {
                    report.run();
                    onComplete.run();
                }));
        if (dirtyNanos.containsKey(address)) {
            startWriteBack();
        } else {
            dropSlot(address);
        }
    }

    @Override
    public void findEvictedSlots(List<Long> addresses, Consumer<List<Long>> callback) {
        List<Long> evicted = addresses.stream()
                .filter(address -> !cachedAddresses.contains(address))
                .toList();
        List<Runnable> reports =
                evicted.stream().map(this::createEvictionReport).toList();
        node.process.scheduleWork(() -> {
            reports.forEach(Runnable::run);
            callback.accept(evicted);
        });
    }

    /** A failing disk of this model also fails reads of cached slots, so the scrub finds them by reading. */
    @Override
    public boolean isInFailedDirectory(long address) {
        return false;
    }

    @Override
    public boolean isCached(long address) {
        setReportedAsLent(address, heldAddresses.contains(address) && cachedAddresses.contains(address));
        return cachedAddresses.contains(address);
    }

    @Override
    public void setCacheLimits(long writeBackThresholdBytes, long readAheadBytes) {
        thresholdBytes = writeBackThresholdBytes;
        startWriteBack();
    }

    @Override
    public long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    @Override
    public long getMaxUnwrittenBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long getAvailableBytes() {
        return full ? 0 : sizeBytes - getUsedBytes();
    }

    @Override
    public long getLendableBytes() {
        return getAvailableBytes();
    }

    @Override
    public long getWriteBytesPerSecond() {
        return Math.max(1, device.bytesPerSecond / slowdownFactor);
    }

    @Override
    public int countFailedDirectories() {
        return failing ? 1 : 0;
    }

    @Override
    public boolean isContended() {
        return contended;
    }

    @Override
    void removeSlot(long address) {
        markClean(address);
        dropSlot(address);
        setReportedAsLent(address, false);
        heldAddresses.remove(address);
        evictedAddresses.remove(address);
        super.removeSlot(address);
    }

    private long enqueueTransfer(long bytes) {
        transferredBytes += bytes;
        return device.enqueueTransfer(bytes * slowdownFactor);
    }

    /** As in the real store, reads take turns with the write-back. */
    private void startRead() {
        if (!reading && !reads.isEmpty()) {
            Read read = reads.remove();
            reading = true;
            node.queue.schedule(enqueueTransfer(read.length()), () -> {
                reading = false;
                read.onComplete().run();
                startRead();
            });
        }
    }

    private void startWriteBack() {
        if (writingBack || dirtyNanos.isEmpty()) {
            return;
        }
        Map.Entry<Long, Long> oldest = dirtyNanos.entrySet().iterator().next();
        long delayNanos = oldest.getValue() + WRITE_BACK_DELAY_NANOS - node.queue.getNanos();
        if (!evictions.isEmpty()) {
            writeBackSlot(evictions.keySet().iterator().next());
        } else if (unwrittenBytes > thresholdBytes || delayNanos <= 0) {
            writeBackSlot(oldest.getKey());
        } else if (!timerPending) {
            timerPending = true;
            node.queue.schedule(delayNanos, () -> {
                timerPending = false;
                startWriteBack();
            });
        }
    }

    private void writeBackSlot(long address) {
        Slot slot = getSlot(address);
        writingBack = true;
        node.queue.schedule(enqueueTransfer(slot.capacity), () -> {
            writingBack = false;
            if (dirtyNanos.containsKey(address) && getSlot(address).equals(slot)) {
                if (failing) {
                    loseSlot(address, slot);
                }
                markClean(address);
                if (evictions.containsKey(address)) {
                    dropSlot(address);
                }
            }
            startWriteBack();
        });
    }

    /** Reports a failed write-back, after which the kernel may drop the only copy of the bytes. */
    private void loseSlot(long address, Slot slot) {
        if (node.queue.drawBoolean(0.5)) {
            replaceContent(slot, slot.content.flipByte(node.queue.random));
        }
        Listener target = requireNonNull(listener);
        node.process.schedule(2 * SimulatedProcess.MAX_WORK_NANOS, () -> target.onWriteBackFailure(Set.of(address)));
    }

    private void markClean(long address) {
        if (dirtyNanos.remove(address) != null) {
            int bytes = getSlot(address).capacity;
            unwrittenBytes -= bytes;
            Listener target = requireNonNull(listener);
            node.process.schedule(0, () -> target.onWriteBack(bytes));
        }
    }

    private void dropSlot(long address) {
        cachedAddresses.remove(address);
        if (lentAddresses.remove(address)) {
            lentBytes -= getSlot(address).capacity;
        }
        Runnable onComplete = evictions.remove(address);
        if (onComplete != null) {
            onComplete.run();
        }
    }
}
